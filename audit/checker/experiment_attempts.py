"""Splits the records of a cell into attempts at experiments."""

import hashlib
import json
from dataclasses import dataclass

from audit.checker.stream_reader import EvidenceRecord
from audit.checker.task import Task
from audit.engine.settings import JsonObject


@dataclass
class ExperimentAttempt:
    # The cell's records, from `ExperimentStarted` or `BatchStarted` to `ExperimentEnded` if there is one.
    records: list[EvidenceRecord]
    # The stalls of the cell and of its agent, at any time.
    stalls: list[EvidenceRecord]
    # None for an experiment that ran alone, and for a whole batch.
    batch_index: int | None = None

    @property
    def experiment(self) -> JsonObject:
        start = self.records[0].event
        return dict(start["experiment"] if self.batch_index is None else start["experiments"][self.batch_index])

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
        # An action can turn out to have held nothing after it was applied. In a batch, that is a miss.
        if self.batch_index is not None and self.find_records("ActionInapplicable"):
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


def _digest_event(record: EvidenceRecord) -> str:
    encoding = json.dumps(record.event, separators=(",", ":")).encode()
    return f"{record.type_name}:{hashlib.sha256(encoding).hexdigest()[-16:]}"


def _select_attempt(batch: ExperimentAttempt, index: int) -> ExperimentAttempt:
    """Omits the injections of the siblings, and the faults that are not attributed to the experiment at `index`."""
    records = [record for record in batch.records if record.event.get("batchIndex", index) == index]
    digests = {record.event["eventDigest"] for record in records if record.type_name == "ActionRecorded"}
    own = [record for record in records if record.type_name != "FaultDeclared" or _digest_event(record) in digests]
    return ExperimentAttempt(own, batch.stalls, index)


def list_experiment_attempts(task: Task) -> list[ExperimentAttempt]:
    attempts: list[ExperimentAttempt] = []
    for period in list_work_periods(task):
        if period.records[0].type_name == "BatchStarted":
            attempts += (_select_attempt(period, index) for index in range(len(period.records[0].event["experiments"])))
        else:
            attempts.append(period)
    return attempts


def list_work_periods(task: Task) -> list[ExperimentAttempt]:
    """Returns one element for each experiment that ran alone, and one for each batch."""
    records = [record for _, record in sorted(task.records.items())]
    stalls = [record for record in records if record.type_name.endswith("Stalled")]
    attempts: list[ExperimentAttempt] = []
    for record in records:
        if record.type_name in ("ExperimentStarted", "BatchStarted"):
            attempts.append(ExperimentAttempt([record], stalls))
        elif attempts and not attempts[-1].has_ended and record.cell is not None:
            attempts[-1].records.append(record)
    return attempts


def list_covering_attempts(tasks: list[Task]) -> list[ExperimentAttempt]:
    """Omits the attempts of the tasks that had no quiet window."""
    return [attempt for task in tasks if task.gives_coverage for attempt in list_experiment_attempts(task)]
