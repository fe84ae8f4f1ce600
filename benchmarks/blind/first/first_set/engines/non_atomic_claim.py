"""Defect: the claim selects a claimable row, and assigns it in a second transaction that does not check for an owner.

Trigger: two executors claim at the same time.
"""

from first_set import sql
from first_set.bases.lease import LeaseEngine
from first_set.engine import Claim
from first_set.transport import HttpClient


class NonAtomicClaimEngine(LeaseEngine):
    async def claim_task(self, workflow_id: str, token: str, link: HttpClient) -> Claim | None:
        for row in await self.execute_sql([self.build_candidate_query(link)], link, workflow_id=workflow_id):
            statements = [f"{sql.ASSIGN_TASKS} WHERE id = :task_id AND state != 'done'", sql.SELECT_CLAIM]
            return await self.request_claim(statements, workflow_id, token, link=link, task_id=row["id"])
        return None
