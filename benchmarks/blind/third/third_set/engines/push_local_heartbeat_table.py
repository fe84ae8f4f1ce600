"""Defect: a member expires the steps accepted through it by its own table, which misses heartbeats to other members."""

import time
from functools import partial

from ..push import ServerStore
from ..store import LEASE_MS, Claim, Lease, retry_operation
from ..worker import start_thread
from . import correct_push_heartbeats
from .correct_push_heartbeats import run_host

__all__ = ["run_host", "run_server"]


class HeartbeatTableStore(ServerStore):
    def __init__(self) -> None:
        super().__init__()
        self.heartbeats: dict[str, tuple[Lease, float]] = {}
        start_thread(self.expire_silent_leases)

    def accept_assignment(self, assignment: Lease, host_token: str) -> Claim | None:
        if claim := super().accept_assignment(assignment, host_token):
            self.heartbeats[host_token] = (claim["lease"], time.monotonic())
        return claim

    def renew_leases(self, leases: list[Lease]) -> None:
        for lease in leases:
            if lease["token"] in self.heartbeats:
                self.heartbeats[lease["token"]] = (lease, time.monotonic())
        super().renew_leases(leases)

    def expire_silent_leases(self) -> None:
        while True:
            time.sleep(0.2)
            for token, (lease, heartbeat_time) in list(self.heartbeats.items()):
                if time.monotonic() - heartbeat_time > LEASE_MS / 1000:
                    retry_operation(partial(self.release_lease, lease))
                    del self.heartbeats[token]


def run_server() -> None:
    correct_push_heartbeats.run_server(HeartbeatTableStore)
