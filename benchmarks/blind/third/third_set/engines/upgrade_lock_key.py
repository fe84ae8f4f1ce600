"""Defect: the advisory lock moves into a namespace, so the two versions do not exclude each other."""

from .base_advisory_locks import AdvisoryLockStore, AdvisoryLockWorker
from .correct_upgrade_dual_lock import NAMESPACED_LOCK_SQL


class NamespacedLockStore(AdvisoryLockStore):
    lock_sql = NAMESPACED_LOCK_SQL


def run_host() -> None:
    AdvisoryLockWorker(NamespacedLockStore()).run_host()
