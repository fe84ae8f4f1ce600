"""The hedging policy wraps the step body, so a hedge is a new execution."""

from second_set.bases.queue import QueueStore
from second_set.engine import Engine
from second_set.engines.correct_hedged_delivery import HedgedDeliveryHost
from second_set.host import Claim
from second_set.transport import JsonObject


class Host(HedgedDeliveryHost):
    def send_hedge(self, claim: Claim, effect: JsonObject) -> None:
        super().send_hedge(claim, self.run_step_body(claim.task.steps[0]))


ENGINE = Engine(Host, QueueStore)
