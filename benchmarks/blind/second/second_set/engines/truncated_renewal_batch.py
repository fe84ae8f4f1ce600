"""The store renews only the first 10 leases of a batch, and the host does not split its batches."""

from second_set.bases.queue import QueueHost, QueueStore
from second_set.engine import Engine
from second_set.transport import JsonObject

MAX_BATCH_SIZE = 10


class Store(QueueStore):
    def handle_renew_leases(self, request: JsonObject) -> None:
        super().handle_renew_leases({**request, "fences": request["fences"][:MAX_BATCH_SIZE]})


ENGINE = Engine(QueueHost, Store)
