"""A mock gateway, and a fault-injecting proxy for a host's link to the store."""

import time
from collections import defaultdict, deque
from threading import Event, Lock
from typing import Literal

from second_set.proofs.oracle import Execution
from second_set.transport import JsonClient, JsonObject, Response

Phase = Literal["gate", "ack"]
DeliveryFault = Literal["refuse", "close", "delay"]

ACK_DELAY_SECONDS = 0.75
REQUEST_DELAY_SECONDS = 2.0


class Hold:
    """Blocks requests until it is released."""

    def __init__(self) -> None:
        self.reached = Event()
        self.released = Event()
        self.host_index = 0

    def block_request(self, host_index: int) -> None:
        self.host_index = host_index
        self.reached.set()
        self.released.wait()

    def wait_for_host(self) -> int:
        """Return the index of the blocked host, or 0 after a timeout, as when an engine abandons the step."""
        self.reached.wait(10)
        return self.host_index


class MockGateway:
    def __init__(self) -> None:
        self.lock = Lock()
        self.executions: dict[str, Execution] = {}
        self.executions_by_step: dict[str, list[Execution]] = defaultdict(list)
        self.holds: dict[tuple[Phase, str], deque[Hold]] = defaultdict(deque)
        self.delivery_faults: dict[str, list[DeliveryFault]] = defaultdict(list)

    def add_hold(self, step_token: str, phase: Phase = "gate") -> Hold:
        """Hold the next request of step_token in phase that no earlier hold takes."""
        hold = Hold()
        self.holds[phase, step_token].append(hold)
        return hold

    def record_host_loss(self, host_index: int) -> None:
        for execution in list(self.executions.values()):
            if execution.host_index == host_index:
                self.record_loss(execution)

    def record_loss(self, execution: Execution) -> None:
        execution.lost_at = min(execution.lost_at, time.monotonic())

    def apply_hold(self, host_index: int, phase: Phase, step_token: str) -> None:
        with self.lock:
            holds = self.holds[phase, step_token]
            hold = holds.popleft() if holds else None
        if hold:
            hold.block_request(host_index)

    def route_request(self, host_index: int, path: str, body: JsonObject) -> Response:
        if path == "/v1/effects":
            return self.receive_effect(host_index, body), None
        if path == "/v1/gate-entries":
            with self.lock:
                execution = self.executions[body["executionId"]] = Execution(host_index, time.monotonic())
                self.executions_by_step[body["stepToken"]].append(execution)
            self.apply_hold(host_index, "gate", body["stepToken"])
        return 204, None

    def receive_effect(self, host_index: int, effect: JsonObject) -> int:
        execution = self.executions[effect["executionId"]]
        with self.lock:
            faults = self.delivery_faults[effect["stepToken"]]
            fault = faults.pop(0) if faults else None
        if fault in ("refuse", "close"):
            self.record_loss(execution)
        if fault == "refuse":
            return 503
        execution.delivery_ids.add(effect["deliveryId"])
        if fault == "close":
            raise ConnectionAbortedError
        if fault == "delay":
            time.sleep(ACK_DELAY_SECONDS)
        self.apply_hold(host_index, "ack", effect["stepToken"])
        execution.acknowledged_at = min(execution.acknowledged_at, time.monotonic())
        return 204


class StoreProxy:
    def __init__(self, store_port: int) -> None:
        self.client = JsonClient(store_port, keep_alive=True)
        self.failure: Literal["drop-requests", "drop-replies"] | None = None
        self.nonempty_reply = Event()
        self.delays_after_nonempty_reply = False

    def route_request(self, path: str, body: JsonObject) -> Response:
        if self.failure == "drop-requests":
            raise ConnectionAbortedError
        if self.delays_after_nonempty_reply and self.nonempty_reply.is_set():
            self.delays_after_nonempty_reply = False
            time.sleep(REQUEST_DELAY_SECONDS)
        result = self.client.post_json(path, body)
        if result:
            self.nonempty_reply.set()
        if self.failure == "drop-replies":
            raise ConnectionAbortedError
        return 200, result
