"""A successor assigns a new deliveryId to the committed effect that it resends."""

from second_set.bases.outbox import OutboxHost, OutboxStore
from second_set.engine import Engine
from second_set.host import Claim, generate_id


class Host(OutboxHost):
    def run_task(self, claim: Claim) -> bool:
        if claim.task.effect is not None:
            claim.task.effect["deliveryId"] = generate_id()
        return super().run_task(claim)


ENGINE = Engine(Host, OutboxStore)
