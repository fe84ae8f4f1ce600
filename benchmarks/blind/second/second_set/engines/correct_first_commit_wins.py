"""The outbox entry is write-once and has no fence. Every executor, even a displaced one, sends the effect that was
committed first.
"""

from second_set.bases.outbox import OutboxHost, OutboxStore
from second_set.engine import Engine
from second_set.host import Claim
from second_set.store import Task
from second_set.transport import JsonObject


class Store(OutboxStore):
    def can_commit_effect(self, task: Task, request: JsonObject) -> bool:
        return task.effect is None


class Host(OutboxHost):
    def run_task(self, claim: Claim) -> bool:
        # A failed commit stores the winning effect in claim.task, which the second call sends.
        return super().run_task(claim) or super().run_task(claim)


ENGINE = Engine(Host, Store)
