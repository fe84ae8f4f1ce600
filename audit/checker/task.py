"""One deployment of a run: its records in the bundle, and what its hosts observed."""

import math
from dataclasses import dataclass, field
from http import HTTPStatus

from audit.checker.stream_reader import Attempt, EvidenceRecord
from audit.engine.settings import JsonObject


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


@dataclass
class Task:
    number: int
    is_main: bool
    # By the agent's index in the task, and sequence.
    records: dict[tuple[int, int], EvidenceRecord] = field(default_factory=dict)
    # Whether the writers closed all streams.
    is_closed: bool = True
    # The steps of the workflows that follow the quiet window.
    closing_steps: set[int] = field(default_factory=set)
    calls: list[GatewayCall] = field(default_factory=list)
    # The names of the agents. Empty if the evidence has no request of a host.
    agents: set[str] = field(default_factory=set)
    # By host, a time by which its last process had exited.
    exit_times: dict[int, float] = field(default_factory=dict)

    @property
    def is_lost(self) -> bool:
        return not self.is_closed or bool(self.find_records("HarnessFailed"))

    @property
    def gives_coverage(self) -> bool:
        """A task is sealed without a quiet window if its processes failed or were killed, or its run was aborted."""
        early_ends = self.find_records("CellStopped", "LimitExceeded", "DrainDeadlinePassed", "TaskAborted")
        return not (self.is_lost or early_ends)

    @property
    def has_lab_stall(self) -> bool:
        """The judge may then call a sealed task disturbed, and have its work repeated."""
        return bool(self.find_records("AgentStalled", "DiskStalled", "WitnessStalled"))

    def find_records(self, *type_names: str) -> list[EvidenceRecord]:
        records = (record for record in self.records.values() if record.type_name in type_names)
        return sorted(records, key=lambda record: (record.agent, record.sequence))

    def find_engine_attempts(self) -> list[Attempt]:
        return [record.attempt for record in self.records.values() if record.attempt and record.attempt.host >= 0]

    def find_closing_attempts(self) -> set[Attempt]:
        return {record.attempt for record in self.records.values() if record.attempt and self.is_closing(record)}

    def is_closing(self, record: EvidenceRecord) -> bool:
        return record.event.get("step") in self.closing_steps

    def find_calls(self, path: str) -> list[GatewayCall]:
        return [call for call in self.calls if call.path == path]

    def find_acked_effects(self) -> list[GatewayCall]:
        return [call for call in self.calls if call.is_acked_effect]
