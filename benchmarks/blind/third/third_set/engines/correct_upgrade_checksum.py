"""Adds a checksum to outbox entries. Each version reads the other's entries."""

import json
import zlib

from effectcert import Effect

from ..postgres_store import PostgresStore
from ..worker import OutboxWorker


def compute_checksum(effect: Effect) -> int:
    return zlib.crc32(json.dumps(effect, sort_keys=True).encode())


class ChecksumWorker(OutboxWorker):
    def encode_entry(self, effect: Effect) -> str:
        return json.dumps({"effect": effect, "checksum": compute_checksum(effect)})

    def decode_entry(self, entry: str) -> Effect | None:
        fields = json.loads(entry)
        effect: Effect = fields["effect"]
        if fields.get("checksum") not in (None, compute_checksum(effect)):
            raise ValueError(f"the outbox entry of {effect['logicalId']} has a wrong checksum")
        return effect


def run_host() -> None:
    ChecksumWorker(PostgresStore()).run_host()
