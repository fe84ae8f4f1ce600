"""Defect: only the replica is asked whether a workflow exists, and the write to the primary is unconditional."""

from ..redis_store import INSERT
from . import correct_read_replica
from .correct_read_replica import ReadReplicaStore


class UnconditionalInsertStore(ReadReplicaStore):
    scripts = ReadReplicaStore.scripts | {"create": "redis.call('ZREM', 'leases', id) " + INSERT}


def run_host() -> None:
    correct_read_replica.run_host(UnconditionalInsertStore)
