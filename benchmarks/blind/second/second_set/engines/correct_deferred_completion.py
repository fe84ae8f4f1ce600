"""Records the ack and starts the dependents, but holds the lease for 1 s more. A successor skips the body of a
step whose ack is recorded.
"""

import time

from second_set.bases.queue import QueueHost, QueueStore
from second_set.engine import Engine
from second_set.host import Claim
from second_set.transport import JsonObject

CLEANUP_SECONDS = 1.0


class Store(QueueStore):
    def is_dependency_met(self, task_id: str) -> bool:
        return self.tasks[task_id].checkpoint > 0


class Host(QueueHost):
    def run_step(self, claim: Claim, step: JsonObject) -> None:
        if claim.task.checkpoint > 0:
            return
        super().run_step(claim, step)
        if self.save_checkpoint(claim, 1):
            self.poll_tasks()
            time.sleep(CLEANUP_SECONDS)


ENGINE = Engine(Host, Store)
