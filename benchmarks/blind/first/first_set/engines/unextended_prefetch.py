"""Defect: prefetched messages get no visibility extension while they wait for one of 8 workers, and are not
revalidated.

Trigger: all workers of a host are busy for longer than the visibility timeout.
"""

import asyncio

from first_set.bases.queue import QueueEngine
from first_set.engine import (
    Claim,
    Outcome,
)

WORKER_COUNT = 8
PREFETCH_MULTIPLIER = 4


class UnextendedPrefetchEngine(QueueEngine):
    def __init__(self) -> None:
        super().__init__()
        self.workers = asyncio.Semaphore(WORKER_COUNT)
        self.prefetched_tokens: set[str] = set()

    def get_renewable_tokens(self) -> list[str]:
        return [token for token in self.active_tokens if token not in self.prefetched_tokens]

    async def run_executor(self, workflow_id: str) -> None:
        if len(self.active_tokens) < WORKER_COUNT * PREFETCH_MULTIPLIER:
            await super().run_executor(workflow_id)

    async def execute_step(self, claim: Claim) -> Outcome:
        self.prefetched_tokens.add(claim.token)
        async with self.workers:
            self.prefetched_tokens.remove(claim.token)
            return await super().execute_step(claim)
