"""Leases and checkpoints in PostgreSQL. A workflow that waits for a signal has no owner."""

from effectcert import Signal, Step

from ..postgres_store import PostgresStore
from ..store import Lease
from ..worker import Worker, require_lease


class SignalStore(PostgresStore):
    def save_signal(self, workflow_id: str, step_index: int) -> None:
        statement = """UPDATE workflows SET signals = signals || %(index)s::integer,
            due_time = CASE WHEN step_index = %(index)s AND token IS NULL THEN now() ELSE due_time END
            WHERE id = %(id)s RETURNING id"""
        if self.fetch_row(statement, id=workflow_id, index=step_index) is None:
            raise LookupError(f"workflow {workflow_id} does not exist")

    def suspend_unless_signalled(self, lease: Lease) -> bool:
        """Return True if the current step has its signal, and the lease is still held."""
        statement = f"""UPDATE workflows SET token = CASE WHEN step_index = ANY(signals) THEN token END,
            due_time = CASE WHEN step_index = ANY(signals) THEN {self.expiry_sql} ELSE 'infinity' END
            WHERE id = %(id)s AND token = %(token)s RETURNING token IS NOT NULL"""
        row = self.fetch_row(statement, id=lease["workflow_id"], token=lease["token"])
        return bool(row and row[0])


class SignalWorker(Worker):
    store: SignalStore

    def signal_workflow(self, signal: Signal) -> None:
        self.store.save_signal(signal["workflowId"], signal["stepIndex"])

    def run_step(self, lease: Lease, step_index: int, step: Step, intent: str | None) -> bool:
        if step.get("awaitsSignal"):
            require_lease(lambda: self.store.suspend_unless_signalled(lease))
        return super().run_step(lease, step_index, step, intent)


def run_host() -> None:
    SignalWorker(SignalStore()).run_host()
