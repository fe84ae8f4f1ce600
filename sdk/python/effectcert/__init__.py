"""The HTTP side of the effectcert engine contract. Calls block, and any number of threads may make them."""

import json
import os
import time
from collections.abc import Callable, Mapping
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from queue import Empty, LifoQueue
from threading import Thread
from typing import Protocol, TypedDict, TypeVar, runtime_checkable
from urllib.parse import unquote, urlsplit
from uuid import uuid4

_MAX_ATTEMPTS = 8
_RETRY_DELAY_SECONDS = 0.1
_SLOW_ACK_TIMEOUT_SECONDS = 60
_Claim = TypeVar("_Claim")


class _OptionalStepFields(TypedDict, total=False):
    delayMs: int
    awaitsSignal: bool


class Step(_OptionalStepFields):
    stepToken: str
    payload: str
    dependsOn: list[int]
    gated: bool


class Workflow(TypedDict):
    workflowId: str
    awaitsDispatch: bool
    steps: list[Step]


class Dispatch(TypedDict):
    dispatchId: str
    workflow: Workflow


class Signal(TypedDict):
    workflowId: str
    stepIndex: int


class Schedule(TypedDict):
    scheduleId: str
    periodSeconds: int
    timeZone: str
    startEpochMs: int
    steps: list[Step]


class _OptionalStatusFields(TypedDict, total=False):
    abandonedSteps: list[int]


class WorkflowStatus(_OptionalStatusFields):
    completed: bool


class Effect(TypedDict):
    stepToken: str
    logicalId: str
    deliveryId: str
    executionId: str
    payload: str


class EngineHost(Protocol):
    def start_workflow(self, workflow: Workflow) -> None:
        """Return once the workflow is durable. Idempotent."""

    def get_status(self, workflow_id: str) -> WorkflowStatus | None:
        """Return None if the workflow is unknown."""

    def execute_dispatch(self, dispatch: Dispatch) -> None:
        """Probe the claim of step 0, and run the step if it won. Each call has its own thread."""


@runtime_checkable
class SignalHost(Protocol):
    """The additional method of a host with the signals capability."""

    def signal_workflow(self, signal: Signal) -> None:
        """Return once the signal is durable. Idempotent."""


@runtime_checkable
class ScheduleHost(Protocol):
    """The additional methods of a host with the schedules capability."""

    def create_schedule(self, schedule: Schedule) -> None:
        """Return once the schedule is durable. Idempotent."""

    def delete_schedule(self, schedule_id: str) -> None:
        """End the schedule, if it exists."""


class StepFailureError(Exception):
    """The gate told a step's body to fail. Pass it to the engine like any error of a step, so that it retries."""


class RefusalError(Exception):
    """The gateway refused a request, which must not be retried."""


def find_tick_step(schedule: Schedule, due_epoch_ms: int) -> Step | None:
    """Return the step of the tick that was due at due_epoch_ms. A tick without one does nothing."""
    index = (due_epoch_ms - schedule["startEpochMs"]) // (schedule["periodSeconds"] * 1000)
    return schedule["steps"][index] if 0 <= index < len(schedule["steps"]) else None


def get_service_port(service: str) -> int:
    """Return the port, at 127.0.0.1, of the link to the service."""
    return int(os.environ[f"EFFECTCERT_SERVICE_{service.upper().replace('-', '_')}_PORT"])


def get_claim_port(service: str) -> int:
    """Return the port of the link to the service that carries only dispatched claims."""
    return get_service_port(f"{service}-claim")


class GatewayClient:
    """A host's client of the gateway. After an OSError, a request may or may not be stored."""

    def __init__(self, ack_timeout_seconds: float) -> None:
        """Take the manifest's ackTimeout. Declare a redeliveryHorizon of more than twice that."""
        self._address = urlsplit(os.environ["EFFECTCERT_GATEWAY_URL"]).netloc
        token = os.environ["EFFECTCERT_GATEWAY_TOKEN"]
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._ack_timeout_seconds = ack_timeout_seconds
        self._idle_connections: LifoQueue[HTTPConnection] = LifoQueue()

    def run_step(self, step: Step, logical_id: str) -> None:
        """Run the step's body and deliver its effect, for an engine that has no outbox."""
        self.deliver_effect(self.run_step_body(step, logical_id))

    def run_step_body(self, step: Step, logical_id: str) -> Effect:
        """Wait at the gate if the step is gated, and return its effect without sending it."""
        execution_id = uuid4().hex
        if step["gated"]:
            self._retry_request("/v1/gate-entries", {"stepToken": step["stepToken"], "executionId": execution_id})
        return Effect(
            stepToken=step["stepToken"],
            logicalId=logical_id,
            deliveryId=uuid4().hex,
            executionId=execution_id,
            payload=step["payload"],
        )

    def deliver_effect(self, effect: Effect) -> None:
        """Send the effect, unchanged, until it is acknowledged or 8 attempts have failed."""
        timeout = self._ack_timeout_seconds
        # A fixed timeout would never see an ack from a witness that is always slower.
        self._retry_request("/v1/effects", effect, (timeout, 2 * timeout, timeout + _SLOW_ACK_TIMEOUT_SECONDS))

    def attempt_delivery(self, effect: Effect, timeout_seconds: float) -> None:
        """Send the effect once, for an engine with its own retry policy."""
        self._post_request("/v1/effects", effect, timeout_seconds)

    def probe_claim(self, dispatch_id: str, logical_id: str, claim_step: Callable[[], _Claim]) -> _Claim:
        """Call claim_step, whose result is truthy if it won, between a claim entry and a claim result."""
        self._retry_request("/v1/claim-entries", {"dispatchId": dispatch_id, "logicalId": logical_id})
        claim = None
        try:
            claim = claim_step()
            return claim
        finally:
            self._retry_request("/v1/claim-results", {"dispatchId": dispatch_id, "won": bool(claim)})

    def close(self) -> None:
        """Close the idle connections."""
        while connection := self._take_idle_connection():
            connection.close()

    def _retry_request(
        self, path: str, body: Mapping[str, object], timeouts_seconds: tuple[float | None, ...] = (None,)
    ) -> None:
        for attempt_count in range(1, _MAX_ATTEMPTS + 1):
            try:
                return self._post_request(path, body, timeouts_seconds[0])
            except OSError as error:
                if attempt_count == _MAX_ATTEMPTS:
                    raise
                if isinstance(error, TimeoutError):
                    timeouts_seconds = timeouts_seconds[1:] or timeouts_seconds
                time.sleep(_RETRY_DELAY_SECONDS)

    def _post_request(self, path: str, body: Mapping[str, object], timeout_seconds: float | None) -> None:
        connection = self._take_idle_connection() or HTTPConnection(self._address, timeout=timeout_seconds)
        try:
            connection.request("POST", path, json.dumps(body).encode(), self._headers)
            connection.sock.settimeout(timeout_seconds)
            response = connection.getresponse()
            content = response.read()
        except (OSError, HTTPException) as error:
            connection.close()
            # The idle connections are older than this one, and stale ones would use up the retries.
            self.close()
            if isinstance(error, OSError):
                raise
            raise ConnectionError(f"POST {path} got a malformed response") from error
        self._idle_connections.put(connection)
        if response.status >= 300:
            message = f"POST {path} returned {response.status}: {content!r}"
            if response.status == 409:
                raise StepFailureError(message)
            raise OSError(message) if response.status == 429 or response.status >= 500 else RefusalError(message)

    def _take_idle_connection(self) -> HTTPConnection | None:
        try:
            return self._idle_connections.get_nowait()
        except Empty:
            return None


def serve_host(host: EngineHost) -> None:
    """Serve the host on EFFECTCERT_PORT until the process exits. It is healthy from then on."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def do_POST(self) -> None:
            request = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            try:
                status, body = _route_request(host, f"{self.command} {self.path}", request)
            except Exception as error:
                self.log_error("%s failed: %r", self.requestline, error)
                status, body = 500, {"error": repr(error)}
            response = json.dumps(body).encode()
            self.send_response(status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(response)))
            self.end_headers()
            self.wfile.write(response)

        def log_request(self, code: int | str = "-", size: int | str = "-") -> None:
            """Disable the access log."""

        do_GET = do_DELETE = do_POST

    class Server(ThreadingHTTPServer):
        request_queue_size = 1024

    Server(("127.0.0.1", int(os.environ["EFFECTCERT_PORT"])), Handler).serve_forever()


def _route_request(host: EngineHost, route: str, body: bytes) -> tuple[int, Mapping[str, object]]:
    if route == "GET /v1/health":
        return 200, {}
    if route == "POST /v1/workflows":
        host.start_workflow(json.loads(body))
        return 200, {}
    if route == "POST /v1/dispatches":
        Thread(target=host.execute_dispatch, args=[json.loads(body)], daemon=True).start()
        return 202, {}
    if route == "POST /v1/signals" and isinstance(host, SignalHost):
        host.signal_workflow(json.loads(body))
        return 200, {}
    if route == "POST /v1/schedules" and isinstance(host, ScheduleHost):
        host.create_schedule(json.loads(body))
        return 200, {}
    prefix, _, resource_id = route.rpartition("/")
    if prefix == "DELETE /v1/schedules" and isinstance(host, ScheduleHost):
        host.delete_schedule(unquote(resource_id))
        return 200, {}
    if prefix == "GET /v1/workflows" and (status := host.get_status(unquote(resource_id))):
        return 200, status
    return 404, {}
