"""Defect: after a drain timeout of 2 s, the host requeues unfinished steps as not started, although their effects may
have been sent.

Trigger: SIGTERM while an ack is outstanding for more than 2 s.
"""

from first_set import sql
from first_set.engines.correct_start_marker import CorrectStartMarkerEngine


class ShutdownClearsMarkerEngine(CorrectStartMarkerEngine):
    drain_timeout_seconds = 2.0

    async def drain_executors(self) -> None:
        await super().drain_executors()
        await self.execute_sql([f"{sql.REQUEUE_TASKS}, intent = NULL WHERE state = 'running' AND session = :session"])
