"""Ownership is compared by host process, so a second executor of that process is taken for a retried claim."""

from second_set.bases.queue import QueueHost, QueueStore
from second_set.engine import Engine
from second_set.store import Task
from second_set.transport import JsonObject


class Store(QueueStore):
    def is_owner(self, task: Task, request: JsonObject) -> bool:
        return task.state == "running" and task.worker == request["worker"]


ENGINE = Engine(QueueHost, Store)
