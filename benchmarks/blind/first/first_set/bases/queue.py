"""Effectively-once: one message for each step, with a visibility timeout that its consumer extends.

The claim's token is the receipt handle. One fenced transaction acknowledges a message and publishes its successor.
"""

from first_set import sql
from first_set.engine import Claim, Engine, Outcome
from first_set.transport import start_task

PUBLISH_UNIQUE_SUCCESSOR = sql.build_enqueue_statement(f"{sql.NEXT_STEP} AND {sql.IS_OWNER}", sql.STEP_KEY)


class QueueEngine(Engine):
    publish_statement = sql.build_enqueue_statement(f"{sql.NEXT_STEP} AND {sql.IS_OWNER}")

    async def publish_successor(self, claim: Claim, outcome: Outcome, *statements: str) -> None:
        """Publish the next message in one transaction with statements, and start a consumer for it."""
        await self.execute_for_claim(claim, self.publish_statement, *statements, outcome=outcome)
        start_task(self.run_executor(claim.workflow_id))

    async def finish_step(self, claim: Claim, outcome: Outcome) -> None:
        await self.publish_successor(claim, outcome, sql.RECORD_OUTCOME, sql.COMPLETE_TASK)
