"""Renewals match on the worker field, which a takeover does not update, so a successor's lease is never renewed."""

from second_set.bases.queue import QueueHost, QueueStore
from second_set.engine import Engine
from second_set.store import Task
from second_set.transport import JsonObject


class Store(QueueStore):
    def assign_owner(self, task: Task, request: JsonObject) -> None:
        worker = task.worker if self.is_expired(task) else request["worker"]
        super().assign_owner(task, {**request, "worker": worker})

    def handle_renew_lease(self, request: JsonObject) -> bool:
        if self.tasks[request["task_id"]].worker != request["worker"]:
            return False
        return super().handle_renew_lease(request)


ENGINE = Engine(QueueHost, Store)
