"""Defect: the executor ignores the result of its fenced checkpoint, so a displaced owner starts the following steps.

Trigger: an owner resumes after a takeover, with steps remaining.
"""

from first_set.bases.lease import LeaseEngine
from first_set.engine import Claim, Outcome


class IgnoredCheckpointRejectionEngine(LeaseEngine):
    async def finish_step(self, claim: Claim, outcome: Outcome) -> Claim | None:
        await super().finish_step(claim, outcome)
        return await self.read_next_step(claim)
