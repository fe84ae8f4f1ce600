"""After a failed attempt, the queue requeues the step and the worker also retries it in process."""

from contextlib import suppress

from second_set.bases.queue import QueueStore
from second_set.engine import Engine
from second_set.engines.correct_body_retry import BodyRetryHost
from second_set.host import Claim, DeliveryError


class Host(BodyRetryHost):
    def release_task(self, claim: Claim) -> None:
        super().release_task(claim)
        with suppress(DeliveryError):
            self.run_task(claim)


ENGINE = Engine(Host, QueueStore)
