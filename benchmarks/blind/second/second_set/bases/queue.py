"""Each step is a leased task. The body sends the effect, and a fenced completion makes its dependents claimable."""

from second_set.engine import Engine
from second_set.host import Claim, LeaseHost
from second_set.store import LeaseStore, Task, get_steps
from second_set.transport import JsonObject


def create_step_tasks(workflow: JsonObject) -> list[Task]:
    steps = get_steps(workflow)
    return [
        Task(
            task_id=step["logicalId"],
            workflow_id=workflow["workflowId"],
            steps=[step],
            awaits_dispatch=workflow["awaitsDispatch"] and step["index"] == 0,
            dependencies=[steps[index]["logicalId"] for index in step["dependsOn"]],
        )
        for step in steps
    ]


class QueueStore(LeaseStore):
    def create_tasks(self, workflow: JsonObject) -> list[Task]:
        return create_step_tasks(workflow)


class QueueHost(LeaseHost):
    def run_task(self, claim: Claim) -> bool:
        self.run_step(claim, claim.task.steps[0])
        return True


ENGINE = Engine(QueueHost, QueueStore)
