"""Each host lists expired tasks, then requeues them by id without checking their state again."""

from second_set.bases.queue import QueueHost, QueueStore
from second_set.engine import Engine
from second_set.store import Task
from second_set.transport import JsonObject


class Store(QueueStore):
    def is_claimable(self, task: Task) -> bool:
        return self.is_ready(task)

    def handle_find_expired_tasks(self, request: JsonObject) -> list[str]:
        return [task.task_id for task in self.get_expired_tasks()]

    def handle_rescue_tasks(self, request: JsonObject) -> None:
        for task_id in request["task_ids"]:
            self.set_state(self.tasks[task_id], "pending")


class Host(QueueHost):
    def poll_tasks(self) -> None:
        if task_ids := self.call_store("find_expired_tasks"):
            self.call_store("rescue_tasks", task_ids=task_ids)
        super().poll_tasks()


ENGINE = Engine(Host, Store)
