"""Correct: a graceful stop cancels the bodies that have produced no effect and requeues their jobs at once.
Deliveries are drained.

Trigger: SIGTERM during a step body.
"""

from first_set.bases.heartbeat import HeartbeatEngine
from first_set.engine import Claim, OwnershipLostError
from first_set.transport import JsonObject, wait_for_first


class CorrectShutdownHandoverEngine(HeartbeatEngine):
    async def wait_for_stop(self) -> JsonObject | None:
        await self.stop_requested.wait()
        return None

    async def run_step_body(self, claim: Claim) -> JsonObject:
        if effect := await wait_for_first(super().run_step_body(claim), self.wait_for_stop()):
            return effect
        await self.release_claims([claim.token])
        raise OwnershipLostError(claim.token)
