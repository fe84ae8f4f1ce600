"""Each round provoked the conditions that its checks need."""

from collections.abc import Iterator

from audit.checker.durability import REFUSAL_STATUSES
from audit.checker.history import History, ProbeTopic, Round
from audit.checker.permanence import is_repeat_proven

PROBE_TOPICS = {
    Round.CELLS: {ProbeTopic.REPLAY},
    Round.RESTART: {
        ProbeTopic.ACCESS,
        ProbeTopic.INVALID_REQUEST,
        ProbeTopic.TEAM_LIMIT,
        ProbeTopic.PURGE,
        ProbeTopic.VERIFICATION,
    },
    Round.ROLLBACK: {ProbeTopic.ROLLBACK},
    Round.RESUMPTION: {ProbeTopic.RESUMPTION},
    Round.UPGRADE: {ProbeTopic.UPGRADE},
    Round.SLOW_DISK: {ProbeTopic.AVAILABILITY},
}


def check_history_not_vacuous(history: History) -> Iterator[str]:
    expected_topics = {topic for name in history.rounds for topic in PROBE_TOPICS.get(name, ())}
    if missing_topics := expected_topics - {probe.topic for probe in history.probes}:
        yield f"no probe had the topic {', '.join(sorted(missing_topics))}"
    missing_outcomes = {"pass", "fail", "blocked"} - {run.outcome for run in history.runs}
    if Round.VARIANTS in history.rounds and missing_outcomes:
        yield f"no run had the outcome {sorted(missing_outcomes)}"
    has_outage = any(history.may_be_aborted(run) and run.cancel_time is None for run in history.runs)
    if Round.OUTAGES in history.rounds and not has_outage:
        yield "no fault of a witness majority overlapped a run"
    if Round.CELLS in history.rounds:
        yield from _find_missing_cell_conditions(history)
    lost_tasks = [(run.outcome, task) for run in history.runs for task in run.tasks if task.is_lost]
    if history.rounds & {Round.CELLS, Round.AGENTS} and not any(
        outcome == "pass" and task.find_records("ExperimentStarted") for outcome, task in lost_tasks
    ):
        yield "no passing run lost a cell that had begun an experiment"
    if Round.AGENTS in history.rounds:
        main_outcomes = {outcome for outcome, task in lost_tasks if task.is_main and task.find_acked_effects()}
        for outcome in sorted({"pass", "fail"} - main_outcomes):
            yield f"no run with the outcome {outcome} lost a main task that had an acknowledged effect"
        if not history.late_agents:
            yield "no agent joined the lab"
    if Round.REPEATS in history.rounds:
        yield from _find_missing_repeat_conditions(history)
    # An earlier cancellation aborts the run or skips its work.
    if Round.CANCELLATIONS in history.rounds and not any(
        run.cancel_time and run.main_task.gives_coverage and not run.bundle.find_records("RemainingWorkSkipped")
        for run in history.runs
    ):
        yield "no cancellation was acknowledged after its run's work had ended"


def _find_missing_repeat_conditions(history: History) -> Iterator[str]:
    runs = [run for run in history.runs if is_repeat_proven(history, run)]
    conditions = {
        "lost a task": any(task.is_lost for run in runs for task in run.tasks),
        "was cancelled": any(run.cancel_time for run in runs),
        "exceeded a limit": any(run.bundle.find_records("LimitExceeded") for run in runs),
    }
    for description, is_met in conditions.items():
        if not is_met:
            yield f"no run with a proven repeat {description}"


def _find_missing_cell_conditions(history: History) -> Iterator[str]:
    refusals = {record.event["refusal"] for run in history.runs for record in run.bundle.find_records("AttemptRefused")}
    if missing_refusals := REFUSAL_STATUSES.keys() - refusals:
        yield f"no attempt was refused as {sorted(missing_refusals)}"
    if not any(run.provisional_violation for run in history.runs):
        yield "no status showed a provisional violation"
