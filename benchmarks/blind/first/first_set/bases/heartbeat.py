"""Effectively-once, with parallel branches: jobs belong to a host session, which heartbeats keep alive.

Every host runs a rescuer, which deletes expired sessions and requeues their running jobs.
"""

from first_set import sql
from first_set.engine import Claim, Engine, Outcome, run_periodically
from first_set.store import LEASE_SECONDS
from first_set.transport import start_task

DELETE_EXPIRED_SESSIONS = "DELETE FROM sessions WHERE expiry < :now"
READY_DEPENDENTS = f"""
    workflow_id = :workflow_id AND step_index > :step_index AND {sql.IS_OWNER}
    AND :step_index IN (SELECT value FROM json_each(steps.definition, '$.dependsOn'))
    AND NOT EXISTS (
        SELECT 1 FROM json_each(steps.definition, '$.dependsOn') CROSS JOIN steps AS parent
        WHERE parent.workflow_id = :workflow_id AND parent.step_index = value AND parent.outcome IS NULL)"""


class HeartbeatEngine(Engine):
    initial_step_condition = "json_array_length(definition, '$.dependsOn') = 0"
    claimable_condition = "state = 'available'"
    orphan_condition = "state = 'running' AND session NOT IN (SELECT id FROM sessions)"
    renewal_statement = "INSERT OR REPLACE INTO sessions VALUES (:session, :expiry)"
    # A claim is also a heartbeat, so an idle host needs no session.
    after_claim_statements: tuple[str, ...] = (renewal_statement,)
    enqueue_statement = sql.build_enqueue_statement(READY_DEPENDENTS, sql.STEP_KEY)

    async def finish_step(self, claim: Claim, outcome: Outcome) -> None:
        query = "SELECT id FROM tasks WHERE workflow_id = :workflow_id AND state = 'available'"
        statements = [sql.RECORD_OUTCOME, self.enqueue_statement, sql.COMPLETE_TASK, query]
        for _ in await self.execute_for_claim(claim, *statements, outcome=outcome):
            start_task(self.run_executor(claim.workflow_id))

    async def rescue_jobs(self) -> None:
        await self.execute_sql([DELETE_EXPIRED_SESSIONS, f"{sql.REQUEUE_TASKS} WHERE {self.orphan_condition}"])

    async def release_leaked_jobs(self) -> None:
        """Requeue this session's jobs that have no executor, as when a claim is applied after its timeout."""
        rows = await self.execute_sql(["SELECT token FROM tasks WHERE state = 'running' AND session = :session"])
        if tokens := [row["token"] for row in rows if row["token"] not in self.active_tokens]:
            await self.release_claims(tokens)

    async def poll_tasks(self) -> None:
        await self.rescue_jobs()
        await super().poll_tasks()

    async def start_host(self) -> None:
        await super().start_host()
        start_task(run_periodically(self.release_leaked_jobs, LEASE_SECONDS))
