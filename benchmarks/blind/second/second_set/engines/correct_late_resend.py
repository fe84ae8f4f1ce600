"""Resends each committed effect 1.5 s after its ack, usually after the workflow has completed."""

import time
from contextlib import suppress

from second_set.bases.outbox import OutboxHost, OutboxStore
from second_set.engine import Engine
from second_set.host import Claim, DeliveryError
from second_set.transport import JsonObject, start_thread

RESEND_DELAY_SECONDS = 1.5


class Host(OutboxHost):
    def resend_effect(self, claim: Claim, effect: JsonObject) -> None:
        time.sleep(RESEND_DELAY_SECONDS)
        with suppress(DeliveryError):
            super().deliver_effect(claim, effect)

    def deliver_effect(self, claim: Claim, effect: JsonObject) -> None:
        super().deliver_effect(claim, effect)
        start_thread(self.resend_effect, claim, effect)


ENGINE = Engine(Host, OutboxStore)
