"""Never retries a checkpoint that the store refused. It releases the workflow, and any host runs that step again."""

from ..postgres_store import PostgresStore
from ..store import Lease, StoreRefusalError
from ..worker import Worker, require_lease


class CheckpointRefusedError(OSError):
    """A refusal that retry_operation does not retry."""


class UnretriedCheckpointWorker(Worker):
    def complete_step(self, lease: Lease, step_index: int, is_abandoned: bool, keeps_lease: bool) -> None:
        def write_checkpoint() -> bool:
            try:
                return self.store.complete_step(lease, step_index, is_abandoned, keeps_lease)
            except StoreRefusalError as error:
                raise CheckpointRefusedError(f"the checkpoint of step {step_index} was refused") from error

        require_lease(write_checkpoint)


def run_host() -> None:
    UnretriedCheckpointWorker(PostgresStore()).run_host()
