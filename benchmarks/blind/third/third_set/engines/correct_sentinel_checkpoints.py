"""Effectively-once on Redis with Sentinel. No operation succeeds while a member is missing."""

from ..sentinel_store import SentinelStore
from ..worker import Worker


def run_host() -> None:
    Worker(SentinelStore()).run_host()
