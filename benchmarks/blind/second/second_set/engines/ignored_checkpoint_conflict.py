"""The host ignores a rejected checkpoint, so a displaced owner runs the remaining steps."""

from second_set.bases.replay import ReplayHost, ReplayStore
from second_set.engine import Engine
from second_set.host import Claim


class Host(ReplayHost):
    def save_checkpoint(self, claim: Claim, checkpoint: int) -> bool:
        super().save_checkpoint(claim, checkpoint)
        return True


ENGINE = Engine(Host, ReplayStore)
