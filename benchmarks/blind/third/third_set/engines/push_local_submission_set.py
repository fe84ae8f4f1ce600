"""Defect: each member deduplicates submissions in its own memory, and a submission initializes the run's state."""

from threading import Lock

from ..push import ServerStore
from . import correct_push_outbox
from .correct_push_outbox import run_host

__all__ = ["run_host", "run_server"]


class SubmissionSetStore(ServerStore):
    def __init__(self) -> None:
        super().__init__()
        self.submitted_ids: set[str] = set()
        self.submission_lock = Lock()

    def submit_workflow(self, workflow_id: str) -> bool:
        with self.submission_lock:
            if workflow_id in self.submitted_ids:
                return False
            self.submitted_ids.add(workflow_id)
        try:
            statement = """UPDATE workflows SET due_time = now(), step_index = 0, token = NULL, intent = NULL
                WHERE id = %(id)s RETURNING id"""
            return self.fetch_row(statement, id=workflow_id) is not None
        except OSError:
            self.submitted_ids.remove(workflow_id)
            raise


def run_server() -> None:
    correct_push_outbox.run_server(SubmissionSetStore)
