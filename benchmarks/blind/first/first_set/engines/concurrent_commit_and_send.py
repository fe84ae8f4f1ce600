"""Defect: the outbox commit and the delivery run concurrently, so the fence cannot stop the delivery.

Trigger: an owner resumes in a step body after a takeover.
"""

import asyncio
import json

from first_set.bases.outbox import OutboxEngine
from first_set.engine import (
    Claim,
    Outcome,
)
from first_set.transport import JsonObject


class ConcurrentCommitAndSendEngine(OutboxEngine):
    async def publish_effect(self, claim: Claim, effect: JsonObject) -> Outcome:
        _, outcome = await asyncio.gather(
            self.commit_intent(claim, json.dumps(effect)), self.deliver_effect(claim, effect)
        )
        return outcome
