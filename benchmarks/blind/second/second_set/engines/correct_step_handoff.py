"""Releases the workflow after every checkpoint and claims it again, so its owner can change without a fault."""

from second_set.bases.replay import ReplayHost, ReplayStore
from second_set.engine import Engine
from second_set.host import Claim


class Host(ReplayHost):
    def save_checkpoint(self, claim: Claim, checkpoint: int) -> bool:
        is_owner = super().save_checkpoint(claim, checkpoint)
        if not is_owner or checkpoint == len(claim.task.steps):
            return is_owner
        self.release_task(claim)
        self.submit_tasks([claim.task.task_id])
        return False


ENGINE = Engine(Host, ReplayStore)
