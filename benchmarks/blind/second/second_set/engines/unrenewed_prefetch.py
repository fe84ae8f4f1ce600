"""A claimed task waits for one of 8 worker slots without lease renewal, and then runs unchecked."""

from threading import Semaphore

from second_set.bases.queue import QueueHost, QueueStore
from second_set.engine import Engine
from second_set.host import Claim

WORKER_COUNT = 8


class Host(QueueHost):
    def __init__(self) -> None:
        super().__init__()
        self.worker_slots = Semaphore(WORKER_COUNT)
        self.started_claims: set[Claim] = set()

    def get_renewal_batch(self) -> list[Claim]:
        return list(self.started_claims)

    def run_task(self, claim: Claim) -> bool:
        with self.worker_slots:
            self.started_claims.add(claim)
            try:
                return super().run_task(claim)
            finally:
                self.started_claims.remove(claim)


ENGINE = Engine(Host, QueueStore)
