"""Defect: the rescuer lists orphaned jobs and then requeues each by id, even if another host has since claimed it.

Trigger: two rescuers overlap after a crash.
"""

from first_set import sql
from first_set.bases.heartbeat import DELETE_EXPIRED_SESSIONS, HeartbeatEngine


class StaleRescuerSnapshotEngine(HeartbeatEngine):
    async def rescue_jobs(self) -> None:
        query = f"SELECT id FROM tasks WHERE {self.orphan_condition}"
        for row in await self.execute_sql([DELETE_EXPIRED_SESSIONS, query]):
            await self.execute_sql([f"{sql.REQUEUE_TASKS} WHERE id = :task_id"], task_id=row["id"])
