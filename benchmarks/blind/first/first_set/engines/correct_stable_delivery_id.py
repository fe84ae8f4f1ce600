"""Correct: the deliveryId is derived from the step, so the replacement of a lost execution differs only in its
executionId.

Trigger: an owner is lost during a step.
"""

from first_set.bases.heartbeat import HeartbeatEngine
from first_set.engine import Claim
from first_set.transport import JsonObject


class CorrectStableDeliveryIdEngine(HeartbeatEngine):
    async def run_step_body(self, claim: Claim) -> JsonObject:
        effect = await super().run_step_body(claim)
        return {**effect, "deliveryId": f"delivery/{effect['logicalId']}"}
