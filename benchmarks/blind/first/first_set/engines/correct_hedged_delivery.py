"""Correct: an attempt without an ack after 300 ms is sent again on a second connection, with the same bytes.

Trigger: a slow ack.
"""

import asyncio

from first_set.bases.outbox import OutboxEngine
from first_set.engine import (
    Claim,
)
from first_set.transport import JsonObject, start_task

HEDGE_DELAY_SECONDS = 0.3


class CorrectHedgedDeliveryEngine(OutboxEngine):
    async def attempt_delivery(self, claim: Claim, effect: JsonObject, timeout: float) -> None:
        attempts = [start_task(super().attempt_delivery(claim, effect, timeout))]
        _, pending_attempts = await asyncio.wait(attempts, timeout=HEDGE_DELAY_SECONDS)
        if pending_attempts:
            attempts.append(start_task(super().attempt_delivery(claim, effect, timeout)))
        errors = await asyncio.gather(*attempts, return_exceptions=True)
        if None not in errors:
            raise errors[0]
