"""An effectively-once host whose pool validates no connection. The arguments select its options; see README.md."""

import json
import os
import select
import subprocess
import sys
import time
from collections import deque
from collections.abc import Callable
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from threading import Event, Lock, Thread
from typing import Any
from uuid import uuid4

from effectcert import Dispatch, GatewayClient, Workflow, WorkflowStatus, get_claim_port, get_service_port, serve_host

OPTIONS = set(sys.argv[1:])
HOST_ID = uuid4().hex
STORE_PORT = get_service_port("store")
LEASE_SECONDS = 3.0
HEARTBEAT_SECONDS = 1.2
POLL_SECONDS = 0.1
POOL_SIZE = 1 if "late-renewal" in OPTIONS else 2


def send_request(connection: HTTPConnection, operation: str, **parameters: Any) -> Any:
    # Like a driver that has read the end of its socket, this fails without sending anything.
    if connection.sock and select.select([connection.sock], [], [], 0)[0]:
        raise ConnectionError(f"the connection for {operation} is closed")
    connection.request("POST", f"/{operation}", json.dumps({"host": HOST_ID, **parameters}).encode())
    return json.loads(connection.getresponse().read())


def open_connection(port: int = STORE_PORT) -> HTTPConnection:
    connection = HTTPConnection("127.0.0.1", port)
    for _ in range(2):
        send_request(connection, "ping")
    return connection


class Session:
    """One connection, which is replaced until a request succeeds."""

    def __init__(self, port: int) -> None:
        self._connection = HTTPConnection("127.0.0.1", port)
        self._lock = Lock()
        self.has_reconnected = False

    def call_store(self, operation: str, **parameters: Any) -> Any:
        with self._lock:
            while True:
                try:
                    return send_request(self._connection, operation, **parameters)
                except (OSError, HTTPException):
                    self._connection.close()
                    self.has_reconnected = True
                    time.sleep(POLL_SECONDS)


class Pool:
    """Hands out its connections in turn. A request on a closed one fails, and is not retried."""

    def __init__(self) -> None:
        self._connections = deque(open_connection() for _ in range(POOL_SIZE))
        self._lock = Lock()

    def call_store(self, operation: str, **parameters: Any) -> Any:
        with self._lock:
            if not self._connections:
                return session.call_store(operation, **parameters)
            connection = self._connections.popleft()
            try:
                result = send_request(connection, operation, **parameters)
            except (OSError, HTTPException):
                connection.close()
                if "host-lease" in OPTIONS:
                    self._connections.append(open_connection())
                raise
            self._connections.append(connection)
            return result

    def keep_alive(self) -> None:
        while True:
            time.sleep(3 * POLL_SECONDS)
            with self._lock:
                for connection in self._connections:
                    with suppress(OSError, HTTPException):
                        send_request(connection, "ping")

    def has_closed_connection(self) -> bool:
        with self._lock:
            return bool(select.select([connection.sock for connection in self._connections], [], [], 0)[0])


class Host:
    last_heartbeat_time = 0.0

    def start_workflow(self, workflow: Workflow) -> None:
        # This places the claim after the failed heartbeats, and just before the end of the host's lease.
        is_late = "host-lease" in OPTIONS and pool.has_closed_connection()
        if is_late:
            time.sleep(max(0.0, self.last_heartbeat_time + LEASE_SECONDS - 0.25 - time.monotonic()))
        # This keeps the pause that closed the connection out of the lease of the next workflow.
        if "idle-timeout" in OPTIONS and pool.has_closed_connection():
            time.sleep(LEASE_SECONDS + 0.5)
        if "announce" in OPTIONS and not session.has_reconnected:
            session.call_store("announce", id=workflow["workflowId"])
        session.call_store("insert", id=workflow["workflowId"], workflow=workflow)
        if not workflow["awaitsDispatch"]:
            start_thread(claim_and_run, workflow["workflowId"], 0.7 if is_late else 0.0)

    def get_status(self, workflow_id: str) -> WorkflowStatus | None:
        status: WorkflowStatus | None = session.call_store("status", id=workflow_id)
        return status

    def execute_dispatch(self, dispatch: Dispatch) -> None:
        workflow_id, owner = dispatch["workflow"]["workflowId"], uuid4().hex

        def claim_workflow() -> Any:
            with closing(HTTPConnection("127.0.0.1", get_claim_port("store"))) as connection:
                return send_request(connection, "claim", id=workflow_id, owner=owner)

        if row := gateway.probe_claim(dispatch["dispatchId"], f"{workflow_id}/0", claim_workflow):
            run_steps(row, 0.0)

    def send_heartbeats(self) -> None:
        while True:
            with suppress(OSError, HTTPException):
                pool.call_store("heartbeat")
                self.last_heartbeat_time = time.monotonic()
            time.sleep(HEARTBEAT_SECONDS)


def claim_and_run(workflow_id: str, body_seconds: float) -> None:
    if row := session.call_store("claim", id=workflow_id, owner=uuid4().hex):
        run_steps(row, body_seconds)


def run_steps(row: dict[str, Any], body_seconds: float) -> None:
    """After an exception the lease expires, and a successor resumes."""
    workflow = row["workflow"]
    claim = {"id": workflow["workflowId"], "owner": row["owner"]}
    has_ended = Event()
    start_thread(maintain_lease, claim, has_ended)
    try:
        for index in range(row["index"], len(workflow["steps"])):
            effect = gateway.run_step_body(workflow["steps"][index], f"{claim['id']}/{index}")
            time.sleep(body_seconds)
            gateway.deliver_effect(effect)
            if not (pool if "idle-timeout" in OPTIONS else session).call_store("complete", index=index, **claim):
                return
    finally:
        has_ended.set()


def maintain_lease(claim: dict[str, str], has_ended: Event) -> None:
    if "closed-poll" in OPTIONS and not has_ended.wait(1.4):
        stall = f"kill -STOP {os.getpid()}; sleep 0.8; kill -CONT {os.getpid()}" if "stall" in OPTIONS else "sleep 0.8"
        subprocess.run(["sh", "-c", stall], check=True)
        time.sleep(0.3)
        session.call_store("end-poll")
    interval_seconds = LEASE_SECONDS / 2 + 0.15 if "late-renewal" in OPTIONS else 0.5
    while not {"no-renewals", "host-lease"} & OPTIONS and not has_ended.wait(interval_seconds):
        with suppress(OSError, HTTPException):
            (pool if "late-renewal" in OPTIONS else session).call_store("renew", **claim)


def hold_long_poll() -> None:
    while True:
        with suppress(OSError, HTTPException), closing(open_connection()) as connection:
            send_request(connection, "long-poll")
        time.sleep(POLL_SECONDS)


def start_thread(target: Callable[..., None], *arguments: Any) -> None:
    Thread(target=target, args=arguments, daemon=True).start()


gateway = GatewayClient(1.0)
session = Session(STORE_PORT)
pool = Pool()
host = Host()
if "host-lease" in OPTIONS:
    start_thread(host.send_heartbeats)
if "idle-timeout" in OPTIONS:
    start_thread(pool.keep_alive)
if "closed-poll" in OPTIONS:
    start_thread(hold_long_poll)
start_thread(serve_host, host)
while True:
    for expired_id in session.call_store("expired"):
        start_thread(claim_and_run, expired_id, 0.0)
    time.sleep(POLL_SECONDS)
