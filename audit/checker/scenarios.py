"""A pass covers every scenario of the plan, and the verdict counts the scenarios that the evidence shows."""

from collections import Counter
from collections.abc import Iterator

from audit.checker.history import History, Run
from audit.engine.settings import Guarantee, JsonObject

# The audit's engine waits for its acks, so no crash or pause can be inapplicable to it.
TRAFFIC_FAULT_KINDS = ("partition", "lost-reply", "withheld-ack")
MINIMUM_INAPPLICABLE_RUNS = 2


def _find_scenarios(history: History, run: Run, result: str | None = None) -> list[JsonObject]:
    """Returns the planned scenarios that ended with `result`, or with any result if it is None."""
    events = (record.event for record in run.bundle.find_records("ScenarioEnded"))
    scenario_ids = {event["scenario"] for event in events if result in (None, event["result"])}
    return [scenario for scenario in history.get_planned_scenarios(run) if scenario["id"] in scenario_ids]


def _find_fault_ids(run: Run, type_name: str, reason: str | None = None) -> set[int]:
    events = (record.event for record in run.bundle.find_records(type_name))
    return {event["fault"] for event in events if reason in (None, event.get("reason"))}


def _find_waived_names(history: History, run: Run) -> set[str]:
    """Returns the names of the scenarios whose fault twice started and then ended without having held traffic."""
    unconfirmed_ids = _find_fault_ids(run, "FaultStarted") & _find_fault_ids(run, "FaultSkipped", "not-confirmed")
    unconfirmed_ids -= _find_fault_ids(run, "FaultLanded")
    run_counts = Counter(
        scenario["name"]
        for scenario in _find_scenarios(history, run, "inapplicable")
        if (fault := scenario.get("fault")) and fault["kind"] in TRAFFIC_FAULT_KINDS and fault["id"] in unconfirmed_ids
    )
    return {name for name, run_count in run_counts.items() if run_count >= MINIMUM_INAPPLICABLE_RUNS}


def check_pass_needs_every_scenario(history: History, run: Run) -> Iterator[str]:
    staged_names = {scenario["name"] for scenario in _find_scenarios(history, run, "staged")}
    missing_names = {scenario["name"] for scenario in history.get_planned_scenarios(run)} - staged_names
    missing_names -= _find_waived_names(history, run)
    if run.outcome == "pass" and missing_names:
        yield f"pass, although no record shows that {sorted(missing_names)} were staged, or twice inapplicable"


def check_staged_faults_landed(history: History, run: Run) -> Iterator[str]:
    landed_ids = _find_fault_ids(run, "FaultLanded")
    # An at-most-once engine has no successor that sends the step.
    keys = ["fault"] if run.workload.guarantee is Guarantee.AT_MOST_ONCE else ["fault", "successorFault"]
    for scenario in _find_scenarios(history, run, "staged"):
        for fault in filter(None, map(scenario.get, keys)):
            if fault["id"] not in landed_ids:
                yield f"scenario {scenario['id']} ({scenario['name']}) is staged, but fault {fault['id']} did not land"


def check_scenario_counts(history: History, run: Run) -> Iterator[str]:
    for key, result in (("attempted", None), ("staged", "staged"), ("inapplicable", "inapplicable")):
        expected = Counter(scenario["name"] for scenario in _find_scenarios(history, run, result))
        actual = Counter({row["name"]: row[key] for row in run.verdict["coverage"]["scenarios"]})
        for name in (actual - expected) + (expected - actual):
            yield f"the verdict counts {actual[name]} {key} {name} scenarios, but the evidence has {expected[name]}"
