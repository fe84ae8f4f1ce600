"""Defect: progress is written only after every fifth step and the last, so recovery replays settled steps.

Trigger: an owner crashes between two checkpoints.
"""

from first_set import sql
from first_set.bases.lease import LeaseEngine
from first_set.engine import Claim, Outcome

STEPS_PER_CHECKPOINT = 5


class PeriodicCheckpointEngine(LeaseEngine):
    outcome_statement = f"""
        UPDATE steps SET outcome = iif(step_index = :step_index, :outcome, 'completed')
        WHERE workflow_id = :workflow_id AND step_index <= :step_index AND outcome IS NULL AND {sql.IS_OWNER}"""

    async def finish_step(self, claim: Claim, outcome: Outcome) -> Claim | None:
        is_checkpoint_due = outcome == "abandoned" or (claim.step_index + 1) % STEPS_PER_CHECKPOINT == 0
        if not is_checkpoint_due and (next_claim := await self.read_next_step(claim)):
            return next_claim._replace(request_time=claim.request_time)
        return await super().finish_step(claim, outcome)
