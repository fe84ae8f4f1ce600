"""An accepted submission is queued once and gets a verdict, and the lab recovers from every fault."""

from collections.abc import Iterator

from audit.checker.history import History, Run

DEFAULT_RERUN_LIMIT = 2


def check_submissions_run_once(history: History) -> Iterator[str]:
    finished_run_ids = {run.run_id for run in history.runs}
    for key, run_ids in history.accepted_run_ids.items():
        if len(run_ids) > 1:
            yield f"idempotency key {key} queued the runs {sorted(run_ids)}"
        for run_id in sorted(run_ids - finished_run_ids - history.dequeued_run_ids):
            yield f"run {run_id} of submission {key} was accepted, but its verdict could not be fetched"


def check_runner_blocked_is_rerun(history: History, run: Run) -> Iterator[str]:
    if run.cancel_time is not None:
        return
    is_rerun_expected = run.outcome == "runner_blocked" and run.attempt_number <= DEFAULT_RERUN_LIMIT
    if is_rerun_expected != any(other.run_id == run.rerun_id for other in history.runs):
        yield f"attempt {run.attempt_number} is {run.outcome}, but was {'not ' if is_rerun_expected else ''}rerun"


def check_acks_belong_to_runs(history: History) -> Iterator[str]:
    if count := sum(call.is_acked_effect for call in history.unattributed_calls):
        yield f"{count} acknowledged attempts are from hosts that appear in no run's evidence"


def check_no_api_errors(history: History) -> Iterator[str]:
    for error in sorted(history.api_errors):
        yield f"a valid request received an error other than 503: {error}"


def check_no_timeouts(history: History) -> Iterator[str]:
    for condition in history.timeouts:
        yield f"timed out waiting until {condition}"
