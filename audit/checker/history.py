"""What the clients observed during an audit. Times are seconds since the Unix epoch."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from enum import StrEnum
from pathlib import Path

from audit.checker.bundle import Bundle
from audit.checker.stream_reader import Attempt
from audit.checker.task import GatewayCall, Task
from audit.client.submission import Submission, Workload
from audit.engine.settings import UNSTABLE_ID_SEPARATOR, Guarantee, JsonObject

# The bound on the offset between the clocks of any two machines that wrote records.
CLOCK_TOLERANCE_S = 0.2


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
    RESUMPTION = "resumption"
    CANCELLATIONS = "cancellations"
    AGENTS = "agents"
    COORDINATORS = "coordinators"
    SLOW_DISK = "slow-disk"
    REPEATS = "repeats"


class ProbeTopic(StrEnum):
    ACCESS = "access"
    AVAILABILITY = "availability"
    INVALID_REQUEST = "invalid-request"
    PURGE = "purge"
    REPLAY = "replay"
    RESUMPTION = "resumption"
    ROLLBACK = "rollback"
    TEAM_LIMIT = "team-limit"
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
    """A fetched run. The client first saw all its tasks ended at `sealed_time`, and finished at `published_time`."""

    run_id: str
    submission: Submission
    attempt_number: int
    rerun_id: str | None
    start_time: float
    sealed_time: float
    published_time: float
    output_directory: Path
    verdict: JsonObject
    bundle: Bundle
    # When the lab acknowledged a cancellation.
    cancel_time: float | None = None
    # When the audit commanded a host to exceed a limit.
    limit_time: float | None = None
    # What any status of the run showed as `provisionalViolation`.
    provisional_violation: object = None

    @property
    def workload(self) -> Workload:
        return self.submission.workload

    @property
    def outcome(self) -> str:
        return str(self.verdict["outcome"])

    @property
    def tasks(self) -> list[Task]:
        return self.bundle.tasks

    @property
    def main_task(self) -> Task:
        """Returns the last one, or an empty and unclosed task if the run ended before the first."""
        return next((task for task in reversed(self.tasks) if task.is_main), Task(-1, is_main=True, is_closed=False))

    def find_reasons(self, status: str) -> set[str]:
        return {row["reason"] for row in self.verdict["requirements"] if row["status"] == status}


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
    # Each `cancelledBy` of a status that had it or `cancelRequested`.
    cancellers_by_run: dict[str, set[str | None]] = field(default_factory=dict)
    # The names of the submissions whose hosts started.
    started_submissions: set[str] = field(default_factory=set)
    # The agents that were added while the coordinators ran.
    late_agents: set[str] = field(default_factory=set)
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
        return [
            fault for fault in self.faults if fault.start_time < run.published_time and run.start_time < fault.end_time
        ]

    def count_shards_without_majority(self, fault: Fault) -> int:
        return sum(len(set(shard) & set(fault.nodes)) >= 2 for shard in self.shards)

    def may_be_aborted(self, run: Run) -> bool:
        """Returns whether `run` was cancelled or lost a witness majority. No fault of an agent may abort a run."""
        return run.cancel_time is not None or any(map(self.count_shards_without_majority, self.find_faults(run)))


def find_repeated_steps(attempts: Iterable[Attempt], guarantee: Guarantee = Guarantee.EXACTLY_ONCE) -> set[str]:
    """Returns the steps with a repeat that `guarantee` forbids whatever its cause."""
    identities: dict[str, set[object]] = defaultdict(set)
    for attempt in attempts:
        effect = (attempt.delivery_id, attempt.execution_id)
        step = attempt.logical_id.partition(UNSTABLE_ID_SEPARATOR)[0]
        identities[step].add(attempt.logical_id if guarantee is Guarantee.EFFECTIVELY_ONCE else effect)
    return {step for step, values in identities.items() if len(values) > 1}
