"""The outbox write is an unconditional upsert, so a displaced owner replaces its successor's effect and sends its
own.
"""

from second_set.bases.outbox import OutboxHost, OutboxStore
from second_set.engine import Engine
from second_set.store import Task
from second_set.transport import JsonObject


class Store(OutboxStore):
    def can_commit_effect(self, task: Task, request: JsonObject) -> bool:
        return True


ENGINE = Engine(OutboxHost, Store)
