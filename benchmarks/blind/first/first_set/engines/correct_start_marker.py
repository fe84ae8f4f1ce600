"""Correct: a fenced start marker precedes each body. A successor abandons a step that has another executor's marker,
and runs the rest.

Trigger: an owner is lost during a step.
"""

from first_set.bases.lease import LeaseEngine
from first_set.engine import Claim, Outcome


class CorrectStartMarkerEngine(LeaseEngine):
    async def execute_step(self, claim: Claim) -> Outcome:
        if await self.commit_intent(claim, claim.token) != claim.token:
            return "abandoned"
        return await super().execute_step(claim)
