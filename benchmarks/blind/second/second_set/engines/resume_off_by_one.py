"""Recovery resumes at the last completed step instead of the step after it."""

from second_set.bases.replay import ReplayHost, ReplayStore
from second_set.engine import Engine
from second_set.host import Claim


class Host(ReplayHost):
    def get_resume_index(self, claim: Claim) -> int:
        return max(claim.task.checkpoint - 1, 0)


ENGINE = Engine(Host, ReplayStore)
