"""P3: a verdict follows a quiet window, and never changes."""

import itertools
from collections import defaultdict
from collections.abc import Iterator
from http import HTTPStatus

from audit.checker.clocks import is_certainly_before
from audit.checker.history import CLOCK_TOLERANCE_S, History, ResourceRead, Run

LATE_ATTEMPT_CAUSE = "the quiet window restarted after another agent had committed the seal"
LATE_ATTEMPT_REASONS = {"harness-failed", "evidence-incomplete"}


def _measure_final_silences(run: Run) -> dict[int, list[float]]:
    """Returns, for each sealed agent with attempts, the seconds between its last two attempts and its seal."""
    return {
        seal.agent: [(end - start) / 1e9 for start, end in itertools.pairwise([*times[-2:], seal.time_ns])]
        for seal in run.bundle.find_records("Sealed")
        if (times := run.bundle.find_attempt_times(seal.agent))
    }


def _has_attempt_before_window_end(run: Run, late_agents: set[int]) -> bool:
    """Returns whether the last attempt of any of `late_agents` certainly preceded the end of some agent's window."""
    times = {seal.agent: run.bundle.find_attempt_times(seal.agent) for seal in run.bundle.find_records("Sealed")}
    late_times = {agent: times[agent].pop() for agent in late_agents}
    window_ns = run.workload.quiet_window_s * 10**9
    return any(
        is_certainly_before(run.bundle, agent, time_ns, other_agent, other_times[-1] + window_ns)
        for agent, time_ns in late_times.items()
        for other_agent, other_times in times.items()
        if other_times
    )


def find_agents_with_late_attempt(run: Run) -> set[int]:
    """Returns the agents whose last attempt can have arrived between their confirmation and their commit of the seal.

    Such an attempt follows a full quiet window of every agent. No new window follows it, which its agent and the
    verdict must report. It explains no other `HarnessFailed` record, and no other reason for `runner_blocked`.
    """
    if run.outcome not in ("runner_blocked", "fail") or run.find_reasons("runner_blocked") != LATE_ATTEMPT_REASONS:
        return set()
    agents = {
        agent
        for agent, silences_s in _measure_final_silences(run).items()
        if agent != 0 and silences_s[0] >= run.workload.quiet_window_s > silences_s[-1]
    }
    failures = {(record.agent, record.event["cause"]) for record in run.bundle.find_records("HarnessFailed")}
    is_recorded = failures == {(agent, LATE_ATTEMPT_CAUSE) for agent in agents}
    is_committed = any(seal.agent == 0 for seal in run.bundle.find_records("Sealed"))
    return agents if is_recorded and is_committed and not _has_attempt_before_window_end(run, agents) else set()


def _needs_quiet_window(history: History, run: Run) -> bool:
    return run.outcome == "pass" or not (history.may_be_aborted(run) or run.bundle.find_records("LimitExceeded"))


def _list_sent_times(run: Run) -> list[float]:
    """Returns when each attempt that restarts the quiet window was sent, the latest first."""
    calls = (call for deployment in run.list_retained_deployments() for call in deployment.find_calls("/v1/effects"))
    return sorted((call.sent_time for call in calls if call.status not in (None, HTTPStatus.GONE)), reverse=True)


def check_quiet_window(history: History, run: Run) -> Iterator[str]:
    sent_times = _list_sent_times(run)[len(find_agents_with_late_attempt(run)) :]
    if not sent_times or not _needs_quiet_window(history, run):
        return
    calls = (call for deployment in run.list_retained_deployments() for call in deployment.calls)
    refusal_times = [call.response_time for call in calls if call.status == HTTPStatus.GONE]
    silence_s = min([run.sealed_time, *refusal_times]) - sent_times[0]
    if silence_s < run.workload.quiet_window_s - CLOCK_TOLERANCE_S:
        yield f"sealed at most {silence_s:.1f} s after an attempt; the quiet window is {run.workload.quiet_window_s} s"


def check_recorded_quiet_window(history: History, run: Run) -> Iterator[str]:
    if not _needs_quiet_window(history, run):
        return
    for agent, silences_s in _measure_final_silences(run).items():
        if silences_s[-1] < run.workload.quiet_window_s and agent not in find_agents_with_late_attempt(run):
            yield f"agent {agent} recorded its seal {silences_s[-1]:.3f} s after an attempt"


def check_hosts_outlive_quiet_window(_history: History, run: Run) -> Iterator[str]:
    """A deployment that was stopped early is silent, but could not have sent a late duplicate."""
    if run.outcome != "pass" or not (sent_times := _list_sent_times(run)):
        return
    cells = {deployment.bundle.cell for deployment in run.list_retained_deployments()}
    for (cell, host), exit_time in run.exit_times.items():
        remaining_s = sent_times[0] + run.workload.quiet_window_s - exit_time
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
