"""Defect: the idempotency key gets a new format, also for the steps that the previous version began."""

from ..postgres_store import PostgresStore
from ..worker import Worker


class PrefixedKeyWorker(Worker):
    def get_logical_id(self, workflow_id: str, step_index: int) -> str:
        return f"step:{workflow_id}:{step_index}"


def run_host() -> None:
    PrefixedKeyWorker(PostgresStore()).run_host()
