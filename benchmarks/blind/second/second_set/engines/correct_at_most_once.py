"""Abandons a step whose lease expired or whose delivery failed, and runs its dependents."""

from second_set.bases.queue import QueueHost, QueueStore
from second_set.engine import Engine
from second_set.store import Task
from second_set.transport import JsonObject


class AtMostOnceStore(QueueStore):
    def is_claimable(self, task: Task) -> bool:
        return self.is_ready(task)

    def recover_task(self, task: Task) -> None:
        self.set_state(task, "abandoned")

    def handle_find_tasks(self, request: JsonObject) -> list[str]:
        for task in self.get_expired_tasks():
            self.recover_task(task)
        return super().handle_find_tasks(request)

    def handle_release_task(self, request: JsonObject) -> None:
        if task := self.get_owned_task(request):
            self.set_state(task, "abandoned")


ENGINE = Engine(QueueHost, AtMostOnceStore)
