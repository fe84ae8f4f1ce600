"""A dispatched executor treats a store error during its claim as a won claim."""

from second_set.bases.queue import QueueHost, QueueStore, create_step_tasks
from second_set.engine import Engine
from second_set.host import Claim
from second_set.store import Task
from second_set.transport import JsonClient, JsonObject


class Host(QueueHost):
    def __init__(self) -> None:
        super().__init__()
        self.dispatched_tasks: dict[str, Task] = {}

    def execute_dispatch(self, dispatch: JsonObject) -> None:
        task = create_step_tasks(dispatch["workflow"])[0]
        self.dispatched_tasks[task.task_id] = task
        super().execute_dispatch(dispatch)

    def handle_store_error(self, operation: str, error: OSError) -> None:
        if operation == "claim_task":
            raise error
        super().handle_store_error(operation, error)

    def claim_task(self, task_id: str, link: JsonClient) -> Claim | None:
        try:
            return super().claim_task(task_id, link)
        except OSError:
            return Claim(self.dispatched_tasks[task_id]) if link is self.claim_link else None


ENGINE = Engine(Host, QueueStore)
