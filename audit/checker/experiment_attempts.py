"""Splits the records of a cell into attempts at experiments."""

import json
from dataclasses import dataclass

from audit.checker.stream_reader import EvidenceRecord
from audit.checker.task import Task
from audit.engine.settings import JsonObject


@dataclass
class ExperimentAttempt:
    # The cell's records, from `ExperimentStarted` to `ExperimentEnded` if there is one.
    records: list[EvidenceRecord]
    # The stalls of the cell and of its agent, at any time.
    stalls: list[EvidenceRecord]

    @property
    def experiment(self) -> JsonObject:
        return dict(self.records[0].event["experiment"])

    @property
    def has_ended(self) -> bool:
        return self.records[-1].type_name == "ExperimentEnded"

    def find_records(self, type_name: str) -> list[EvidenceRecord]:
        return [record for record in self.records if record.type_name == type_name]

    def find_values(self, type_name: str, key: str, reason: str | None = None) -> set[int]:
        events = (record.event for record in self.find_records(type_name))
        return {event[key] for event in events if reason in (None, event.get("reason"))}

    def has_applied_every_action(self) -> bool:
        applied = self.find_values("PointReached", "injection") & self.find_values("ActionApplied", "injection")
        return self.has_ended and applied == set(range(len(self.experiment["injections"])))

    def has_landed(self) -> bool:
        if not self.has_applied_every_action() or self.find_missed_faults():
            return False
        stalls = (stall for record in self.find_records("ActionApplied") for stall in self.find_stalls_before(record))
        # An earlier fault of the experiment can itself stall a host.
        return all(stall.type_name == "HostStalled" for stall in stalls)

    def find_missed_faults(self) -> list[JsonObject]:
        faults = (record.event["fault"] for record in self.find_records("FaultDeclared"))
        return [fault for fault in faults if fault["id"] not in self.find_values("FaultLanded", "fault")]

    def find_stalls_before(self, end: EvidenceRecord) -> list[EvidenceRecord]:
        """A stall is recorded when it ends."""
        start_ns = self.records[0].time_ns
        return [stall for stall in self.stalls if start_ns < stall.time_ns < end.time_ns + stall.event["durationNs"]]


def format_key(value: JsonObject) -> str:
    return json.dumps(value, sort_keys=True)


def list_experiment_attempts(task: Task) -> list[ExperimentAttempt]:
    records = [record for _, record in sorted(task.records.items())]
    stalls = [record for record in records if record.type_name.endswith("Stalled")]
    attempts: list[ExperimentAttempt] = []
    for record in records:
        if record.type_name == "ExperimentStarted":
            attempts.append(ExperimentAttempt([record], stalls))
        elif attempts and not attempts[-1].has_ended and record.cell is not None:
            attempts[-1].records.append(record)
    return attempts


def list_covering_attempts(tasks: list[Task]) -> list[ExperimentAttempt]:
    """Omits the attempts of the tasks that had no quiet window."""
    return [attempt for task in tasks if task.gives_coverage for attempt in list_experiment_attempts(task)]
