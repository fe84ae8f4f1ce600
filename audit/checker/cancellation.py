"""A cancellation dequeues a run, or aborts it so that it cannot pass."""

from collections.abc import Iterator

from audit.checker.history import History, Run
from audit.client.submission import OWNER_TEAM


def check_cancelled_run_aborted(history: History, run: Run) -> Iterator[str]:
    if run.cancel_time is None:
        return
    if any(other.run_id == run.rerun_id and other.start_time > run.cancel_time for other in history.runs):
        yield f"the rerun {run.rerun_id} started after the cancellation"
    if run.outcome == "pass":
        yield "pass, although the lab acknowledged the run's cancellation"


def check_dequeued_runs_never_start(history: History) -> Iterator[str]:
    for name, run_ids in history.accepted_run_ids.items():
        if run_ids & history.dequeued_run_ids and name in history.started_submissions:
            yield f"submission {name} was reported as cancelled before its start, but its hosts ran"


def check_canceller_named(history: History) -> Iterator[str]:
    """No run of the audit reaches the duration at which the lab cancels it."""
    for run_id, cancellers in sorted(history.cancellers_by_run.items()):
        if cancellers != {OWNER_TEAM}:
            yield f"run {run_id} had cancelledBy {sorted(map(str, cancellers))}, but only team {OWNER_TEAM} cancels"
