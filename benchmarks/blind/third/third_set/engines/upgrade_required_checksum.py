"""Defect: an outbox entry without a checksum, as the previous version writes it, counts as corrupt and is rebuilt."""

import json

from effectcert import Effect

from ..postgres_store import PostgresStore
from .correct_upgrade_checksum import ChecksumWorker


class RequiredChecksumWorker(ChecksumWorker):
    def decode_entry(self, entry: str) -> Effect | None:
        return super().decode_entry(entry) if "checksum" in json.loads(entry) else None


def run_host() -> None:
    RequiredChecksumWorker(PostgresStore()).run_host()
