"""Defect: fsync precedes the flush of the write buffer, and an empty outbox entry counts as absent."""

import json
import os
from pathlib import Path

from effectcert import Effect

from .correct_local_outbox import LocalOutboxWorker


class UnflushedOutboxWorker(LocalOutboxWorker):
    def read_entry(self, path: Path) -> Effect | None:
        try:
            return super().read_entry(path)
        except json.JSONDecodeError:
            return None

    def write_entry(self, path: Path, effect: Effect) -> None:
        temporary_path = path.with_suffix(".tmp")
        with temporary_path.open("w") as file:
            json.dump(effect, file)
            os.fsync(file.fileno())
        temporary_path.replace(path)


def run_host() -> None:
    UnflushedOutboxWorker().run_host()
