"""Either member offers a step to one host after another. The host that accepts it first runs it under a lease."""

import logging
import time
from itertools import count
from uuid import uuid4

from effectcert import Dispatch

from ..push import RemoteStore, ServerStore, create_host_clients, serve_server
from ..store import LEASE_MS, Claim, StoreError, retry_operation
from ..worker import Worker, start_thread

PUSH_TIMEOUT_SECONDS = 0.5
POLL_INTERVAL_SECONDS = 0.05


class AssignedWorker(Worker):
    keeps_lease_between_steps = False
    store: RemoteStore

    def execute_dispatch(self, dispatch: Dispatch) -> None:
        self.store.submit_dispatch(dispatch)

    def receive_workflows(self) -> None:
        serve_server({"assign_step": self.assign_step})

    def assign_step(self, assignment: Claim) -> None:
        if self.is_draining.is_set():
            raise ConnectionRefusedError("the host is draining")
        start_thread(self.execute_assignment, assignment)

    def execute_assignment(self, assignment: Claim) -> None:
        if claim := self.accept_assignment(assignment):
            self.leases[claim["lease"]["token"]] = claim["lease"]
            self.execute_claim(claim)

    def accept_assignment(self, assignment: Claim) -> Claim | None:
        token = uuid4().hex
        claim: Claim | None = retry_operation(
            lambda: self.store.call_member("accept_assignment", assignment["lease"], token)
        )
        return claim


def run_server(store_type: type[ServerStore] = ServerStore) -> None:
    store, hosts, push_counter = store_type(), create_host_clients(), count()

    def push_assignment(assignment: Claim) -> None:
        deadline, host_index = time.monotonic() + LEASE_MS / 2000, next(push_counter)
        while time.monotonic() < deadline:
            try:
                hosts[host_index % len(hosts)].call_method(PUSH_TIMEOUT_SECONDS, "assign_step", assignment)
                return
            except StoreError as error:
                logging.warning("cannot push %s: %r", assignment["lease"]["workflow_id"], error)
                host_index += 1
                time.sleep(POLL_INTERVAL_SECONDS)

    start_thread(store.serve_hosts)
    while True:
        if assignment := retry_operation(lambda: store.claim_workflow(uuid4().hex, None)):
            start_thread(push_assignment, assignment)
        else:
            time.sleep(POLL_INTERVAL_SECONDS)


def run_host() -> None:
    AssignedWorker(RemoteStore()).run_host()
