"""Correct: each attempt that gets 429 or 5xx ends its execution, and the retry runs the body again with new ids.

Trigger: the receiver returns 429 or 5xx.
"""

from first_set.bases.queue import QueueEngine
from first_set.engine import Claim, OwnershipLostError
from first_set.transport import JsonObject, RetryableStatusError


class CorrectRerunAfterRefusalEngine(QueueEngine):
    async def attempt_delivery(self, claim: Claim, effect: JsonObject, timeout: float) -> None:
        """Clear effect after an error status, so that the next attempt replaces the lost execution."""
        if not effect:
            if not await self.confirm_ownership(claim):
                raise OwnershipLostError(claim.token)
            effect.update(await self.run_step_body(claim))
        try:
            await super().attempt_delivery(claim, effect, timeout)
        except RetryableStatusError:
            effect.clear()
            raise
