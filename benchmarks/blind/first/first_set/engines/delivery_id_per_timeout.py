"""Defect: after an ack timeout the sender generates a new deliveryId for the retry.

Trigger: an ack takes longer than ackTimeout.
"""

from first_set.bases.outbox import OutboxEngine
from first_set.engine import Claim, generate_id
from first_set.transport import JsonObject


class DeliveryIdPerTimeoutEngine(OutboxEngine):
    async def attempt_delivery(self, claim: Claim, effect: JsonObject, timeout: float) -> None:
        try:
            await super().attempt_delivery(claim, effect, timeout)
        except TimeoutError:
            effect["deliveryId"] = generate_id()
            raise
