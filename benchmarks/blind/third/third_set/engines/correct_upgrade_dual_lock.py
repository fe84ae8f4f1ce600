"""Moves the advisory lock into a namespace, and also takes the previous version's lock."""

from .base_advisory_locks import AdvisoryLockStore, AdvisoryLockWorker

NAMESPACED_LOCK_SQL = "pg_try_advisory_lock(1, hashtext(id))"


class DualLockStore(AdvisoryLockStore):
    lock_sql = f"CASE WHEN {AdvisoryLockStore.lock_sql} THEN {NAMESPACED_LOCK_SQL} ELSE false END"


def run_host() -> None:
    AdvisoryLockWorker(DualLockStore()).run_host()
