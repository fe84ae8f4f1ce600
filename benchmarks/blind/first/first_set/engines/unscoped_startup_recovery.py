"""Defect: recovery at startup requeues every running workflow, including those of live hosts.

Trigger: a host starts while another host runs a step.
"""

from first_set import sql
from first_set.bases.lease import LeaseEngine


class UnscopedStartupRecoveryEngine(LeaseEngine):
    async def start_host(self) -> None:
        await self.execute_sql([f"{sql.REQUEUE_TASKS} WHERE state = 'running'"])
        await super().start_host()
