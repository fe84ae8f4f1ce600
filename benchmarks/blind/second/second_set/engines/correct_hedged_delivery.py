"""Sends the same effect on a second connection when an ack takes 0.5 s."""

from contextlib import suppress
from threading import Timer

from second_set.bases.queue import QueueHost, QueueStore
from second_set.engine import Engine
from second_set.host import Claim, DeliveryError
from second_set.transport import JsonObject

HEDGE_DELAY_SECONDS = 0.5


class HedgedDeliveryHost(QueueHost):
    def send_hedge(self, claim: Claim, effect: JsonObject) -> None:
        with suppress(DeliveryError):
            super().deliver_effect(claim, effect)

    def deliver_effect(self, claim: Claim, effect: JsonObject) -> None:
        timer = Timer(HEDGE_DELAY_SECONDS, self.send_hedge, (claim, effect))
        timer.start()
        try:
            super().deliver_effect(claim, effect)
        finally:
            timer.cancel()


ENGINE = Engine(HedgedDeliveryHost, QueueStore)
