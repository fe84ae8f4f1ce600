"""A store error terminates the renewal thread, and the host continues to claim tasks."""

from second_set.bases.queue import QueueHost, QueueStore
from second_set.engine import Engine


class Host(QueueHost):
    def handle_store_error(self, operation: str, error: OSError) -> None:
        if operation == "renew_leases":
            raise error
        super().handle_store_error(operation, error)


ENGINE = Engine(Host, QueueStore)
