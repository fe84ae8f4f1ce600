"""A pass covers every scenario of the plan, and the verdict counts the scenarios that the evidence shows."""

from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

from audit.checker.history import History, Run
from audit.checker.stream_reader import EvidenceRecord

# The audit's engine waits for its acks, so no crash or pause can be inapplicable to it.
TRAFFIC_FAULT_KINDS = ("partition", "lost-reply", "withheld-ack")
MINIMUM_INAPPLICABLE_ATTEMPTS = 2
CLIENT_ACTIONS = ("hold-step", "submit-again", "dispatch-to-rivals")


class ScenarioAttempt(NamedTuple):
    name: str
    # `staged`, `inapplicable`, or None.
    result: str | None
    # The judge may discard an attempt for a stall.
    has_stall: bool


def _list_attempts(history: History, run: Run) -> Iterator[ScenarioAttempt]:
    records = [record for _, record in sorted(run.bundle.records.items())]
    stalls = [record for record in records if record.type_name.endswith("Stalled")]
    for window in _split_experiments(records):
        start, end = window[0], window[-1]
        has_stall = any(
            stall.agent == start.agent
            and stall.cell in (None, start.cell)
            and start.time_ns < stall.time_ns < end.time_ns + stall.event["durationNs"]
            for stall in stalls
        )
        for scenario in history.get_planned_scenarios(run):
            if scenario["experiment"] == start.event["experiment"]:
                yield ScenarioAttempt(scenario["name"], _derive_result(window), has_stall)


def _split_experiments(records: list[EvidenceRecord]) -> Iterator[list[EvidenceRecord]]:
    windows_by_cell: dict[int | None, list[EvidenceRecord]] = {}
    for record in records:
        if record.type_name == "ExperimentStarted" or record.cell in windows_by_cell:
            windows_by_cell.setdefault(record.cell, []).append(record)
            if record.type_name == "ExperimentEnded":
                yield windows_by_cell.pop(record.cell)
    yield from windows_by_cell.values()


def _derive_result(window: list[EvidenceRecord]) -> str | None:
    def find_values(type_name: str, key: str, reason: str | None = None) -> set[int]:
        events = (record.event for record in window if record.type_name == type_name)
        return {event[key] for event in events if reason in (None, event.get("reason"))}

    injections = window[0].event["experiment"]["injections"]
    faults = [record.event["fault"] for record in window if record.type_name == "FaultDeclared"]
    if (
        window[-1].type_name != "ExperimentEnded"
        or find_values("ActionApplied", "injection") != set(range(len(injections)))
        or len(faults) != sum(injection["action"] not in CLIENT_ACTIONS for injection in injections)
    ):
        return None
    missed_faults = [fault for fault in faults if fault["id"] not in find_values("FaultLanded", "fault")]
    unconfirmed_ids = find_values("FaultStarted", "fault") & find_values("FaultSkipped", "fault", "not-confirmed")
    if not missed_faults:
        return None if unconfirmed_ids else "staged"
    if all(fault["kind"] in TRAFFIC_FAULT_KINDS and fault["id"] in unconfirmed_ids for fault in missed_faults):
        return "inapplicable"
    return None


def check_pass_needs_every_scenario(history: History, run: Run) -> Iterator[str]:
    counts = Counter((attempt.name, attempt.result) for attempt in _list_attempts(history, run))
    missing_names = [
        name
        for name in (scenario["name"] for scenario in history.get_planned_scenarios(run) if scenario["required"])
        if not counts[name, "staged"] and counts[name, "inapplicable"] < MINIMUM_INAPPLICABLE_ATTEMPTS
    ]
    if run.outcome == "pass" and missing_names:
        yield f"pass, although no record shows that {missing_names} were staged, or twice inapplicable"


def check_scenario_counts(history: History, run: Run) -> Iterator[str]:
    attempts = list(_list_attempts(history, run))
    for key in ("attempted", "staged", "inapplicable"):
        matches = [attempt for attempt in attempts if key in ("attempted", attempt.result)]
        maximums = Counter(attempt.name for attempt in matches)
        # The judge reads a cell only up to the first record whose declaration was lost.
        certain_matches = [] if run.bundle.defects else matches
        minimums = Counter(attempt.name for attempt in certain_matches if key == "attempted" or not attempt.has_stall)
        actual = Counter({row["name"]: row[key] for row in run.verdict["coverage"]["scenarios"]})
        for name in (actual - maximums) + (minimums - actual):
            yield f"the verdict counts {actual[name]} {key} {name} scenarios, but the evidence has {maximums[name]}"
