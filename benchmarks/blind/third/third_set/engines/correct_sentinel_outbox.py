"""Exactly-once on Redis with Sentinel. Every step is claimed separately, so any host can run the next one."""

from ..sentinel_store import SentinelStore
from ..worker import OutboxWorker


class SingleStepOutboxWorker(OutboxWorker):
    keeps_lease_between_steps = False


def run_host() -> None:
    SingleStepOutboxWorker(SentinelStore()).run_host()
