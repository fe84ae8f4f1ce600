"""Defect: heartbeats use the same pool of 4 workers as the steps.

Trigger: all workers of a host are busy for longer than the session timeout.
"""

import asyncio

from first_set.bases.heartbeat import HeartbeatEngine
from first_set.engine import (
    Claim,
)

WORKER_COUNT = 4


class HeartbeatStarvationEngine(HeartbeatEngine):
    def __init__(self) -> None:
        super().__init__()
        self.worker_pool = asyncio.Semaphore(WORKER_COUNT)

    async def renew_claims(self) -> None:
        async with self.worker_pool:
            await super().renew_claims()

    async def run_claim(self, claim: Claim) -> None:
        async with self.worker_pool:
            await super().run_claim(claim)
