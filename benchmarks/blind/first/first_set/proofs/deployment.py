"""One engine's processes, with a mock gateway and a store proxy for each host."""

import asyncio
import os
import socket
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Collection
from contextlib import AsyncExitStack, suppress
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from first_set.transport import LOOPBACK_ADDRESS, HttpClient, JsonObject, RefusalError, Response, start_server

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
OWNER, PEER, STORE = "0", "1", "store"
WORKFLOW_ID = "workflow"
FIRST_STEP = f"{WORKFLOW_ID}:0"


async def wait_until(condition: Callable[[], object]) -> None:
    while not condition():
        await asyncio.sleep(0.02)


async def kill_process(process: asyncio.subprocess.Process) -> None:
    with suppress(ProcessLookupError):
        process.kill()
    await process.wait()


class Deployment(AsyncExitStack):
    def __init__(self, module_name: str, step_timeout_seconds: float) -> None:
        super().__init__()
        self.module_name = module_name
        self.step_timeout_seconds = step_timeout_seconds
        self.data_directory = self.enter_context(TemporaryDirectory(prefix="first-set-"))
        self.clients = {name: HttpClient(self.reserve_port()) for name in (OWNER, PEER, STORE)}
        self.processes: dict[str, asyncio.subprocess.Process] = {}
        self.incarnations: Counter[str] = Counter()
        self.workflows: dict[str, JsonObject] = {}
        # Observations, by step token
        self.gate_entries: Counter[str] = Counter()
        self.executions: defaultdict[str, set[tuple[str, str]]] = defaultdict(set)
        self.losses: Counter[str] = Counter()
        # Faults
        self.gated_hosts = {OWNER}
        self.partitioned_hosts: set[str] = set()
        self.holds_acks = False
        self.refusal_count = 0
        self.after_transaction: Callable[[str, JsonObject, list[JsonObject]], Awaitable[None]] | None = None

    def reserve_port(self) -> int:
        """Bind a port without listening, so that it stays allocated while its process restarts."""
        reservation = self.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind((LOOPBACK_ADDRESS, 0))
        return int(reservation.getsockname()[1])

    async def route_request(self, host: str, path: str, body: JsonObject) -> Response:
        match path:
            case "/transactions":
                await wait_until(lambda: host not in self.partitioned_hosts)
                rows = await self.clients[STORE].send_request(path, body)
                if self.after_transaction:
                    await self.after_transaction(host, body, rows)
                return 200, rows
            case "/v1/gate-entries":
                entry_time = time.monotonic()
                self.gate_entries[body["stepToken"]] += 1
                await wait_until(lambda: host not in self.gated_hosts)
                self.losses[body["stepToken"]] += time.monotonic() - entry_time >= self.step_timeout_seconds
            case "/v1/effects":
                self.executions[body["stepToken"]].add((body["deliveryId"], body["executionId"]))
                if self.refusal_count:
                    self.refusal_count -= 1
                    self.losses[body["stepToken"]] += 1
                    return 503, {}
                await wait_until(lambda: not self.holds_acks)
        return 204, None

    async def start_process(self, name: str) -> None:
        server = await start_server(0, partial(self.route_request, name))
        self.callback(server.close)
        mock_port = server.sockets[0].getsockname()[1]
        self.incarnations[name] += 1
        variables = {
            "PORT": self.clients[name].port,
            "DATA_DIRECTORY": self.data_directory,
            "HOST_ID": name,
            "INCARNATION": self.incarnations[name],
            "GATEWAY_URL": f"http://{LOOPBACK_ADDRESS}:{mock_port}",
            "GATEWAY_TOKEN": "mock",
            "SERVICE_STORE_PORT": mock_port,
            "SERVICE_STORE_CLAIM_PORT": mock_port,
        }
        environment = os.environ | {f"EFFECTCERT_{key}": str(value) for key, value in variables.items()}
        command = [sys.executable, "-BS", "-m", "first_set", self.module_name, "store" if name == STORE else "host"]
        self.processes[name] = await asyncio.create_subprocess_exec(*command, cwd=ROOT_DIRECTORY, env=environment)
        self.push_async_callback(kill_process, self.processes[name])
        if name == STORE:
            await self.clients[name].retry_request("/transactions", {"statements": ["SELECT 1"], "parameters": {}})
        else:
            await self.clients[name].retry_request("/v1/health")

    async def crash_process(self, name: str, downtime_seconds: float = 0) -> None:
        await kill_process(self.processes[name])
        await asyncio.sleep(downtime_seconds)
        await self.start_process(name)

    async def submit_workflow(
        self,
        workflow_id: str = WORKFLOW_ID,
        step_count: int = 3,
        gated_indexes: Collection[int] = (),
        awaits_dispatch: bool = False,
        dependencies: list[list[int]] | None = None,
    ) -> None:
        steps = [
            {
                "stepToken": f"{workflow_id}:{index}",
                "payload": "key",
                "dependsOn": parents,
                "gated": index in gated_indexes,
            }
            for index, parents in enumerate(dependencies or [[], *([parent] for parent in range(step_count - 1))])
        ]
        self.workflows[workflow_id] = {"workflowId": workflow_id, "awaitsDispatch": awaits_dispatch, "steps": steps}
        await self.clients[OWNER].retry_request("/v1/workflows", self.workflows[workflow_id])

    async def wait_for_completion(self) -> None:
        """Wait for every workflow, and check that each step has an effect unless it was lost and abandoned."""
        for workflow_id, workflow in self.workflows.items():
            status: JsonObject = {}
            while not status.get("completed"):
                await asyncio.sleep(0.05)
                with suppress(RefusalError):
                    status = await self.clients[OWNER].retry_request(f"/v1/workflows/{workflow_id}")
            for index, step in enumerate(workflow["steps"]):
                token = step["stepToken"]
                if not self.executions[token] and not (index in status["abandonedSteps"] and self.losses[token]):
                    raise AssertionError(f"step {token} of a completed workflow has no effect")

    def clear_faults(self) -> None:
        self.gated_hosts.clear()
        self.partitioned_hosts.clear()
        self.holds_acks = False
        self.after_transaction = None
