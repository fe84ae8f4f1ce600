"""A failure report requeues a task by id alone, even a completed one."""

from second_set.bases.queue import QueueStore
from second_set.engine import Engine
from second_set.engines.correct_body_retry import BodyRetryHost
from second_set.transport import JsonObject


class Store(QueueStore):
    def handle_release_task(self, request: JsonObject) -> None:
        self.set_state(self.tasks[request["task_id"]], "pending")


ENGINE = Engine(BodyRetryHost, Store)
