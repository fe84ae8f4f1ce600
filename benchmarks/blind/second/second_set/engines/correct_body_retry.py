"""Never resends. After each failed attempt it requeues the step, and any host runs the body again."""

from second_set.bases.queue import QueueHost, QueueStore
from second_set.engine import Engine
from second_set.host import ACK_TIMEOUTS_SECONDS, Claim


class BodyRetryHost(QueueHost):
    def get_ack_timeouts(self, claim: Claim) -> tuple[float, ...]:
        return (ACK_TIMEOUTS_SECONDS[0 if claim.task.attempt == 1 else -1],)


ENGINE = Engine(BodyRetryHost, QueueStore)
