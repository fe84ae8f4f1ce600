"""Renews the lease between the body and the delivery. A displaced owner discards its effect."""

from second_set.bases.queue import QueueHost, QueueStore
from second_set.engine import Engine
from second_set.host import Claim, DeliveryError
from second_set.transport import JsonObject


class Host(QueueHost):
    def deliver_effect(self, claim: Claim, effect: JsonObject) -> None:
        if not self.call_store("renew_lease", **claim.fence):
            raise DeliveryError(f"the claim of task_id {claim.task.task_id} is stale")
        super().deliver_effect(claim, effect)


ENGINE = Engine(Host, QueueStore)
