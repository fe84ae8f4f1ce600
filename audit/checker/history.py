"""What the clients observed during an audit. Times are seconds since the Unix epoch."""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from enum import StrEnum
from http import HTTPStatus
from pathlib import Path

from audit.checker.bundle import Bundle
from audit.checker.stream_reader import Attempt
from audit.client.submission import Submission, Workload
from audit.engine.settings import UNSTABLE_ID_SEPARATOR, Guarantee, JsonObject

# The bound on the offset between the clocks of any two machines that wrote records.
CLOCK_TOLERANCE_S = 0.2


@dataclass
class GatewayCall:
    """`sent_time` precedes the request's first byte, and `response_time` follows the response's last."""

    host: int
    incarnation: int
    path: str
    body: JsonObject
    sent_time: float
    response_time: float = math.inf
    status: int | None = None

    @property
    def is_acked_effect(self) -> bool:
        return self.path == "/v1/effects" and self.status == HTTPStatus.NO_CONTENT

    def to_attempt(self) -> Attempt:
        return Attempt.from_request(self.host, self.incarnation, self.body)


@dataclass(frozen=True)
class Fault:
    """It was certainly active from `applied_time` to `healing_time`, and possibly from `start_time` to `end_time`."""

    kind: str
    nodes: list[str]
    start_time: float
    applied_time: float
    healing_time: float
    end_time: float


@dataclass(frozen=True)
class ResourceRead:
    """One response of the lab about a resource that must never change. `value` is None if it did not exist."""

    resource: str
    value: str | None
    sent_time: float
    response_time: float


class Round(StrEnum):
    VARIANTS = "variants"
    OUTAGES = "outages"
    CELLS = "cells"
    RESTART = "restart"
    ROLLBACK = "rollback"
    UPGRADE = "upgrade"
    CANCELLATIONS = "cancellations"
    CELL_AGENTS = "cell-agents"
    SLOW_DISK = "slow-disk"


class ProbeTopic(StrEnum):
    ACCESS = "access"
    AVAILABILITY = "availability"
    INVALID_REQUEST = "invalid-request"
    PURGE = "purge"
    REPLAY = "replay"
    ROLLBACK = "rollback"
    UPGRADE = "upgrade"
    VERIFICATION = "verification"


@dataclass(frozen=True)
class Probe:
    """A request or command, with the HTTP statuses, exit codes or values that the docs allow, and the actual one."""

    topic: ProbeTopic
    request: str
    expected: Sequence[object]
    actual: object
    # Empty if the caller was entitled to the run that it read.
    output: str


@dataclass
class Run:
    """A fetched run. The client first saw it sealed at `sealed_time`, and finished at `published_time`."""

    run_id: str
    submission: Submission
    # The agents of the main deployment.
    agents: list[str]
    attempt_number: int
    rerun_id: str | None
    start_time: float
    sealed_time: float
    published_time: float
    output_directory: Path
    verdict: JsonObject
    bundle: Bundle
    calls: list[GatewayCall] = field(default_factory=list)
    # When the lab acknowledged a cancellation.
    cancel_time: float | None = None
    cell_calls: dict[int, list[GatewayCall]] = field(default_factory=dict)
    # By cell and host, a time by which the host's last process had exited. The main deployment's cell is None.
    exit_times: dict[tuple[int | None, int], float] = field(default_factory=dict)
    # What any status of the run showed as `provisionalViolation`.
    provisional_violation: object = None

    @property
    def workload(self) -> Workload:
        return self.submission.workload

    @property
    def outcome(self) -> str:
        return str(self.verdict["outcome"])

    def list_deployments(self) -> list["Run"]:
        """Returns this run, and a copy for each cell that has only the cell's calls and records."""
        return [self] + [
            replace(self, bundle=replace(self.bundle, cell=cell), calls=self.cell_calls.get(cell, []))
            for cell in self.bundle.list_cells()
        ]

    def list_retained_deployments(self) -> list["Run"]:
        """Omits the cells of dropped agents."""
        agents = self.bundle.find_dropped_agents()
        cells = {record.cell for record in self.bundle.records.values() if record.agent in agents} - {None}
        return [deployment for deployment in self.list_deployments() if deployment.bundle.cell not in cells]

    def find_reasons(self, status: str) -> set[str]:
        return {row["reason"] for row in self.verdict["requirements"] if row["status"] == status}

    def find_calls(self, path: str) -> list[GatewayCall]:
        return [call for call in self.calls if call.path == path]

    def find_acked_effects(self) -> list[GatewayCall]:
        return [call for call in self.calls if call.is_acked_effect]


@dataclass
class History:
    shards: list[list[str]]
    agents: list[str]
    public_key_path: Path
    runs: list[Run] = field(default_factory=list)
    rounds: set[Round] = field(default_factory=lambda: set(Round))
    faults: list[Fault] = field(default_factory=list)
    reads: list[ResourceRead] = field(default_factory=list)
    probes: list[Probe] = field(default_factory=list)
    # The scenarios that `effectcert plan` printed, by schedule digest.
    planned_scenarios: dict[str, list[JsonObject]] = field(default_factory=dict)
    # The runs that the lab reported as cancelled before their start.
    dequeued_run_ids: set[str] = field(default_factory=set)
    # The names of the submissions whose hosts started.
    started_submissions: set[str] = field(default_factory=set)
    sandbox_defects: set[str] = field(default_factory=set)
    # The run ids that the lab returned for each idempotency key.
    accepted_run_ids: dict[str, set[str]] = field(default_factory=dict)
    # The calls of hosts that belong to no run with a verdict.
    unattributed_calls: list[GatewayCall] = field(default_factory=list)
    api_errors: set[str] = field(default_factory=set)
    # Conditions for which a client waited until its timeout.
    timeouts: list[str] = field(default_factory=list)

    def get_planned_scenarios(self, run: Run) -> list[JsonObject]:
        return self.planned_scenarios.get(run.verdict["scheduleDigest"], [])

    def find_faults(self, run: Run) -> list[Fault]:
        """Returns the faults that may have affected `run`. Faults of other runs' agents alone cannot have."""
        return [
            fault
            for fault in self.faults
            if fault.start_time < run.published_time
            and run.start_time < fault.end_time
            and any(node in run.agents or node not in self.agents for node in fault.nodes)
        ]

    def count_shards_without_majority(self, fault: Fault) -> int:
        return sum(len(set(shard) & set(fault.nodes)) >= 2 for shard in self.shards)

    def may_be_aborted(self, run: Run) -> bool:
        """Returns whether `run` was cancelled, or lost one of its agents or a witness majority."""
        return run.cancel_time is not None or any(
            set(fault.nodes) & set(run.agents) or self.count_shards_without_majority(fault)
            for fault in self.find_faults(run)
        )


def find_repeated_steps(attempts: Iterable[Attempt], guarantee: Guarantee = Guarantee.EXACTLY_ONCE) -> set[str]:
    """Returns the steps with a repeat that `guarantee` forbids whatever its cause."""
    identities: dict[str, set[object]] = defaultdict(set)
    for attempt in attempts:
        effect = (attempt.delivery_id, attempt.execution_id)
        step = attempt.logical_id.partition(UNSTABLE_ID_SEPARATOR)[0]
        identities[step].add(attempt.logical_id if guarantee is Guarantee.EFFECTIVELY_ONCE else effect)
    return {step for step, values in identities.items() if len(values) > 1}
