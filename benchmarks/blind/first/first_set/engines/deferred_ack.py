"""Defect: results are reported at once, but acks are flushed once a second, and a redelivery does not check for a
result.

Trigger: a host crashes after completion is reported and before the flush.
"""

import asyncio
import time

from first_set import sql
from first_set.bases.queue import PUBLISH_UNIQUE_SUCCESSOR, QueueEngine
from first_set.engine import (
    Claim,
    Outcome,
)

FLUSH_INTERVAL_SECONDS = 1.0


class DeferredAckEngine(QueueEngine):
    publish_statement = PUBLISH_UNIQUE_SUCCESSOR

    async def finish_step(self, claim: Claim, outcome: Outcome) -> None:
        await self.publish_successor(claim, outcome, sql.RECORD_OUTCOME)
        await asyncio.sleep(FLUSH_INTERVAL_SECONDS - time.monotonic() % FLUSH_INTERVAL_SECONDS)
        await self.execute_for_claim(claim, sql.COMPLETE_TASK)
