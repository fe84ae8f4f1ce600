"""Starting a workflowId that is running starts a second executor under the stored claim."""

from second_set.bases.replay import ReplayHost, ReplayStore
from second_set.engine import Engine
from second_set.host import Claim
from second_set.store import Task
from second_set.transport import JsonObject


class Store(ReplayStore):
    def handle_get_running_tasks(self, request: JsonObject) -> list[JsonObject]:
        tasks = self.workflows.get(request["workflow_id"], {})
        return [dict(vars(task)) for task in tasks.values() if task.state == "running"]


class Host(ReplayHost):
    def start_workflow(self, workflow: JsonObject) -> None:
        for document in self.call_store("get_running_tasks", workflow_id=workflow["workflowId"]):
            self.start_executor(self.run_claim, Claim(Task(**document)))
        super().start_workflow(workflow)


ENGINE = Engine(Host, Store)
