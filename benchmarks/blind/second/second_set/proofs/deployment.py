"""Runs one engine as a store and two hosts on loopback."""

import json
import os
import re
import signal
import socket
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from functools import partial
from http.client import HTTPConnection
from math import inf
from pathlib import Path
from subprocess import Popen
from tempfile import TemporaryDirectory

from second_set.host import generate_id
from second_set.proofs.mocks import MockGateway, StoreProxy
from second_set.proofs.oracle import find_violation, get_settlement_time
from second_set.transport import LOOPBACK_ADDRESS, JsonClient, JsonObject, Router, create_server, start_thread

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
HOST_INDEXES = (0, 1)
STORE_INDEX = 2


def wait_until(condition: Callable[[], object], timeout_seconds: float = 30) -> None:
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        with suppress(OSError):
            if condition():
                return
        time.sleep(0.1)
    raise TimeoutError(f"condition {condition} was false for {timeout_seconds} s")


class Deployment:
    """Every process, socket and directory is registered with resources, which ends them."""

    def __init__(self, engine_name: str, resources: ExitStack) -> None:
        manifest = (ROOT_DIRECTORY / f"{engine_name}.yaml").read_text()
        self.guarantee: str = re.findall(r"guarantee: (\S+)", manifest)[0]
        self.module: str = re.findall(r"second_set, (\S+), host", manifest)[0]
        self.has_parallel_branches = "parallel-branches" in manifest
        self.resources = resources
        self.directory = Path(resources.enter_context(TemporaryDirectory(prefix="second-set-")))
        self.gateway = MockGateway()
        self.ports = [self.reserve_port() for _ in (*HOST_INDEXES, STORE_INDEX)]
        self.proxies = [StoreProxy(self.ports[STORE_INDEX]) for _ in HOST_INDEXES]
        self.processes: dict[int, Popen[bytes]] = {}
        self.incarnations = [0] * len(self.ports)
        self.workflows: dict[str, JsonObject] = {}
        self.completion_times: dict[str, float] = {}
        for index in (STORE_INDEX, *HOST_INDEXES):
            (self.directory / str(index)).mkdir()
            self.set_clock_offset(index, 0)
            self.start_process(index)

    def reserve_port(self) -> int:
        reservation = self.resources.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind((LOOPBACK_ADDRESS, 0))
        return int(reservation.getsockname()[1])

    def start_server(self, router: Router) -> int:
        server = self.resources.enter_context(create_server(0, router))
        start_thread(server.serve_forever, 0.2)
        self.resources.callback(server.shutdown)
        return server.server_address[1]

    def start_process(self, index: int) -> None:
        self.incarnations[index] += 1
        variables = {"PORT": self.ports[index], "DATA_DIRECTORY": self.directory / str(index)}
        role = "store" if index == STORE_INDEX else "host"
        if role == "host":
            proxy_port = self.start_server(self.proxies[index].route_request)
            gateway_port = self.start_server(partial(self.gateway.route_request, index))
            variables |= {
                "HOST_ID": index,
                "INCARNATION": self.incarnations[index],
                "SERVICE_STORE_PORT": proxy_port,
                "SERVICE_STORE_CLAIM_PORT": proxy_port,
                "GATEWAY_URL": f"http://{LOOPBACK_ADDRESS}:{gateway_port}",
                "GATEWAY_TOKEN": "unused",
            }
        environment = {**os.environ, **{f"EFFECTCERT_{name}": str(value) for name, value in variables.items()}}
        command = [sys.executable, "-m", "second_set.proofs.launcher", self.module, role]
        self.processes[index] = self.resources.enter_context(Popen(command, cwd=ROOT_DIRECTORY, env=environment))
        self.resources.callback(self.processes[index].kill)
        wait_until(partial(self.is_listening, index))

    def is_listening(self, index: int) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex((LOOPBACK_ADDRESS, self.ports[index])) == 0

    def post_request(self, index: int, path: str, body: JsonObject) -> None:
        JsonClient(self.ports[index]).post_json(path, body, 20)

    def kill_process(self, index: int) -> None:
        self.processes[index].kill()
        self.processes[index].wait()
        for host_index in HOST_INDEXES if index == STORE_INDEX else (index,):
            self.gateway.record_host_loss(host_index)

    def restart_process(self, index: int) -> None:
        self.kill_process(index)
        self.start_process(index)

    def pause_host(self, index: int) -> None:
        """Record a loss, so the caller must keep the host paused for a whole lease."""
        self.processes[index].send_signal(signal.SIGSTOP)
        self.gateway.record_host_loss(index)

    def resume_host(self, index: int) -> None:
        self.processes[index].send_signal(signal.SIGCONT)

    def set_clock_offset(self, index: int, offset_seconds: float) -> None:
        temporary_file = self.directory / "clock-offset"
        temporary_file.write_text(str(offset_seconds))
        temporary_file.replace(self.directory / str(index) / temporary_file.name)

    def create_workflow(self, dependencies: list[list[int]], workflow_id: str = "workflow") -> None:
        """Start a workflow and dispatch it to host 0. Its steps are gated, with the tokens workflow_id:index."""
        steps = [
            {"stepToken": f"{workflow_id}:{index}", "payload": "payload", "dependsOn": indexes, "gated": True}
            for index, indexes in enumerate(dependencies)
        ]
        self.workflows[workflow_id] = {"workflowId": workflow_id, "awaitsDispatch": True, "steps": steps}
        self.start_workflow(0, workflow_id)
        self.dispatch_workflow(0, workflow_id)

    def start_workflow(self, host_index: int, workflow_id: str = "workflow") -> None:
        self.post_request(host_index, "/v1/workflows", self.workflows[workflow_id])

    def dispatch_workflow(self, host_index: int, workflow_id: str = "workflow") -> None:
        dispatch = {"dispatchId": generate_id(), "workflow": self.workflows[workflow_id]}
        self.post_request(host_index, "/v1/dispatches", dispatch)

    def is_completed(self, host_index: int, workflow_id: str) -> bool:
        with closing(HTTPConnection(LOOPBACK_ADDRESS, self.ports[host_index], timeout=5)) as connection:
            connection.request("GET", f"/v1/workflows/{workflow_id}")
            return bool(json.load(connection.getresponse()).get("completed"))

    def wait_for_completion(self, host_index: int) -> None:
        for workflow_id in self.workflows:
            wait_until(partial(self.is_completed, host_index, workflow_id))
            self.completion_times.setdefault(workflow_id, time.monotonic())

    def find_violations(self) -> list[str]:
        violations = []
        executions_by_step = self.gateway.executions_by_step
        for workflow_id, workflow in self.workflows.items():
            for index, step in enumerate(workflow["steps"]):
                executions = executions_by_step[step["stepToken"]]
                if self.guarantee != "at-most-once" and not any(execution.delivery_ids for execution in executions):
                    raise AssertionError(f"stepToken {step['stepToken']} has no effect")
                start_times = [
                    execution.started_at
                    for dependent in workflow["steps"]
                    if index in dependent["dependsOn"]
                    for execution in executions_by_step[dependent["stepToken"]]
                ]
                completed_at = self.completion_times[workflow_id]
                settled_at = get_settlement_time(executions, completed_at, min(start_times, default=inf))
                if violation := find_violation(self.guarantee, executions, settled_at):
                    violations.append(f"{step['stepToken']}: {violation}")
        return violations
