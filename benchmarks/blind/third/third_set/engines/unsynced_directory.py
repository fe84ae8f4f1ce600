"""Defect: an outbox entry is synced and renamed, but its directory is never synced."""

from .correct_local_outbox import LocalOutboxWorker


class UnsyncedDirectoryWorker(LocalOutboxWorker):
    def sync_outbox(self) -> None:
        """Assume that the rename is durable."""


def run_host() -> None:
    UnsyncedDirectoryWorker().run_host()
