"""A host prefers its cached step index to the checkpoint, and keeps the cache when it is displaced."""

from second_set.bases.replay import ReplayHost, ReplayStore
from second_set.engine import Engine
from second_set.host import Claim


class Host(ReplayHost):
    def __init__(self) -> None:
        super().__init__()
        self.cached_indexes: dict[str, int] = {}

    def get_resume_index(self, claim: Claim) -> int:
        return self.cached_indexes.get(claim.task.task_id, claim.task.checkpoint)

    def save_checkpoint(self, claim: Claim, checkpoint: int) -> bool:
        self.cached_indexes[claim.task.task_id] = checkpoint
        return super().save_checkpoint(claim, checkpoint)


ENGINE = Engine(Host, ReplayStore)
