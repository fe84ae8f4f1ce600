"""Correct: a slow body polls its ownership, and is cancelled as soon as another executor has the lease.

Trigger: an owner reconnects after a takeover.
"""

import asyncio

from first_set.bases.outbox import OutboxEngine
from first_set.engine import (
    POLL_INTERVAL_SECONDS,
    Claim,
    OwnershipLostError,
)
from first_set.transport import JsonObject, wait_for_first


class CorrectCancelOnLeaseLossEngine(OutboxEngine):
    async def monitor_ownership(self, claim: Claim) -> JsonObject:
        while await self.confirm_ownership(claim):
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        raise OwnershipLostError(claim.token)

    async def run_step_body(self, claim: Claim) -> JsonObject:
        return await wait_for_first(super().run_step_body(claim), self.monitor_ownership(claim))
