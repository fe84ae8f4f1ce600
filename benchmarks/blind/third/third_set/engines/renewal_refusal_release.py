"""Defect: one refused renewal makes the host release its leases, but their steps are not cancelled."""

from functools import partial

from ..redis_store import RedisStore
from ..store import StoreRefusalError, retry_operation
from ..worker import Worker


class FailFastRenewalWorker(Worker):
    def renew_leases(self) -> None:
        try:
            super().renew_leases()
        except StoreRefusalError:
            for lease in list(self.leases.values()):
                retry_operation(partial(self.store.release_lease, lease))


def run_host() -> None:
    FailFastRenewalWorker(RedisStore()).run_host()
