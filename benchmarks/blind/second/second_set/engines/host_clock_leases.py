"""Leases are written and compared with the wall clock of the requesting host."""

import time

from second_set.bases.queue import QueueHost, QueueStore
from second_set.engine import Engine
from second_set.transport import JsonObject


class Store(QueueStore):
    def advance_clock(self, request: JsonObject) -> None:
        self.now = request["host_time"]


class Host(QueueHost):
    def get_request_metadata(self) -> JsonObject:
        return {**super().get_request_metadata(), "host_time": time.time()}


ENGINE = Engine(Host, Store)
