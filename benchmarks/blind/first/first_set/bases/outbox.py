"""Exactly-once: a leased workflow whose effects are committed before they are sent, and resent by a successor."""

import json

from first_set import sql
from first_set.bases.lease import LeaseEngine
from first_set.engine import Claim, Outcome, OwnershipLostError
from first_set.transport import JsonObject


class OutboxEngine(LeaseEngine):
    async def execute_step(self, claim: Claim) -> Outcome:
        rows = await self.execute_for_claim(claim, f"SELECT intent FROM tasks WHERE {sql.OWNED_TASK}")
        if not rows:
            raise OwnershipLostError(claim.token)
        if committed_effect := rows[0]["intent"]:
            return await self.deliver_effect(claim, json.loads(committed_effect))
        return await self.publish_effect(claim, await self.run_step_body(claim))

    async def publish_effect(self, claim: Claim, effect: JsonObject) -> Outcome:
        committed_effect = await self.commit_intent(claim, json.dumps(effect))
        return await self.deliver_effect(claim, json.loads(committed_effect))
