"""The host process: the HTTP endpoints of the engine contract, and the periodic tasks."""

import json
import os
import signal
import threading
import time
from collections.abc import Callable
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from .commands import poll_commands
from .executor import Executor
from .settings import LOOPBACK, JsonObject, Settings, Variant, is_in_cell
from .store_client import StoreClient

TASK_INTERVAL_S = 0.25
# The default limit of a run is 4,096 threads and 256 for each host on the agent, which has four or eight.
EXCESS_THREAD_COUNT = 1300


def start_thread(target: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=target, args=arguments, daemon=True).start()


def repeat_task(task: Callable[[], None]) -> None:
    while True:
        task()
        time.sleep(TASK_INTERVAL_S)


class HostServer(ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, settings: Settings) -> None:
        self.store = StoreClient(int(os.environ["EFFECTCERT_SERVICE_STORE_PORT"]))
        self.executor = Executor(settings, self.store)
        self.repeats_completed_steps = settings.variant is Variant.CELL_DUPLICATE and is_in_cell()
        super().__init__((LOOPBACK, int(os.environ["EFFECTCERT_PORT"])), HostHandler)

    def take_over_workflows(self) -> None:
        for workflow_id in self.store.call_operation("find_claimable"):
            start_thread(self.executor.run_workflow, workflow_id)


class HostHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: HostServer

    def do_GET(self) -> None:
        if self.path == "/v1/health":
            self._send_json(HTTPStatus.OK, {})
            return
        status = self.server.store.call_operation("get_status", workflow_id=self.path.rpartition("/")[2])
        self._send_json(HTTPStatus.OK if status else HTTPStatus.NOT_FOUND, status or {})

    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if self.path == "/v1/workflows":
            self.server.store.call_operation("start_workflow", workflow=body)
            if self.server.repeats_completed_steps:
                start_thread(self.server.executor.repeat_completed_step, body)
            if not body["awaitsDispatch"]:
                start_thread(self.server.executor.run_workflow, body["workflowId"])
        else:
            start_thread(self.server.executor.run_dispatch, body["dispatchId"], body["workflow"]["workflowId"])
        self._send_json(HTTPStatus.ACCEPTED, {})

    def _send_json(self, status: HTTPStatus, body: JsonObject) -> None:
        content = json.dumps(body).encode()
        self.send_response_only(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)


def main() -> None:
    settings = Settings.from_environment()
    server = HostServer(settings)
    start_thread(repeat_task, server.executor.renew_leases)
    start_thread(repeat_task, server.take_over_workflows)
    duplicating_variants = (
        [Variant.LATE_CELL_DUPLICATE] if is_in_cell() else [Variant.DUPLICATE, Variant.LATE_DUPLICATE]
    )
    if settings.variant in duplicating_variants:
        start_thread(repeat_task, server.executor.send_due_duplicate)
    if settings.variant is Variant.SINGLE_REPEAT:
        start_thread(poll_commands, settings, server.executor)
    if settings.variant is Variant.EXCESS_THREADS:
        for _ in range(EXCESS_THREAD_COUNT):
            start_thread(signal.pause)
    # In a run on two agents, the last host's agent commits its seal second.
    is_last_host = int(os.environ["EFFECTCERT_HOST_ID"]) == int(os.environ["EFFECTCERT_HOST_COUNT"]) - 1
    if settings.variant.targets_seal and is_last_host:
        start_thread(server.executor.send_attempts_at_seal)
    server.serve_forever()


if __name__ == "__main__":
    main()
