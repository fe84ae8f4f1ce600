"""Defect: the store replies at once and commits up to 1 s later, so it can lose the outbox entry of a delivered
effect.

Trigger: the store crashes within 1 s of a delivery.
"""

from first_set.bases.outbox import OutboxEngine
from first_set.store import Store

COMMIT_DELAY_SECONDS = 1.0


class AsynchronousStore(Store):
    async def wait_for_durability(self) -> None:
        self.schedule_commit(COMMIT_DELAY_SECONDS)


class AsynchronousCommitEngine(OutboxEngine):
    store_class = AsynchronousStore
