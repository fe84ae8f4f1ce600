"""The shutdown flag stops lease renewal while running steps are still draining."""

from second_set.bases.queue import QueueHost, QueueStore
from second_set.engine import Engine


class Host(QueueHost):
    def renew_leases(self) -> None:
        if not self.is_draining:
            super().renew_leases()


ENGINE = Engine(Host, QueueStore)
