"""The host loop: claims workflows, renews their leases and runs their steps."""

import json
import logging
import signal
import time
from collections.abc import Callable
from threading import Event, Thread
from typing import Protocol
from uuid import uuid4

from effectcert import Dispatch, Effect, GatewayClient, Step, StepFailureError, Workflow, WorkflowStatus, serve_host

from .store import RETRY_DELAY_SECONDS, Claim, Lease, Store, StoreError, retry_operation

ACK_TIMEOUT_SECONDS = 1.0
RENEWAL_INTERVAL_SECONDS = 0.3
POLL_INTERVAL_SECONDS = 0.1
DELIVERY_DEADLINE_SECONDS = 30
DRAIN_TIMEOUT_SECONDS = 5


class LeaseLostError(Exception):
    """The executor no longer owns its workflow."""


class Executor(Protocol):
    def run_step_body(self, step: Step, logical_id: str) -> Effect: ...

    def deliver_effect(self, effect: Effect) -> None: ...


def start_thread(target: Callable[..., object], *arguments: object) -> None:
    Thread(target=target, args=arguments, daemon=True).start()


def require_lease(fenced_operation: Callable[[], bool]) -> None:
    """Retry fenced_operation until the store answers, and raise LeaseLostError if it returns False."""
    if not retry_operation(fenced_operation):
        raise LeaseLostError


def drain_on_sigterm(is_draining: Event, is_busy: Callable[[], bool]) -> None:
    """Block until SIGTERM, set is_draining, and return once is_busy is false or the drain has timed out."""
    signal.signal(signal.SIGTERM, lambda *_: is_draining.set())
    while not is_draining.is_set():
        time.sleep(0.05)
    deadline = time.monotonic() + DRAIN_TIMEOUT_SECONDS
    while is_busy() and time.monotonic() < deadline:
        time.sleep(0.02)


class Worker:
    """Effectively-once: the body sends the effect, and a fenced checkpoint follows."""

    keeps_lease_between_steps = True

    def __init__(self, store: Store, executor: Executor | None = None) -> None:
        self.store = store
        self.executor = executor or GatewayClient(ACK_TIMEOUT_SECONDS)
        self.leases: dict[str, Lease] = {}
        self.is_draining = Event()

    def run_host(self) -> None:
        start_thread(serve_host, self)
        self.run_until_drained()

    def run_until_drained(self) -> None:
        start_thread(self.maintain_leases)
        start_thread(self.receive_workflows)
        drain_on_sigterm(self.is_draining, lambda: bool(self.leases))

    def start_workflow(self, workflow: Workflow) -> None:
        self.store.create_workflow(workflow)

    def get_status(self, workflow_id: str) -> WorkflowStatus | None:
        return self.store.get_status(workflow_id)

    def execute_dispatch(self, dispatch: Dispatch) -> None:
        workflow_id, token = dispatch["workflow"]["workflowId"], uuid4().hex
        try:
            claim = self.probe_claim(dispatch, lambda: self.claim_workflow(token, workflow_id))
            if claim:
                self.execute_claim(claim)
        finally:
            self.forget_lease(token)

    def probe_claim(self, dispatch: Dispatch, claim_step: Callable[[], Claim | None]) -> Claim | None:
        logical_id = self.get_logical_id(dispatch["workflow"]["workflowId"], 0)
        return GatewayClient(ACK_TIMEOUT_SECONDS).probe_claim(dispatch["dispatchId"], logical_id, claim_step)

    def get_logical_id(self, workflow_id: str, step_index: int) -> str:
        return f"{workflow_id}/{step_index}"

    def claim_workflow(self, token: str, workflow_id: str | None) -> Claim | None:
        claim = self.store.claim_workflow(token, workflow_id)
        if claim:
            self.leases[token] = claim["lease"]
        return claim

    def forget_lease(self, token: str) -> None:
        self.leases.pop(token, None)

    def receive_workflows(self) -> None:
        while not self.is_draining.is_set():
            try:
                if claim := self.claim_workflow(uuid4().hex, None):
                    start_thread(self.execute_claim, claim)
                    continue
            except StoreError as error:
                logging.warning("cannot poll for workflows: %r", error)
            time.sleep(POLL_INTERVAL_SECONDS)

    def maintain_leases(self) -> None:
        while True:
            time.sleep(RENEWAL_INTERVAL_SECONDS)
            retry_operation(self.renew_leases)

    def renew_leases(self) -> None:
        if leases := list(self.leases.values()):
            self.store.renew_leases(leases)

    def execute_claim(self, claim: Claim) -> None:
        lease = claim["lease"]
        try:
            self.run_steps(claim)
        except LeaseLostError:
            logging.warning("lost the lease of %s", lease["workflow_id"])
        except OSError as error:
            logging.warning("releasing %s after %r", lease["workflow_id"], error)
            retry_operation(lambda: self.store.release_lease(lease))
        finally:
            self.forget_lease(lease["token"])

    def run_steps(self, claim: Claim) -> None:
        lease, steps, intent = claim["lease"], claim["workflow"]["steps"], claim["intent"]
        for step_index in range(claim["step_index"], len(steps)):
            if self.is_draining.is_set():
                retry_operation(lambda: self.store.release_lease(lease))
                return
            is_delivered = self.run_step(lease, step_index, steps[step_index], intent)
            keeps_lease = self.keeps_lease_between_steps and step_index + 1 < len(steps)
            self.complete_step(lease, step_index, not is_delivered, keeps_lease)
            if not keeps_lease:
                return
            intent = None

    def run_step(self, lease: Lease, step_index: int, step: Step, intent: str | None) -> bool:
        """Return True if the effect was delivered, and False to abandon the step."""
        self.deliver_effect(self.run_body(lease, step_index, step))
        return True

    def complete_step(self, lease: Lease, step_index: int, is_abandoned: bool, keeps_lease: bool) -> None:
        require_lease(lambda: self.store.complete_step(lease, step_index, is_abandoned, keeps_lease))

    def run_body(self, lease: Lease, step_index: int, step: Step) -> Effect:
        """A failed body has produced no effect, so the owner runs it again."""
        while True:
            try:
                return self.executor.run_step_body(step, self.get_logical_id(lease["workflow_id"], step_index))
            except (OSError, StepFailureError) as error:
                logging.warning("step %d of %s failed: %r", step_index, lease["workflow_id"], error)
                time.sleep(RETRY_DELAY_SECONDS)
                require_lease(lambda: self.store.confirm_lease(lease))

    def deliver_effect(self, effect: Effect) -> None:
        """Resend effect until it is acknowledged. Raise OSError after DELIVERY_DEADLINE_SECONDS."""
        deadline = time.monotonic() + DELIVERY_DEADLINE_SECONDS
        while True:
            try:
                return self.executor.deliver_effect(effect)
            except OSError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(RETRY_DELAY_SECONDS)


class OutboxWorker(Worker):
    """Exactly-once: the effect is committed under the fence before it is sent, and a successor resends it."""

    def run_step(self, lease: Lease, step_index: int, step: Step, intent: str | None) -> bool:
        effect = self.decode_entry(intent) if intent else None
        if effect is None:
            effect = self.run_body(lease, step_index, step)
            entry = self.encode_entry(effect)
            require_lease(lambda: self.store.save_intent(lease, step_index, entry))
        self.deliver_effect(effect)
        return True

    def encode_entry(self, effect: Effect) -> str:
        return json.dumps({"effect": effect})

    def decode_entry(self, entry: str) -> Effect | None:
        effect: Effect = json.loads(entry)["effect"]
        return effect
