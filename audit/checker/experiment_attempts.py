"""Splits the records of a run's cells into attempts at experiments."""

import json
from dataclasses import dataclass

from audit.checker.bundle import Bundle
from audit.checker.stream_reader import EvidenceRecord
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

    def find_missed_faults(self) -> list[JsonObject]:
        faults = (record.event["fault"] for record in self.find_records("FaultDeclared"))
        return [fault for fault in faults if fault["id"] not in self.find_values("FaultLanded", "fault")]

    def find_stalls_before(self, end: EvidenceRecord) -> list[EvidenceRecord]:
        """A stall is recorded when it ends."""
        start_ns = self.records[0].time_ns
        return [stall for stall in self.stalls if start_ns < stall.time_ns < end.time_ns + stall.event["durationNs"]]


def format_key(value: JsonObject) -> str:
    return json.dumps(value, sort_keys=True)


def list_experiment_attempts(bundle: Bundle) -> list[ExperimentAttempt]:
    """Omits the attempts of dropped agents, which cover nothing because their cells had no quiet window."""
    dropped_agents = bundle.find_dropped_agents()
    records = [record for _, record in sorted(bundle.records.items()) if record.agent not in dropped_agents]
    stalls = [record for record in records if record.type_name.endswith("Stalled")]
    attempts: list[ExperimentAttempt] = []
    last_attempts: dict[int | None, ExperimentAttempt] = {}
    for record in records:
        if record.type_name == "ExperimentStarted":
            own_stalls = [
                stall for stall in stalls if stall.agent == record.agent and stall.cell in (None, record.cell)
            ]
            last_attempts[record.cell] = ExperimentAttempt([record], own_stalls)
            attempts.append(last_attempts[record.cell])
        elif (attempt := last_attempts.get(record.cell)) and not attempt.has_ended:
            attempt.records.append(record)
    return attempts
