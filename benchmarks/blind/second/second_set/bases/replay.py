"""One lease covers a workflow. Its owner saves a fenced checkpoint after each step, and a successor resumes there."""

from second_set.engine import Engine
from second_set.host import Claim, LeaseHost
from second_set.store import LeaseStore, Task, get_steps
from second_set.transport import JsonObject


class ReplayStore(LeaseStore):
    def create_tasks(self, workflow: JsonObject) -> list[Task]:
        steps = get_steps(workflow)
        return [Task(steps[0]["logicalId"], workflow["workflowId"], steps, workflow["awaitsDispatch"])]


class ReplayHost(LeaseHost):
    def get_resume_index(self, claim: Claim) -> int:
        return claim.task.checkpoint

    def run_task(self, claim: Claim) -> bool:
        for step in claim.task.steps[self.get_resume_index(claim) :]:
            self.run_step(claim, step)
            if not (self.save_checkpoint(claim, step["index"] + 1) and self.confirm_ownership(claim)):
                return False
        return True


ENGINE = Engine(ReplayHost, ReplayStore)
