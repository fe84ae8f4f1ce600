"""Defect: a branch commits its outcome, and then enqueues ready dependents without a unique key, so two branches can
both enqueue the join.

Trigger: two parallel branches finish at the same time.
"""

from first_set import sql
from first_set.bases.heartbeat import READY_DEPENDENTS, HeartbeatEngine
from first_set.engine import Claim, Outcome


class FanInRaceEngine(HeartbeatEngine):
    enqueue_statement = sql.build_enqueue_statement(READY_DEPENDENTS)

    async def finish_step(self, claim: Claim, outcome: Outcome) -> None:
        await self.execute_for_claim(claim, sql.RECORD_OUTCOME, outcome=outcome)
        await super().finish_step(claim, outcome)
