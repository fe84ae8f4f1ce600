"""P3: each sealed task had its whole quiet window, the verdict follows the last, and it never changes."""

from collections import defaultdict
from collections.abc import Iterator
from http import HTTPStatus

from audit.checker.history import CLOCK_TOLERANCE_S, History, ResourceRead, Run
from audit.checker.task import Task


def _list_sent_times(task: Task, is_closing: bool) -> list[float]:
    """Lists when the stored attempts of the closing workflows, or of all others, were sent."""
    closing_attempts = task.find_closing_attempts()
    calls = (call for call in task.find_calls("/v1/effects") if call.status not in (None, HTTPStatus.GONE))
    return [call.sent_time for call in calls if (call.to_attempt() in closing_attempts) == is_closing]


def _get_required_silence_s(run: Run, is_closing: bool) -> float:
    """The quiet window precedes the closing workflows, and `redeliveryHorizon` follows them."""
    return run.workload.redelivery_horizon_s + (0 if is_closing else run.workload.quiet_window_s)


def _compute_earliest_seal_time(run: Run, task: Task) -> float:
    times = (
        sent_time + _get_required_silence_s(run, is_closing)
        for is_closing in (False, True)
        for sent_time in _list_sent_times(task, is_closing)
    )
    return max(times, default=0) if task.gives_coverage else 0


def check_quiet_window(_history: History, run: Run, task: Task) -> Iterator[str]:
    refusal_times = [call.response_time for call in task.calls if call.status == HTTPStatus.GONE]
    remaining_s = _compute_earliest_seal_time(run, task) - min([run.sealed_time, *refusal_times])
    if remaining_s > CLOCK_TOLERANCE_S:
        yield f"sealed at least {remaining_s:.1f} s before the end of its quiet window and redeliveryHorizon"


def check_recorded_quiet_window(_history: History, run: Run, task: Task) -> Iterator[str]:
    attempts = [
        record
        for record in task.find_records("Attempt", "AttemptRefused")
        if record.attempt is None or record.attempt.host >= 0
    ]
    # An agent's earlier confirmations belong to aborted seals.
    seals = {(record.agent, record.type_name): record for record in task.find_records("SealConfirmed", "Sealed")}
    for seal in seals.values() if task.gives_coverage else []:
        for attempt in (attempt for attempt in attempts if attempt.agent == seal.agent):
            silence_s = (seal.time_ns - attempt.time_ns) / 1e9
            if silence_s < _get_required_silence_s(run, task.is_closing(attempt)):
                yield f"agent {seal.agent} recorded its seal {silence_s:.3f} s after record {attempt.sequence}"
                break


def check_hosts_outlive_quiet_window(_history: History, run: Run, task: Task) -> Iterator[str]:
    """A deployment that was stopped early is silent, but could not have sent a late duplicate."""
    earliest_seal_time = _compute_earliest_seal_time(run, task)
    for host, exit_time in task.exit_times.items():
        if (remaining_s := earliest_seal_time - exit_time) > CLOCK_TOLERANCE_S:
            yield f"sealed, although host {host} exited {remaining_s:.1f} s before the quiet window ended"


def check_closing_workflow_follows_window(_history: History, run: Run, task: Task) -> Iterator[str]:
    """An engine whose store hangs is silent too, so it must complete a workflow after its window."""
    if run.outcome == "pass" and task.gives_coverage and (sent_times := _list_sent_times(task, is_closing=False)):
        silence_s = max(_list_sent_times(task, is_closing=True), default=0) - max(sent_times)
        if silence_s < run.workload.quiet_window_s - CLOCK_TOLERANCE_S:
            yield "pass, although no closing workflow followed the last quiet window"


def check_drain_deadline_excludes_outages(_history: History, run: Run, task: Task) -> Iterator[str]:
    """Every other variant is quiet in time, so only an outage of the lab can have used up the deadline."""
    if task.find_records("DrainDeadlinePassed") and not run.workload.variant.targets_seal:
        yield "its hosts were killed at the drain deadline, although the engine was quiet"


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
