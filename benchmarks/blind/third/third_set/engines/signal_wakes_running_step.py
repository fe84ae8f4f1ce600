"""Defect: a signal requeues a workflow that is at the signal's step, without testing that it is still suspended."""

from .base_postgres import SignalStore, SignalWorker


class UnconditionalWakeStore(SignalStore):
    def save_signal(self, workflow_id: str, step_index: int) -> None:
        statement = """UPDATE workflows SET signals = signals || %(index)s::integer,
            token = CASE WHEN step_index <> %(index)s THEN token END,
            due_time = CASE WHEN step_index = %(index)s THEN now() ELSE due_time END WHERE id = %(id)s"""
        self.fetch_row(statement, id=workflow_id, index=step_index)


def run_host() -> None:
    SignalWorker(UnconditionalWakeStore()).run_host()
