"""Defect: an undeclared 5 s timeout retries the step once in the same process, without cancelling the first
execution.

Trigger: a step takes longer than 5 s.
"""

import asyncio

from first_set.bases.lease import LeaseEngine
from first_set.engine import (
    Claim,
    Outcome,
)
from first_set.transport import start_task

EXECUTION_TIMEOUT_SECONDS = 5.0


class UncancelledTimeoutEngine(LeaseEngine):
    async def execute_step(self, claim: Claim) -> Outcome:
        execution: asyncio.Task[Outcome] = start_task(super().execute_step(claim))
        await asyncio.wait([execution], timeout=EXECUTION_TIMEOUT_SECONDS)
        return execution.result() if execution.done() else await super().execute_step(claim)
