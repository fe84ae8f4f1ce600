"""A pass covers every scenario of the plan, and the verdict counts the scenarios that the evidence shows."""

from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

from audit.checker.experiment_attempts import ExperimentAttempt, list_covering_attempts
from audit.checker.history import History, Run
from audit.checker.task import Task
from audit.engine.settings import Guarantee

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


def _list_attempts(history: History, run: Run, tasks: list[Task]) -> Iterator[ScenarioAttempt]:
    for attempt in list_covering_attempts(tasks):
        for scenario in history.get_planned_scenarios(run):
            if scenario["experiment"] == attempt.experiment:
                has_stall = bool(attempt.find_stalls_before(attempt.records[-1]))
                yield ScenarioAttempt(scenario["name"], _derive_result(attempt), has_stall)


def _derive_result(attempt: ExperimentAttempt) -> str | None:
    fault_count = sum(injection["action"] not in CLIENT_ACTIONS for injection in attempt.experiment["injections"])
    if not attempt.has_applied_every_action() or len(attempt.find_records("FaultDeclared")) != fault_count:
        return None
    missed_faults = attempt.find_missed_faults()
    skipped_ids = attempt.find_values("FaultSkipped", "fault", "not-confirmed")
    unconfirmed_ids = attempt.find_values("FaultStarted", "fault") & skipped_ids
    if not missed_faults:
        return None if unconfirmed_ids else "staged"
    if all(fault["kind"] in TRAFFIC_FAULT_KINDS and fault["id"] in unconfirmed_ids for fault in missed_faults):
        return "inapplicable"
    return None


def check_pass_needs_every_scenario(history: History, run: Run) -> Iterator[str]:
    counts = Counter((attempt.name, attempt.result) for attempt in _list_attempts(history, run, run.tasks))
    # The plan's `required` is not trusted. An at-most-once engine has no successor that sends the step.
    optional_names = ["successor-crash"] if run.workload.guarantee is Guarantee.AT_MOST_ONCE else []
    missing_names = [
        name
        for name in (scenario["name"] for scenario in history.get_planned_scenarios(run))
        if name not in optional_names
        and not counts[name, "staged"]
        and counts[name, "inapplicable"] < MINIMUM_INAPPLICABLE_ATTEMPTS
    ]
    if run.outcome == "pass" and missing_names:
        yield f"pass, although no record shows that {missing_names} were staged, or twice inapplicable"


def check_scenario_counts(history: History, run: Run) -> Iterator[str]:
    attempts = list(_list_attempts(history, run, run.tasks))
    # The judge reads a cell only up to the first record whose declaration was lost.
    certain_tasks = [] if run.bundle.defects else [task for task in run.tasks if not task.has_lab_stall]
    certain_attempts = list(_list_attempts(history, run, certain_tasks))
    for key in ("attempted", "staged", "inapplicable"):
        matches = [attempt for attempt in attempts if key in ("attempted", attempt.result)]
        maximums = Counter(attempt.name for attempt in matches)
        certain_matches = [attempt for attempt in certain_attempts if key in ("attempted", attempt.result)]
        minimums = Counter(attempt.name for attempt in certain_matches if key == "attempted" or not attempt.has_stall)
        actual = Counter({row["name"]: row[key] for row in run.verdict["coverage"]["scenarios"]})
        for name in (actual - maximums) + (minimums - actual):
            yield f"the verdict counts {actual[name]} {key} {name} scenarios, but the evidence has {maximums[name]}"
