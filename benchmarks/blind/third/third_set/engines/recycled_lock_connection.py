"""Defect: a maximum connection lifetime also applies to the idle connection that holds an advisory lock."""

import time

from ..worker import start_thread
from .base_advisory_locks import AdvisoryLockStore, AdvisoryLockWorker

MAX_LIFETIME_SECONDS = 7


def recycle_connections(store: AdvisoryLockStore) -> None:
    first_seen_times: dict[str, float] = {}
    while True:
        time.sleep(0.2)
        now = time.monotonic()
        first_seen_times = {token: first_seen_times.get(token, now) for token in list(store.lock_connections)}
        for token, first_seen_time in first_seen_times.items():
            if now - first_seen_time > MAX_LIFETIME_SECONDS:
                store.close_lock_connection(token)


def run_host() -> None:
    store = AdvisoryLockStore()
    start_thread(recycle_connections, store)
    AdvisoryLockWorker(store).run_host()
