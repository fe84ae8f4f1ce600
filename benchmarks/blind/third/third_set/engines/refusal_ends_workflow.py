"""Defect: a refused checkpoint moves the workflow to its terminal state, which is reported as completed."""

from ..postgres_store import PostgresStore
from ..store import Claim, retry_operation
from .correct_release_on_refusal import CheckpointRefusedError, UnretriedCheckpointWorker


class TerminatingWorker(UnretriedCheckpointWorker):
    store: PostgresStore

    def run_steps(self, claim: Claim) -> None:
        try:
            super().run_steps(claim)
        except CheckpointRefusedError:
            assignments = "step_index = step_count, token = NULL, due_time = 'infinity'"
            retry_operation(lambda: self.store.update_owned_row(claim["lease"], assignments))


def run_host() -> None:
    TerminatingWorker(PostgresStore()).run_host()
