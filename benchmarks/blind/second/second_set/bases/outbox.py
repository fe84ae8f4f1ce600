"""A step queue that commits each effect under the fence before sending it. A successor resends the committed
effect.
"""

from second_set.bases.queue import QueueStore
from second_set.engine import Engine
from second_set.host import Claim, LeaseHost
from second_set.store import Task
from second_set.transport import JsonObject


class OutboxStore(QueueStore):
    def can_commit_effect(self, task: Task, request: JsonObject) -> bool:
        return self.is_owner(task, request) and task.effect is None

    def handle_commit_effect(self, request: JsonObject) -> JsonObject | None:
        """Return the committed effect of the task, if it has one."""
        task = self.tasks[request["task_id"]]
        if self.can_commit_effect(task, request):
            task.effect = request["effect"]
            self.write_task(task)
        return task.effect


class OutboxHost(LeaseHost):
    def run_task(self, claim: Claim) -> bool:
        if claim.task.effect is None:
            effect = self.run_step_body(claim.task.steps[0])
            claim.task.effect = self.call_store("commit_effect", effect=effect, **claim.fence)
            if claim.task.effect is None or claim.task.effect != effect:
                return False
        self.deliver_effect(claim, claim.task.effect)
        return True


ENGINE = Engine(OutboxHost, OutboxStore)
