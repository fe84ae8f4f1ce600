"""The store treats a task as orphaned 6 s after its claim, although its lease is still renewed."""

from second_set.bases.queue import QueueHost, QueueStore
from second_set.engine import Engine
from second_set.store import Task

RESCUE_AFTER_SECONDS = 6.0


class Store(QueueStore):
    def is_expired(self, task: Task) -> bool:
        is_orphaned = task.state == "running" and self.now - task.claimed_at > RESCUE_AFTER_SECONDS
        return is_orphaned or super().is_expired(task)


ENGINE = Engine(QueueHost, Store)
