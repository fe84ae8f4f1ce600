"""A finished step cancels lease renewal by workflow id, which includes its siblings on that host."""

from second_set.bases.queue import QueueHost, QueueStore
from second_set.engine import Engine
from second_set.host import Claim


class Host(QueueHost):
    def stop_renewal(self, claim: Claim) -> None:
        for candidate in self.get_renewal_batch():
            if candidate.task.workflow_id == claim.task.workflow_id:
                super().stop_renewal(candidate)


ENGINE = Engine(Host, QueueStore)
