"""A starting host requeues every running task, including those of live hosts."""

from second_set.bases.queue import QueueHost, QueueStore
from second_set.engine import Engine
from second_set.transport import JsonObject


class Store(QueueStore):
    def handle_requeue_running_tasks(self, request: JsonObject) -> None:
        for task in list(self.open_tasks.values()):
            if task.state == "running":
                self.set_state(task, "pending")


class Host(QueueHost):
    def recover_tasks(self) -> None:
        self.call_store("requeue_running_tasks")


ENGINE = Engine(Host, Store)
