"""Correct: a message is requeued once its body exceeds the declared stepTimeout without producing an effect. The
expired execution may still send one.

Trigger: a step body takes longer than 3 s.
"""

import asyncio

from first_set.bases.queue import QueueEngine
from first_set.engine import (
    Claim,
)
from first_set.transport import JsonObject, start_task

STEP_TIMEOUT_SECONDS = 3.0
GRACE_PERIOD_SECONDS = 0.25


class CorrectDeclaredStepTimeoutEngine(QueueEngine):
    async def run_step_body(self, claim: Claim) -> JsonObject:
        body: asyncio.Task[JsonObject] = start_task(super().run_step_body(claim))
        await asyncio.wait([body], timeout=STEP_TIMEOUT_SECONDS + GRACE_PERIOD_SECONDS)
        if not body.done():
            await self.release_claims([claim.token])
        return await body
