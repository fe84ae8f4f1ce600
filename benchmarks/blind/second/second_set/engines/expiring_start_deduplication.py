"""The uniqueness record of a workflowId expires 10 s after the workflow completes."""

from second_set.bases.queue import QueueHost, QueueStore
from second_set.engine import Engine
from second_set.transport import JsonObject

RETENTION_SECONDS = 10.0


class Store(QueueStore):
    def __init__(self) -> None:
        super().__init__()
        self.completion_times: dict[str, float] = {}

    def handle_complete_task(self, request: JsonObject) -> list[str]:
        successor_ids = super().handle_complete_task(request)
        workflow_id = self.tasks[request["task_id"]].workflow_id
        if self.open_tasks.keys().isdisjoint(self.workflows[workflow_id]):
            self.completion_times.setdefault(workflow_id, self.now)
        return successor_ids

    def handle_insert_workflow(self, request: JsonObject) -> list[str]:
        workflow_id = request["workflow"]["workflowId"]
        if self.now - self.completion_times.get(workflow_id, self.now) > RETENTION_SECONDS:
            del self.workflows[workflow_id], self.completion_times[workflow_id]
        return super().handle_insert_workflow(request)


ENGINE = Engine(QueueHost, Store)
