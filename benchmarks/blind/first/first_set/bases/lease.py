"""Effectively-once: an executor leases a whole workflow and writes a fenced checkpoint after each step."""

from first_set import sql
from first_set.engine import Claim, Engine, Outcome, OwnershipLostError

ADVANCE_TASKS = f"""
    UPDATE tasks SET step_index = :step_index + 1, intent = NULL, expiry = :expiry,
    state = iif(EXISTS (SELECT 1 FROM steps WHERE {sql.NEXT_STEP}), 'running', 'done')"""


class LeaseEngine(Engine):
    outcome_statement = sql.RECORD_OUTCOME
    checkpoint_statement = f"{ADVANCE_TASKS} WHERE {sql.OWNED_TASK}"
    intent_statement = f"UPDATE tasks SET intent = coalesce(intent, :intent) WHERE {sql.OWNED_TASK} RETURNING intent"

    async def finish_step(self, claim: Claim, outcome: Outcome) -> Claim | None:
        statements = [self.outcome_statement, self.checkpoint_statement, sql.SELECT_CLAIM]
        return await self.request_claim(
            statements, claim.workflow_id, claim.token, step_index=claim.step_index, outcome=outcome
        )

    async def read_next_step(self, claim: Claim) -> Claim | None:
        """Return claim advanced by one step, without a checkpoint or an ownership check."""
        query = f"SELECT step_index, definition FROM steps WHERE {sql.NEXT_STEP}"
        return await self.request_claim([query], claim.workflow_id, claim.token, step_index=claim.step_index)

    async def commit_intent(self, claim: Claim, intent: str) -> str:
        """Store intent unless the current step already has one, and return the stored value."""
        for row in await self.execute_for_claim(claim, self.intent_statement, intent=intent):
            return str(row["intent"])
        raise OwnershipLostError(claim.token)
