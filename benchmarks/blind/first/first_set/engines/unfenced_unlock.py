"""Defect: an executor's cleanup unlocks the workflow without comparing tokens, so a displaced owner releases its
successor's lease.

Trigger: a displaced owner finishes while its successor still runs a step.
"""

from first_set import sql
from first_set.bases.lease import LeaseEngine
from first_set.engine import Claim


class UnfencedUnlockEngine(LeaseEngine):
    async def run_claim(self, claim: Claim) -> None:
        try:
            await super().run_claim(claim)
        finally:
            await self.execute_for_claim(
                claim, f"{sql.REQUEUE_TASKS} WHERE workflow_id = :workflow_id AND state = 'running'"
            )
