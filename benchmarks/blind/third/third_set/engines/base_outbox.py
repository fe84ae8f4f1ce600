"""Leases and an outbox in PostgreSQL."""

from ..postgres_store import PostgresStore
from ..worker import OutboxWorker


def run_host() -> None:
    OutboxWorker(PostgresStore()).run_host()
