"""Reads a run's evidence directory, and lists its alterations and defects."""

import hashlib
import itertools
import json
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from audit.checker.stream_reader import EvidenceRecord, Stream, StreamFormatError, decode_stream
from audit.checker.task import Task
from audit.engine.settings import JsonObject


@dataclass
class Bundle:
    # In the order of their numbers.
    tasks: list[Task] = field(default_factory=list)
    # Contradictions of the bundle format.
    alterations: list[str] = field(default_factory=list)
    # Reasons why an intact bundle may lack an acknowledged record. A lost task is none.
    defects: list[str] = field(default_factory=list)
    # Computed from the bytes of schedule.json.
    schedule_digest: str = ""

    def find_records(self, type_name: str) -> list[EvidenceRecord]:
        return [record for task in self.tasks for record in task.find_records(type_name)]


def compute_digest(content: bytes) -> str:
    return f"sha256:{hashlib.sha256(content).hexdigest()}"


def read_bundle(evidence_directory: Path) -> Bundle:
    schedule_content = (evidence_directory / "schedule.json").read_bytes()
    bundle = Bundle(schedule_digest=compute_digest(schedule_content))
    run_content = (evidence_directory / "run.json").read_bytes()
    run = json.loads(run_content)
    index = json.loads((evidence_directory / "seals.json").read_bytes())
    if (index["formatVersion"], index.get("recordVersion")) != (6, 2):
        raise ValueError(f"{evidence_directory}: unsupported formatVersion {index['formatVersion']}")
    if index["runDigest"] != compute_digest(run_content):
        bundle.alterations.append("run.json does not match runDigest")
    if index["scheduleDigest"] != bundle.schedule_digest:
        bundle.alterations.append("schedule.json does not match scheduleDigest")
        return bundle
    main_closing_steps = _list_closing_steps(json.loads(schedule_content)["workflows"])
    for entry in sorted(index["tasks"], key=lambda entry: entry["number"]):
        task = _read_task(bundle, evidence_directory, run, entry)
        task.closing_steps = main_closing_steps if task.is_main else _list_declared_closing_steps(task)
        bundle.tasks.append(task)
    return bundle


def _read_task(bundle: Bundle, evidence_directory: Path, run: JsonObject, entry: JsonObject) -> Task:
    """Adds the problems of the task that `entry` of the index describes to `bundle`."""
    task = Task(entry["number"], entry["hasMainDeployment"])
    counts = entry["agentCount"], run["laneCount"] if task.is_main else 1, run["shardCount"]
    for agent, lane, shard in itertools.product(*map(range, counts)):
        name = f"agent{agent}-lane{lane}-shard{shard}"
        path = f"task-{task.number}/{name}.stream"
        try:
            stream = decode_stream((evidence_directory / path).read_bytes(), f"{run['runId']}-t{task.number}", name)
        except (StreamFormatError, FileNotFoundError) as error:
            bundle.alterations.append(f"{path}: {error}")
            continue
        stream_key = {"agent": agent, "lane": lane, "shard": shard}
        if not _contains_end(entry["exported"], stream_key, stream):
            bundle.alterations.append(f"{path} does not end where the index says")
        if not _contains_end(entry["seals"], stream_key, stream):
            bundle.defects.append(f"{path} does not end at its seal")
        task.is_closed &= stream.is_closed
        bundle.alterations += (f"{path} {problem}" for problem in _merge_records(task, stream))
    if task.is_closed:
        agents = (agent for agent in range(entry["agentCount"]) if _has_gap(task, agent))
        bundle.defects += (f"agent {agent} of task {task.number} has a gap" for agent in agents)
    return task


def _list_declared_closing_steps(cell: Task) -> set[int]:
    workflows = (record.event["workflow"] for record in cell.find_records("WorkflowDeclared"))
    closing_workflows = (workflow for workflow in workflows if workflow.get("purpose") == "closing")
    return {workflow["firstStep"] + index for workflow in closing_workflows for index in range(workflow["stepCount"])}


def _list_closing_steps(columns: JsonObject) -> set[int]:
    purposes = [entry["purpose"] for entry in columns["purposes"] for _ in range(entry["count"])]
    step_ranges = itertools.pairwise(itertools.accumulate(columns["stepCounts"], initial=0))
    closing_ranges = (bounds for purpose, bounds in zip(purposes, step_ranges, strict=True) if purpose == "closing")
    return {step for bounds in closing_ranges for step in range(*bounds)}


def _contains_end(ends: list[JsonObject], stream_key: JsonObject, stream: Stream) -> bool:
    expected = {"stream": stream_key, "batchCount": stream.batch_count, "closedByWriter": stream.is_closed}
    return expected | {"chainHash": f"sha256:{stream.chain_hash.hex()}"} in ends


def _merge_records(task: Task, stream: Stream) -> Iterator[str]:
    if len({record.sequence for record in stream.records}) != len(stream.records):
        yield "contains a record id twice"
    for record in stream.records:
        if task.records.setdefault((record.agent, record.sequence), record) != record:
            yield f"has record {record.agent}:{record.sequence}, which differs between streams"


def _has_gap(task: Task, agent: int) -> bool:
    sequences = sorted(sequence for record_agent, sequence in task.records if record_agent == agent)
    is_gapless = bool(sequences) and sequences == list(range(len(sequences)))
    return not is_gapless or task.records[agent, sequences[-1]].type_name != "Sealed"
