"""Correct: every acknowledged effect is sent once more after 1.5 s with the same bytes, even if its workflow is
complete.

Trigger: every step.
"""

import asyncio
from contextlib import suppress

from first_set.bases.lease import LeaseEngine
from first_set.engine import (
    Claim,
    Outcome,
)
from first_set.transport import JsonObject, RefusalError, start_task

RESEND_DELAY_SECONDS = 1.5


class CorrectLateResendEngine(LeaseEngine):
    async def resend_effect(self, claim: Claim, effect: JsonObject) -> None:
        await asyncio.sleep(RESEND_DELAY_SECONDS)
        with suppress(OSError, RefusalError):
            await self.attempt_delivery(claim, effect, timeout=1.0)

    async def deliver_effect(self, claim: Claim, effect: JsonObject) -> Outcome:
        outcome = await super().deliver_effect(claim, effect)
        if outcome == "completed":
            start_task(self.resend_effect(claim, effect))
        return outcome
