"""The completion is fenced, but the unlock that follows it is not, and deletes the successor's lease."""

from second_set.bases.queue import QueueHost, QueueStore
from second_set.engine import Engine
from second_set.transport import JsonObject


class Store(QueueStore):
    def handle_complete_task(self, request: JsonObject) -> list[str]:
        successor_ids = super().handle_complete_task(request)
        task = self.tasks[request["task_id"]]
        task.owner, task.lease_expiry = None, 0.0
        self.write_task(task)
        return successor_ids


ENGINE = Engine(QueueHost, Store)
