"""Defect: the primary compares only the token of a lease that the replica reports as expired."""

from ..redis_store import SCRIPTS
from . import correct_read_replica
from .correct_read_replica import ReadReplicaStore


class UnverifiedExpiryStore(ReadReplicaStore):
    scripts = ReadReplicaStore.scripts | {"expire": SCRIPTS["release"]}


def run_host() -> None:
    correct_read_replica.run_host(UnverifiedExpiryStore)
