"""A durable store of leased tasks. The method handle_NAME serves the operation NAME as one transaction.

Every operation is idempotent, because a host repeats a request whose reply was lost.
"""

import json
import os
import sqlite3
import time
from abc import ABC, abstractmethod
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from threading import Lock
from typing import Literal

from second_set.transport import JsonObject, Response, create_server

LEASE_SECONDS = 2.0
MAX_CLOCK_INCREMENT_SECONDS = 0.6
POLL_BATCH_SIZE = 32
SCHEMA = """
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    CREATE TABLE IF NOT EXISTS tasks (id TEXT PRIMARY KEY, document TEXT NOT NULL);
"""

State = Literal["pending", "running", "completed", "abandoned"]


@dataclass
class Task:
    """The unit of ownership: one step or a whole workflow, depending on the architecture."""

    task_id: str
    workflow_id: str
    steps: list[JsonObject]
    awaits_dispatch: bool
    dependencies: list[str] = field(default_factory=list)
    state: State = "pending"
    owner: str | None = None  # The fencing token of the latest claim.
    worker: str | None = None  # The host process that made the latest claim.
    attempt: int = 0
    claimed_at: float = 0.0
    lease_expiry: float = 0.0
    checkpoint: int = 0  # The number of steps whose ack is recorded.
    effect: JsonObject | None = None  # The outbox entry.


def get_steps(workflow: JsonObject) -> list[JsonObject]:
    """Return the steps of workflow, each with its index and logicalId."""
    return [
        {**step, "index": index, "logicalId": f"{workflow['workflowId']}/{index}"}
        for index, step in enumerate(workflow["steps"])
    ]


class LeaseStore(ABC):
    def __init__(self) -> None:
        file = Path(os.environ["EFFECTCERT_DATA_DIRECTORY"], "store.sqlite")
        self.database = sqlite3.connect(file, check_same_thread=False)
        self.database.executescript(SCHEMA)
        self.lock = Lock()
        self.now = 0.0
        self.last_request_time = time.monotonic()
        self.tasks: dict[str, Task] = {}
        self.open_tasks: dict[str, Task] = {}
        self.workflows: dict[str, dict[str, Task]] = {}
        for (document,) in self.database.execute("SELECT document FROM tasks"):
            task = Task(**json.loads(document))
            # Renewals are not durable, so every owner gets a full lease after a restart.
            self.extend_lease(task)
            self.index_task(task)

    @abstractmethod
    def create_tasks(self, workflow: JsonObject) -> list[Task]:
        """Return the tasks of workflow. A task_id is the logicalId of the task's first step."""

    def serve_requests(self) -> None:
        create_server(int(os.environ["EFFECTCERT_PORT"]), self.route_request).serve_forever(poll_interval=60)

    def route_request(self, path: str, request: JsonObject) -> Response:
        with self.lock, self.database:
            self.advance_clock(request)
            return 200, getattr(self, f"handle_{path.lstrip('/')}")(request)

    def advance_clock(self, request: JsonObject) -> None:
        """Advance now by a bounded increment, so that a stall of the store expires no lease."""
        previous_time, self.last_request_time = self.last_request_time, time.monotonic()
        self.now += min(max(self.last_request_time - previous_time, 0.0), MAX_CLOCK_INCREMENT_SECONDS)

    def index_task(self, task: Task) -> None:
        self.tasks[task.task_id] = task
        self.workflows.setdefault(task.workflow_id, {})[task.task_id] = task
        if task.state in ("pending", "running"):
            self.open_tasks[task.task_id] = task
        else:
            self.open_tasks.pop(task.task_id, None)

    def write_task(self, task: Task) -> None:
        self.database.execute("REPLACE INTO tasks VALUES (?, ?)", (task.task_id, json.dumps(vars(task))))

    def set_state(self, task: Task, state: State) -> None:
        task.state = state
        self.index_task(task)
        self.write_task(task)

    def extend_lease(self, task: Task) -> None:
        task.lease_expiry = self.now + LEASE_SECONDS

    def is_expired(self, task: Task) -> bool:
        return task.state == "running" and task.lease_expiry < self.now

    def is_dependency_met(self, task_id: str) -> bool:
        return task_id not in self.open_tasks

    def is_ready(self, task: Task) -> bool:
        return task.state == "pending" and all(map(self.is_dependency_met, task.dependencies))

    def is_claimable(self, task: Task) -> bool:
        return self.is_ready(task) or self.is_expired(task)

    def is_owner(self, task: Task, request: JsonObject) -> bool:
        return task.state == "running" and task.owner == request["owner"]

    def get_owned_task(self, request: JsonObject) -> Task | None:
        task = self.tasks[request["task_id"]]
        return task if self.is_owner(task, request) else None

    def get_expired_tasks(self) -> list[Task]:
        return list(filter(self.is_expired, self.open_tasks.values()))

    def select_claimable_ids(self, tasks: Iterable[Task]) -> list[str]:
        return [task.task_id for task in tasks if not task.awaits_dispatch and self.is_claimable(task)]

    def assign_owner(self, task: Task, request: JsonObject) -> None:
        task.owner, task.worker = request["owner"], request["worker"]
        task.attempt += 1
        task.claimed_at = self.now
        task.awaits_dispatch = False

    def handle_insert_workflow(self, request: JsonObject) -> list[str]:
        """Return the ids of the new tasks that can be claimed."""
        if request["workflow"]["workflowId"] in self.workflows:
            return []
        tasks = self.create_tasks(request["workflow"])
        for task in tasks:
            self.set_state(task, "pending")
        return self.select_claimable_ids(tasks)

    def handle_get_status(self, request: JsonObject) -> JsonObject | None:
        tasks = self.workflows.get(request["workflow_id"])
        if tasks is None:
            return None
        return {
            "completed": not any(task_id in self.open_tasks for task_id in tasks),
            "abandonedSteps": [task.steps[0]["index"] for task in tasks.values() if task.state == "abandoned"],
        }

    def handle_find_tasks(self, request: JsonObject) -> list[str]:
        return self.select_claimable_ids(self.open_tasks.values())[:POLL_BATCH_SIZE]

    def handle_claim_task(self, request: JsonObject) -> JsonObject | None:
        task = self.tasks.get(request["task_id"])
        if task is None:
            return None
        if not self.is_owner(task, request):
            if not self.is_claimable(task):
                return None
            self.assign_owner(task, request)
            self.set_state(task, "running")
        self.extend_lease(task)
        return dict(vars(task))

    def handle_renew_lease(self, request: JsonObject) -> bool:
        if task := self.get_owned_task(request):
            self.extend_lease(task)
        return task is not None

    def handle_renew_leases(self, request: JsonObject) -> None:
        for fence in request["fences"]:
            self.handle_renew_lease({**request, **fence})

    def handle_save_checkpoint(self, request: JsonObject) -> bool:
        if task := self.get_owned_task(request):
            task.checkpoint = max(task.checkpoint, request["checkpoint"])
            self.write_task(task)
        return self.handle_renew_lease(request)

    def handle_complete_task(self, request: JsonObject) -> list[str]:
        """Return the ids of the workflow's tasks that can be claimed afterwards."""
        task = self.get_owned_task(request)
        if task is None:
            return []
        self.set_state(task, "completed")
        return self.select_claimable_ids(self.workflows[task.workflow_id].values())

    def handle_release_task(self, request: JsonObject) -> None:
        if task := self.get_owned_task(request):
            self.set_state(task, "pending")
