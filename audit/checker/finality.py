"""P3: a verdict follows a quiet window, and never changes."""

from collections import defaultdict
from collections.abc import Iterator
from http import HTTPStatus

from audit.checker.history import CLOCK_TOLERANCE_S, History, ResourceRead, Run


def _needs_quiet_window(history: History, run: Run) -> bool:
    return run.outcome == "pass" or not (history.may_be_aborted(run) or run.bundle.find_records("LimitExceeded"))


def _list_sent_times(run: Run) -> list[float]:
    """Returns when each attempt that restarts the quiet window was sent, the latest first."""
    calls = (call for deployment in run.list_retained_deployments() for call in deployment.find_calls("/v1/effects"))
    closing_attempts = run.bundle.find_closing_attempts()
    stored_calls = (call for call in calls if call.status not in (None, HTTPStatus.GONE))
    return sorted((call.sent_time for call in stored_calls if call.to_attempt() not in closing_attempts), reverse=True)


def _get_required_silence_s(run: Run) -> float:
    """The audit's engine declares half the quiet window as the `redeliveryHorizon` that follows a closing workflow."""
    return run.workload.quiet_window_s * (1.5 if run.bundle.find_closing_attempts() else 1)


def check_quiet_window(history: History, run: Run) -> Iterator[str]:
    sent_times = _list_sent_times(run)
    if not sent_times or not _needs_quiet_window(history, run):
        return
    calls = (call for deployment in run.list_retained_deployments() for call in deployment.calls)
    refusal_times = [call.response_time for call in calls if call.status == HTTPStatus.GONE]
    silence_s = min([run.sealed_time, *refusal_times]) - sent_times[0]
    if silence_s < _get_required_silence_s(run) - CLOCK_TOLERANCE_S:
        yield f"sealed at most {silence_s:.1f} s after an attempt; the quiet window is {run.workload.quiet_window_s} s"


def check_recorded_quiet_window(history: History, run: Run) -> Iterator[str]:
    if not _needs_quiet_window(history, run):
        return
    for seal in run.bundle.find_records("Sealed") + run.bundle.find_final_confirmations():
        if times_ns := run.bundle.find_attempt_times(seal.agent):
            silence_s = (seal.time_ns - times_ns[-1]) / 1e9
            if silence_s < _get_required_silence_s(run):
                yield f"agent {seal.agent} recorded its seal {silence_s:.3f} s after an attempt"


def check_hosts_outlive_quiet_window(_history: History, run: Run) -> Iterator[str]:
    """A deployment that was stopped early is silent, but could not have sent a late duplicate."""
    if run.outcome != "pass" or not (sent_times := _list_sent_times(run)):
        return
    cells = {deployment.bundle.cell for deployment in run.list_retained_deployments()}
    for (cell, host), exit_time in run.exit_times.items():
        remaining_s = sent_times[0] + _get_required_silence_s(run) - exit_time
        if cell in cells and remaining_s > CLOCK_TOLERANCE_S:
            yield f"pass, although host {host} of cell {cell} exited {remaining_s:.1f} s before the quiet window ended"


def check_provisional_violation_never_passes(_history: History, run: Run) -> Iterator[str]:
    if run.outcome == "pass" and run.provisional_violation:
        yield f"pass after the provisional violation {run.provisional_violation}"


def check_reads_never_change(history: History) -> Iterator[str]:
    reads_by_resource: dict[str, list[ResourceRead]] = defaultdict(list)
    for read in history.reads:
        reads_by_resource[read.resource].append(read)
    for resource, reads in reads_by_resource.items():
        successes = [read for read in reads if read.value is not None]
        if len(values := {str(read.value) for read in successes}) > 1:
            yield f"{resource} had {len(values)} values: {sorted(values)}"
        first_time = min((read.response_time for read in successes), default=float("inf"))
        if absences := [read.sent_time for read in reads if read.value is None and read.sent_time > first_time]:
            yield f"{resource} existed at {first_time:.3f}, but not in {len(absences)} reads from {absences[0]:.3f}"
