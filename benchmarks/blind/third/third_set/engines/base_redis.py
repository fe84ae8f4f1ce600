"""Leases and checkpoints in one Redis server."""

from ..redis_store import RedisStore
from ..worker import Worker


def run_host() -> None:
    Worker(RedisStore()).run_host()
