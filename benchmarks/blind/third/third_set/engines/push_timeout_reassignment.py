"""Defect: a host only confirms its assignment, so a push that timed out and its retry both run, under one token."""

from ..push import RemoteStore
from ..store import Claim, retry_operation
from .correct_push_heartbeats import AssignedWorker, run_server

__all__ = ["run_host", "run_server"]


class SharedTokenWorker(AssignedWorker):
    def accept_assignment(self, assignment: Claim) -> Claim | None:
        return assignment if retry_operation(lambda: self.store.confirm_lease(assignment["lease"])) else None


def run_host() -> None:
    SharedTokenWorker(RemoteStore()).run_host()
