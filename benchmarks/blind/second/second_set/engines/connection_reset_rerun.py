"""The host assumes that a request on a closed connection was never received, and runs the body again."""

from second_set.bases.queue import QueueHost
from second_set.engine import Engine
from second_set.engines.correct_at_most_once import AtMostOnceStore
from second_set.host import ACK_TIMEOUTS_SECONDS, Claim, DeliveryError
from second_set.transport import JsonObject


class Host(QueueHost):
    def run_step(self, claim: Claim, step: JsonObject) -> None:
        try:
            super().run_step(claim, step)
        except DeliveryError as error:
            if not isinstance(error.__cause__, ConnectionError):
                raise
            super().run_step(claim, step)

    def get_ack_timeouts(self, claim: Claim) -> tuple[float, ...]:
        return ACK_TIMEOUTS_SECONDS[:1]


ENGINE = Engine(Host, AtMostOnceStore)
