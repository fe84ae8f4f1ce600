#!/usr/bin/env python3
"""Prints where the cells of one local run spent their time, from its output directory. See benchmarks/README.md."""

import argparse
import json
import re
import subprocess
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import Any

LAUNCHER = Path(__file__).resolve().parents[2] / "effectcert"
TYPE_PATTERN = re.compile(r'"type":"(\w+)"')
TASK_START_PATTERN = re.compile(r"Started task (\d+) ")
ATTEMPT_STARTS = ("ExperimentStarted", "BatchStarted")
PROCESS_STARTS = ("HostStarting", "ServiceStarting")
WORK_ENDS = ("WorkflowCompleted", "WorkflowTraced")
EVENT_TYPES = {
    *WORK_ENDS,
    *ATTEMPT_STARTS,
    *PROCESS_STARTS,
    "ExperimentEnded",
    "ActionApplied",
    "ActionReleased",
    "WorkflowDeclared",
    "PhaseStarted",
    "Sealed",
}
SAMPLE_COUNT = 20
ROW_COUNT = 12


@dataclass(frozen=True)
class Record:
    """An event of a cell, at `seconds` after the start of the agent."""

    seconds: float
    type: str
    event: dict[str, Any]


@dataclass
class Attempt:
    """One experiment, or one round of a batch."""

    experiments: list[dict[str, Any]]
    records: list[Record]
    is_repeat: bool = False


@dataclass
class Totals:
    attempts: list[Attempt] = field(default_factory=list)
    seconds_by_activity: dict[str, float] = field(default_factory=lambda: defaultdict(float))


def read_task_starts(output_directory: Path) -> dict[int, float]:
    """Each task has a clock of its own, so only the agent's log relates them."""
    lines = (output_directory / "logs" / "agent-0.log").read_text().splitlines()
    origin = datetime.fromisoformat(lines[0].split()[0])
    return {
        int(match.group(1)): (datetime.fromisoformat(line.split()[0]) - origin).total_seconds()
        for line in lines
        if (match := TASK_START_PATTERN.search(line))
    }


def read_cells(output_directory: Path) -> list[list[Record]]:
    task_starts = read_task_starts(output_directory)
    records = {task: [Record(seconds, "TaskStarted", {})] for task, seconds in task_starts.items()}
    cell_tasks = set()
    with subprocess.Popen([LAUNCHER, "export", output_directory], stdout=subprocess.PIPE, text=True) as export:
        for line in export.stdout or ():
            if (match := TYPE_PATTERN.search(line)) and match.group(1) in EVENT_TYPES:
                entry = json.loads(line)
                task = entry["task"]
                records[task].append(Record(task_starts[task] + entry["timeNs"] / 1e9, entry["type"], entry["event"]))
                if "cell" in entry:
                    cell_tasks.add(task)
    if export.returncode != 0:
        raise SystemExit(f"effectcert export {output_directory} failed with exit code {export.returncode}")
    return [sorted(records[task], key=lambda record: record.seconds) for task in cell_tasks]


def add_attempt(totals: Totals, records: list[Record]) -> None:
    event = records[0].event
    totals.attempts.append(Attempt(event.get("experiments") or [event["experiment"]], records))
    start, end = records[0].seconds, records[-1].seconds
    applied = next((record.seconds for record in records if record.type == "ActionApplied"), end)
    released = max((record.seconds for record in records if record.type == "ActionReleased"), default=end)
    totals.seconds_by_activity["attempt: until the first fault"] += applied - start
    totals.seconds_by_activity["attempt: under faults"] += released - applied
    totals.seconds_by_activity["attempt: recovery and observation"] += end - released


def add_gap(totals: Totals, records: list[Record]) -> None:
    """`records` span from an attempt or the start of the cell to the next attempt or the quiet phase."""
    types = {record.type for record in records}
    idle_seconds = sum(
        later.seconds - earlier.seconds for earlier, later in pairwise(records) if earlier.type in WORK_ENDS
    )
    if "WorkflowTraced" in types:
        activity = "traces"
    elif "TaskStarted" in types:
        activity = "start of the cell"
    else:
        activity = "between attempts: " + ("restarts and " if "HostStarting" in types else "") + "fault-free workflows"
    totals.seconds_by_activity[activity] += records[-1].seconds - records[0].seconds - idle_seconds
    totals.seconds_by_activity["between attempts: no job"] += idle_seconds


def sum_cells(cells: list[list[Record]]) -> Totals:
    totals = Totals()
    for records in cells:
        start_index = 0
        for index, record in enumerate(records):
            if record.type in (*ATTEMPT_STARTS, "PhaseStarted"):
                add_gap(totals, records[start_index : index + 1])
            elif record.type == "ExperimentEnded":
                add_attempt(totals, records[start_index : index + 1])
            elif record.type == "Sealed":
                totals.seconds_by_activity["quiet window"] += record.seconds - records[start_index].seconds
            else:
                continue
            start_index = index
    totals.attempts.sort(key=lambda attempt: attempt.records[0].seconds)
    attempted: set[str] = set()
    for attempt in totals.attempts:
        keys = {json.dumps(experiment) for experiment in attempt.experiments}
        attempt.is_repeat = keys <= attempted
        attempted |= keys
    return totals


def describe_setup(attempt: Attempt) -> str:
    experiment = attempt.experiments[0]
    fault_count = min(len(experiment["injections"]), 2)
    setup = experiment["workflow"].get("waitKind") or experiment["precondition"]
    return f"{setup}, {('one fault', 'several faults')[fault_count - 1]}"


def describe_sharing(attempt: Attempt) -> str:
    return ("round" if len(attempt.experiments) > 1 else "alone") + (", repeated" if attempt.is_repeat else "")


def print_groups(attempts: list[Attempt], labels: list[str]) -> None:
    seconds: dict[str, float] = defaultdict(float)
    start_counts: Counter[str] = Counter()
    for attempt, label in zip(attempts, labels, strict=True):
        seconds[label] += attempt.records[-1].seconds - attempt.records[0].seconds
        start_counts[label] += sum(record.type in PROCESS_STARTS for record in attempt.records)
    print("\nseconds  attempts  process starts")
    for label in sorted(seconds, key=seconds.__getitem__, reverse=True)[:ROW_COUNT]:
        print(f"{seconds[label]:7.0f}  {labels.count(label):8}  {start_counts[label]:14}  {label}")


def print_timeline(cells: list[list[Record]], attempts: list[Attempt]) -> None:
    ends = sorted(attempt.records[-1].seconds for attempt in attempts for _ in attempt.experiments)
    print(f"\nAttempts ended: half at {ends[len(ends) // 2]:.0f} s, 90% at {ends[len(ends) * 9 // 10]:.0f} s,", end=" ")
    print(f"the last at {ends[-1]:.0f} s\n\nseconds  cells  in an attempt")
    for index in range(1, SAMPLE_COUNT):
        seconds = ends[-1] * index / SAMPLE_COUNT
        cell_count = sum(records[0].seconds <= seconds < records[-1].seconds for records in cells)
        attempt_count = sum(each.records[0].seconds <= seconds < each.records[-1].seconds for each in attempts)
        print(f"{seconds:7.0f}  {cell_count:5}  {attempt_count:13}")
    print("\nThe last attempts:")
    for attempt in sorted(attempts, key=lambda each: each.records[-1].seconds)[-ROW_COUNT:]:
        actions = ", ".join(injection["action"] for injection in attempt.experiments[0]["injections"])
        period = f"{attempt.records[0].seconds:.0f} to {attempt.records[-1].seconds:.0f} s"
        print(f"{period}  {describe_sharing(attempt)}; {describe_setup(attempt)}: {actions}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="of `effectcert run` with one agent")
    cells = read_cells(parser.parse_args().output_directory)
    totals = sum_cells(cells)
    if not totals.attempts:
        raise SystemExit("the run has no attempt of an experiment")
    start_count = sum(record.type in PROCESS_STARTS for records in cells for record in records)
    print(f"{len(cells)} cells, {start_count} process starts\n\nseconds")
    for activity, seconds in sorted(totals.seconds_by_activity.items()):
        print(f"{seconds:7.0f}  {activity}")
    print_groups(totals.attempts, [describe_sharing(attempt) for attempt in totals.attempts])
    print_groups(totals.attempts, [describe_setup(attempt) for attempt in totals.attempts])
    print_timeline(cells, totals.attempts)


if __name__ == "__main__":
    main()
