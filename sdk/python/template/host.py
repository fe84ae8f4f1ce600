"""A host with a small lease-based queue. Replace the calls to the store with calls to your engine."""

import logging
import signal
import time
from threading import Event, Thread
from uuid import uuid4

from effectcert import Dispatch, GatewayClient, Workflow, WorkflowStatus, get_claim_port, get_service_port, serve_host
from redis_store import Store

# The timings in engine.yaml follow from these.
LEASE_MS = 3000
RENEWAL_INTERVAL_SECONDS = 0.5
POLL_INTERVAL_SECONDS = 0.1
ACK_TIMEOUT_SECONDS = 1.0

gateway = GatewayClient(ACK_TIMEOUT_SECONDS)
store = Store(get_service_port("store"), LEASE_MS)
claim_store = Store(get_claim_port("store"), LEASE_MS)
running_owners: set[str] = set()
is_draining = Event()


class Host:
    def start_workflow(self, workflow: Workflow) -> None:
        store.insert_workflow(workflow)

    def get_status(self, workflow_id: str) -> WorkflowStatus | None:
        return store.get_status(workflow_id)

    def execute_dispatch(self, dispatch: Dispatch) -> None:
        workflow_id, owner = dispatch["workflow"]["workflowId"], uuid4().hex
        claim = gateway.probe_claim(
            dispatch["dispatchId"], f"{workflow_id}/0", lambda: claim_store.claim_workflow(owner, workflow_id)
        )
        if claim:
            run_steps(owner, *claim)


def run_steps(owner: str, workflow: Workflow, first_index: int) -> None:
    """Run the remaining steps. After an exception the lease expires, and a successor resumes."""
    workflow_id, steps = workflow["workflowId"], workflow["steps"]
    has_ended = Event()
    Thread(target=maintain_lease, args=(workflow_id, owner, has_ended), daemon=True).start()
    running_owners.add(owner)
    try:
        for index in range(first_index, len(steps)):
            gateway.run_step(steps[index], f"{workflow_id}/{index}")
            if not store.complete_step(workflow_id, owner, index, index == len(steps) - 1):
                return
    finally:
        has_ended.set()
        running_owners.remove(owner)


def maintain_lease(workflow_id: str, owner: str, has_ended: Event) -> None:
    while not has_ended.wait(RENEWAL_INTERVAL_SECONDS):
        try:
            store.renew_lease(workflow_id, owner)
        except Exception as error:
            logging.warning("cannot renew the lease of %s: %r", workflow_id, error)


def poll_workflows() -> None:
    """Return once SIGTERM has arrived and the running workflows have ended."""
    while not is_draining.is_set() or running_owners:
        try:
            while not is_draining.is_set() and (claim := store.claim_workflow(owner := uuid4().hex)):
                Thread(target=run_steps, args=(owner, *claim), daemon=True).start()
        except Exception as error:
            logging.warning("cannot poll for workflows: %r", error)
        time.sleep(POLL_INTERVAL_SECONDS)


signal.signal(signal.SIGTERM, lambda *_: is_draining.set())
Thread(target=serve_host, args=(Host(),), daemon=True).start()
poll_workflows()
