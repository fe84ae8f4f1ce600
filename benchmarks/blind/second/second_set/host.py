"""A host that claims tasks, renews their leases, runs their steps and drains on SIGTERM."""

import os
import signal
import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import unquote, urlsplit

from second_set.store import Task, get_steps
from second_set.transport import JsonClient, JsonObject, Response, create_server, start_thread

RENEWAL_INTERVAL_SECONDS = 0.3
POLL_INTERVAL_SECONDS = 0.5
RETRY_DELAY_SECONDS = 0.1
STORE_TIMEOUT_SECONDS = 4.0
RENEWAL_TIMEOUT_SECONDS = 1.0  # A renewal whose reply is lost is retried within the lease.
MAX_CONFIRMATION_AGE_SECONDS = 1.0
ACK_TIMEOUTS_SECONDS = (1.0, 2.0, 2.0, 2.0)


class DeliveryError(Exception):
    """No attempt of a delivery was acknowledged. __cause__ is the error of the last attempt."""


@dataclass(eq=False)
class Claim:
    task: Task
    confirmed_at: float = field(default_factory=time.monotonic)

    @property
    def fence(self) -> JsonObject:
        return {"task_id": self.task.task_id, "owner": self.task.owner}


def generate_id() -> str:
    return os.urandom(16).hex()


class LeaseHost(ABC):
    def __init__(self) -> None:
        self.worker = f"{os.environ['EFFECTCERT_HOST_ID']}.{os.environ['EFFECTCERT_INCARNATION']}"
        self.store_link = JsonClient(int(os.environ["EFFECTCERT_SERVICE_STORE_PORT"]), keep_alive=True)
        self.claim_link = JsonClient(int(os.environ["EFFECTCERT_SERVICE_STORE_CLAIM_PORT"]))
        self.gateway_url = urlsplit(os.environ["EFFECTCERT_GATEWAY_URL"])
        authorization = {"Authorization": f"Bearer {os.environ['EFFECTCERT_GATEWAY_TOKEN']}"}
        self.gateway = JsonClient(self.gateway_url.port or 80, authorization)
        self.renewed_claims: set[Claim] = set()
        self.executor_ids: set[str] = set()
        self.is_draining = False

    @abstractmethod
    def run_task(self, claim: Claim) -> bool:
        """Run the remaining steps of claim.task, and return whether the task is to be completed."""

    def serve_requests(self) -> None:
        signal.signal(signal.SIGTERM, lambda _number, _frame: self.stop_host())
        self.recover_tasks()
        server = create_server(int(os.environ["EFFECTCERT_PORT"]), self.route_request)
        start_thread(server.serve_forever, 60)
        start_thread(self.repeat_action, self.renew_leases, RENEWAL_INTERVAL_SECONDS)
        start_thread(self.repeat_action, self.poll_tasks, POLL_INTERVAL_SECONDS)
        while True:  # The main thread holds no lock, so the SIGTERM handler can block it.
            time.sleep(POLL_INTERVAL_SECONDS)

    def recover_tasks(self) -> None:
        """Run at startup. Lease expiry recovers every task, so the default does nothing."""
        return

    def stop_host(self) -> None:
        """Start no further executor, and exit once every executor has ended."""
        self.is_draining = True
        while self.executor_ids:
            time.sleep(RETRY_DELAY_SECONDS)
        os._exit(0)

    def repeat_action(self, action: Callable[[], None], interval_seconds: float) -> None:
        while True:
            time.sleep(interval_seconds)
            action()

    def route_request(self, path: str, body: JsonObject) -> Response:
        if path == "/v1/health":
            return 200, {}
        if path == "/v1/workflows":
            self.start_workflow(body)
            return 200, {}
        if path == "/v1/dispatches":
            return (202 if self.start_executor(lambda: self.execute_dispatch(body)) else 503), {}
        if path.startswith("/v1/workflows/"):
            workflow_id = unquote(path.removeprefix("/v1/workflows/"))
            if status := self.call_store("get_status", workflow_id=workflow_id):
                return 200, status
        return 404, {}

    def get_request_metadata(self) -> JsonObject:
        return {"worker": self.worker}

    def call_store(self, operation: str, link: JsonClient | None = None, **parameters: Any) -> Any:
        """Return the result of operation, retrying until the store replies."""
        timeout = RENEWAL_TIMEOUT_SECONDS if operation == "renew_leases" else STORE_TIMEOUT_SECONDS
        while True:
            request = {**parameters, **self.get_request_metadata()}
            try:
                return (link or self.store_link).post_json(f"/{operation}", request, timeout)
            except OSError as error:
                self.handle_store_error(operation, error)

    def handle_store_error(self, operation: str, error: OSError) -> None:
        time.sleep(RETRY_DELAY_SECONDS)

    def call_gateway(self, path: str, body: JsonObject) -> None:
        """Post body without a timeout, retrying until the gateway replies."""
        while True:
            try:
                self.gateway.post_json(self.gateway_url.path + path, body)
                return
            except OSError:
                time.sleep(RETRY_DELAY_SECONDS)

    def start_workflow(self, workflow: JsonObject) -> None:
        self.submit_tasks(self.call_store("insert_workflow", workflow=workflow))

    def poll_tasks(self) -> None:
        self.submit_tasks(self.call_store("find_tasks"))

    def get_renewal_batch(self) -> list[Claim]:
        return list(self.renewed_claims)

    def renew_leases(self) -> None:
        if claims := self.get_renewal_batch():
            self.call_store("renew_leases", fences=[claim.fence for claim in claims])

    def stop_renewal(self, claim: Claim) -> None:
        self.renewed_claims.discard(claim)

    def start_executor(self, action: Callable[..., None], *arguments: object) -> bool:
        """Run action in a thread that a drain waits for. Return False if the host is draining."""
        if self.is_draining:
            return False
        executor_id = generate_id()
        self.executor_ids.add(executor_id)

        def run_executor() -> None:
            try:
                action(*arguments)
            finally:
                self.executor_ids.remove(executor_id)

        start_thread(run_executor)
        return True

    def submit_tasks(self, task_ids: list[str]) -> None:
        for task_id in task_ids:
            self.start_executor(self.execute_task, task_id)

    def execute_task(self, task_id: str) -> None:
        if claim := self.claim_task(task_id, self.store_link):
            self.run_claim(claim)

    def execute_dispatch(self, dispatch: JsonObject) -> None:
        logical_id = get_steps(dispatch["workflow"])[0]["logicalId"]
        self.call_gateway("/v1/claim-entries", {"dispatchId": dispatch["dispatchId"], "logicalId": logical_id})
        claim = self.claim_task(logical_id, self.claim_link)
        self.call_gateway("/v1/claim-results", {"dispatchId": dispatch["dispatchId"], "won": claim is not None})
        if claim:
            self.run_claim(claim)

    def claim_task(self, task_id: str, link: JsonClient) -> Claim | None:
        requested_at = time.monotonic()
        document = self.call_store("claim_task", link, task_id=task_id, owner=generate_id())
        if document is None:
            return None
        claim = Claim(Task(**document), requested_at)
        self.renewed_claims.add(claim)
        if time.monotonic() - requested_at > RENEWAL_INTERVAL_SECONDS:
            start_thread(self.renew_leases)
        return claim

    def confirm_ownership(self, claim: Claim) -> bool:
        """Ask the store whether claim is current, unless it said so too recently for the lease to have expired."""
        is_recent = time.monotonic() - claim.confirmed_at < MAX_CONFIRMATION_AGE_SECONDS
        return is_recent or bool(self.call_store("renew_lease", **claim.fence))

    def run_claim(self, claim: Claim) -> None:
        successor_ids: list[str] = []
        self.renewed_claims.add(claim)
        try:
            if self.confirm_ownership(claim) and self.run_task(claim):
                successor_ids = self.call_store("complete_task", **claim.fence)
        except DeliveryError:
            self.release_task(claim)
        finally:
            self.stop_renewal(claim)
        self.submit_tasks(successor_ids)

    def release_task(self, claim: Claim) -> None:
        self.call_store("release_task", **claim.fence)

    def save_checkpoint(self, claim: Claim, checkpoint: int) -> bool:
        """Record checkpoint and renew the lease. Return False if claim is stale."""
        claim.confirmed_at = time.monotonic()
        return bool(self.call_store("save_checkpoint", checkpoint=checkpoint, **claim.fence))

    def run_step(self, claim: Claim, step: JsonObject) -> None:
        self.deliver_effect(claim, self.run_step_body(step))

    def run_step_body(self, step: JsonObject) -> JsonObject:
        """Return the effect of step without sending it."""
        execution = {"stepToken": step["stepToken"], "executionId": generate_id()}
        if step["gated"]:
            self.call_gateway("/v1/gate-entries", execution)
        return {**execution, "logicalId": step["logicalId"], "deliveryId": generate_id(), "payload": step["payload"]}

    def get_ack_timeouts(self, claim: Claim) -> tuple[float, ...]:
        """Return the timeout in seconds of each attempt of one delivery."""
        return ACK_TIMEOUTS_SECONDS

    def deliver_effect(self, claim: Claim, effect: JsonObject) -> None:
        last_error = None
        for timeout in self.get_ack_timeouts(claim):
            try:
                self.gateway.post_json(self.gateway_url.path + "/v1/effects", effect, timeout)
                return
            except OSError as error:
                last_error = error
                time.sleep(RETRY_DELAY_SECONDS)
        raise DeliveryError(f"no ack for logicalId {effect['logicalId']}") from last_error
