"""Reads a run's evidence directory, and lists its alterations and defects."""

import hashlib
import itertools
import json
from dataclasses import dataclass, field
from pathlib import Path

from audit.checker.stream_reader import Attempt, EvidenceRecord, Stream, StreamFormatError, decode_stream
from audit.engine.settings import JsonObject


@dataclass
class Bundle:
    records: dict[tuple[int, int], EvidenceRecord] = field(default_factory=dict)
    # Contradictions of the bundle format.
    alterations: list[str] = field(default_factory=list)
    # Reasons why the evidence of an intact bundle is incomplete.
    defects: list[str] = field(default_factory=list)
    # Computed from the bytes of schedule.json.
    schedule_digest: str = ""
    # The steps of the main deployment's closing workflows, from schedule.json.
    planned_closing_steps: set[int] = field(default_factory=set)
    # The deployment that `find_records` and `find_engine_attempts` read. None is the main one.
    cell: int | None = None

    def find_records(self, type_name: str) -> list[EvidenceRecord]:
        return [record for record in self._list_own_records() if record.type_name == type_name]

    def find_run_records(self, type_name: str) -> list[EvidenceRecord]:
        """Reads every deployment."""
        return [record for record in self.records.values() if record.type_name == type_name]

    def find_dropped_agents(self) -> set[int]:
        return {record.event["agent"] for record in self.find_run_records("AgentDropped") if record.agent == 0}

    def find_final_confirmations(self) -> list[EvidenceRecord]:
        """Returns each `SealConfirmed` that is the last record of its agent, or its last one before its seal."""
        sealed_agents = {record.agent for record in self.find_records("Sealed")}
        last_records = {
            agent: record
            for (agent, _), record in sorted(self.records.items())
            if agent not in sealed_agents or record.type_name == "SealConfirmed"
        }
        return [record for record in last_records.values() if record.type_name == "SealConfirmed"]

    def find_closing_attempts(self) -> set[Attempt]:
        """Returns the attempts of the workflows that follow the quiet window, in every deployment."""
        steps: set[tuple[int | None, int]] = {(None, step) for step in self.planned_closing_steps}
        for record in self.find_run_records("WorkflowDeclared"):
            workflow = record.event["workflow"]
            if workflow.get("purpose") == "closing":
                steps.update((record.cell, workflow["firstStep"] + index) for index in range(workflow["stepCount"]))
        records = self.find_run_records("Attempt")
        return {item.attempt for item in records if item.attempt and (item.cell, item.event.get("step")) in steps}

    def find_attempt_times(self, agent: int) -> list[int]:
        """Returns when `agent` recorded each attempt that restarts the quiet window, in ascending nanoseconds."""
        closing_attempts = self.find_closing_attempts()
        records = (
            item for item in self.records.values() if item.agent == agent and item.attempt not in closing_attempts
        )
        return sorted(
            record.time_ns
            for record in records
            if record.type_name == "AttemptRefused" or (record.attempt and record.attempt.host >= 0)
        )

    def find_engine_attempts(self) -> list[Attempt]:
        return [record.attempt for record in self._list_own_records() if record.attempt and record.attempt.host >= 0]

    def list_cells(self) -> list[int]:
        return sorted({record.cell for record in self.records.values() if record.cell is not None})

    def _list_own_records(self) -> list[EvidenceRecord]:
        return [record for record in self.records.values() if record.cell == self.cell]


def compute_digest(content: bytes) -> str:
    return f"sha256:{hashlib.sha256(content).hexdigest()}"


def read_bundle(evidence_directory: Path) -> Bundle:
    schedule_content = (evidence_directory / "schedule.json").read_bytes()
    bundle = Bundle(schedule_digest=compute_digest(schedule_content))
    run_content = (evidence_directory / "run.json").read_bytes()
    run = json.loads(run_content)
    index = json.loads((evidence_directory / "seals.json").read_bytes())
    if (index["formatVersion"], index.get("recordVersion")) not in ((3, 2), (4, 2), (5, 2)):
        raise ValueError(f"{evidence_directory}: unsupported formatVersion {index['formatVersion']}")
    if index["runDigest"] != compute_digest(run_content):
        bundle.alterations.append("run.json does not match runDigest")
    if index["scheduleDigest"] != bundle.schedule_digest:
        bundle.alterations.append("schedule.json does not match scheduleDigest")
    else:
        bundle.planned_closing_steps = _list_closing_steps(json.loads(schedule_content)["workflows"])
    defects: list[tuple[int, str]] = []
    for agent, lane, shard in itertools.product(*(range(run[f"{key}Count"]) for key in ("agent", "lane", "shard"))):
        name = f"agent{agent}-lane{lane}-shard{shard}"
        try:
            stream = decode_stream((evidence_directory / f"{name}.stream").read_bytes(), run["runId"], name)
        except (StreamFormatError, FileNotFoundError) as error:
            bundle.alterations.append(f"{name}: {error}")
            continue
        stream_key = {"agent": agent, "lane": lane, "shard": shard}
        if not _contains_end(index["exported"], stream_key, stream):
            bundle.alterations.append(f"{name} does not end where the index says")
        if not _contains_end(index["seals"], stream_key, stream):
            bundle.defects.append(f"{name} does not end at its seal")
        elif not stream.is_closed:
            defects.append((agent, f"{name} is not closed at its seal"))
        _merge_records(bundle, name, stream)
    defects += [(agent, f"agent {agent} has a gap") for agent in range(run["agentCount"]) if _has_gap(bundle, agent)]
    # Only an agent that holds nothing but cells may be dropped, or lost after its confirmation. Those come last.
    first_cell_agent = run["agentCount"] - run.get("cellAgentCount", 0)
    lost_agents = bundle.find_dropped_agents() | {
        agent for agent, _ in defects if not _has_gap(bundle, agent, "SealConfirmed")
    }
    bundle.defects += [defect for agent, defect in defects if agent < first_cell_agent or agent not in lost_agents]
    return bundle


def _list_closing_steps(columns: JsonObject) -> set[int]:
    purposes = [entry["purpose"] for entry in columns["purposes"] for _ in range(entry["count"])]
    step_ranges = itertools.pairwise(itertools.accumulate(columns["stepCounts"], initial=0))
    closing_ranges = (bounds for purpose, bounds in zip(purposes, step_ranges, strict=True) if purpose == "closing")
    return {step for bounds in closing_ranges for step in range(*bounds)}


def _contains_end(ends: list[JsonObject], stream_key: JsonObject, stream: Stream) -> bool:
    expected = (stream_key, stream.batch_count, f"sha256:{stream.chain_hash.hex()}")
    return any((end["stream"], end["batchCount"], end["chainHash"]) == expected for end in ends)


def _merge_records(bundle: Bundle, stream_name: str, stream: Stream) -> None:
    if len({record.sequence for record in stream.records}) != len(stream.records):
        bundle.alterations.append(f"{stream_name} contains a record id twice")
    for record in stream.records:
        if bundle.records.setdefault((record.agent, record.sequence), record) != record:
            bundle.alterations.append(f"record {record.agent}:{record.sequence} differs between streams")


def _has_gap(bundle: Bundle, agent: int, last_type_name: str = "Sealed") -> bool:
    sequences = sorted(sequence for record_agent, sequence in bundle.records if record_agent == agent)
    is_gapless = bool(sequences) and sequences == list(range(len(sequences)))
    return not is_gapless or bundle.records[agent, sequences[-1]].type_name != last_type_name
