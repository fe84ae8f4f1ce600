"""Each round provoked the conditions that its checks need."""

from collections.abc import Iterator

from audit.checker.durability import REFUSAL_STATUSES
from audit.checker.history import History, ProbeTopic, Round

PROBE_TOPICS = {
    Round.CELLS: {ProbeTopic.REPLAY},
    Round.RESTART: {ProbeTopic.ACCESS, ProbeTopic.INVALID_REQUEST, ProbeTopic.PURGE, ProbeTopic.VERIFICATION},
    Round.ROLLBACK: {ProbeTopic.ROLLBACK},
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
        yield "no fault of an agent or of a witness majority overlapped a run"
    if Round.CELLS in history.rounds:
        yield from _find_missing_cell_conditions(history)
    if history.rounds & {Round.CELLS, Round.CELL_AGENTS} and not any(
        run.bundle.find_dropped_agents() & {record.agent for record in run.bundle.find_run_records("ExperimentStarted")}
        for run in history.runs
        if run.outcome == "pass"
    ):
        yield "no passing run dropped an agent that had begun an experiment"
    # An earlier cancellation aborts the run or skips its work.
    if Round.CANCELLATIONS in history.rounds and not any(
        run.cancel_time
        and run.bundle.find_records("Sealed")
        and not (run.bundle.find_records("HarnessFailed") or run.bundle.find_records("RemainingWorkSkipped"))
        for run in history.runs
    ):
        yield "no cancellation was acknowledged after its run's work had ended"


def _find_missing_cell_conditions(history: History) -> Iterator[str]:
    refusals = {
        record.event["refusal"] for run in history.runs for record in run.bundle.find_run_records("AttemptRefused")
    }
    if missing_refusals := REFUSAL_STATUSES.keys() - refusals:
        yield f"no attempt was refused as {sorted(missing_refusals)}"
    if not any(run.provisional_violation for run in history.runs):
        yield "no status showed a provisional violation"
