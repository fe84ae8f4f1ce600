"""Derives deliveryId from logicalId, so a replacement differs from a lost execution only in executionId."""

from second_set.bases.replay import ReplayHost, ReplayStore
from second_set.engine import Engine
from second_set.transport import JsonObject


class Host(ReplayHost):
    def run_step_body(self, step: JsonObject) -> JsonObject:
        return {**super().run_step_body(step), "deliveryId": f"delivery:{step['logicalId']}"}


ENGINE = Engine(Host, ReplayStore)
