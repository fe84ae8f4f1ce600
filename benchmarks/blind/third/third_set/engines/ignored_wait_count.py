"""Defect: a WAIT that times out is taken for a success, since it returns a count and no error."""

from ..sentinel_store import SentinelStore
from .correct_sentinel_outbox import SingleStepOutboxWorker


class UncheckedWaitStore(SentinelStore):
    def check_replica_count(self, script_name: str, replica_count: int) -> None:
        """Accept any replica_count."""


def run_host() -> None:
    SingleStepOutboxWorker(UncheckedWaitStore()).run_host()
