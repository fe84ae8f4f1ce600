"""Recovery of an expired task applies a default limit of 3 attempts instead of the limit of 1."""

from second_set.bases.queue import QueueHost
from second_set.engine import Engine
from second_set.engines.correct_at_most_once import AtMostOnceStore
from second_set.store import Task

DEFAULT_MAX_ATTEMPTS = 3


class Store(AtMostOnceStore):
    def recover_task(self, task: Task) -> None:
        self.set_state(task, "pending" if task.attempt < DEFAULT_MAX_ATTEMPTS else "abandoned")


ENGINE = Engine(QueueHost, Store)
