"""P1: an acknowledged effect is stored on a majority, survives, and is counted once."""

from collections import Counter
from collections.abc import Iterator

from audit.checker.history import CLOCK_TOLERANCE_S, History, Run
from audit.checker.task import Task

REFUSAL_STATUSES = {"unavailable": 503, "too-many-requests": 429, "connection-closed": None}


def check_acked_attempts_stored(_history: History, _run: Run, task: Task) -> Iterator[str]:
    acked = Counter(call.to_attempt() for call in task.find_acked_effects())
    if lost := acked - Counter(task.find_engine_attempts()):
        yield f"{lost.total()} acknowledged attempts are not in the evidence, such as {next(iter(lost))[:5]}"


def check_stored_attempts_sent(_history: History, _run: Run, task: Task) -> Iterator[str]:
    sent = Counter(call.to_attempt() for call in task.find_calls("/v1/effects") if call.status in (204, None))
    if excess := Counter(task.find_engine_attempts()) - sent:
        yield f"{excess.total()} stored attempts were refused or never sent, such as {next(iter(excess))[:5]}"


def check_ack_needs_majority(history: History, _run: Run, task: Task) -> Iterator[str]:
    for fault in history.faults:
        if history.count_shards_without_majority(fault) < len(history.shards):
            continue
        start, end = fault.applied_time + CLOCK_TOLERANCE_S, fault.healing_time - CLOCK_TOLERANCE_S
        if count := sum(start < call.sent_time and call.response_time < end for call in task.find_acked_effects()):
            yield f"{count} attempts were sent and acknowledged during the {fault.kind} of {fault.nodes}"


def check_effect_counts(_history: History, run: Run) -> Iterator[str]:
    attempts = run.main_task.find_engine_attempts()
    expected = {"attempts": len(attempts), "effects": len({attempt.delivery_id for attempt in attempts})}
    actual = {key: run.verdict["counts"][key] for key in expected}
    if actual != expected:
        yield f"the verdict counts {actual}, but the evidence has {expected}"


def check_refusals_stored(_history: History, _run: Run, task: Task) -> Iterator[str]:
    """A refusal is no effect, so a record of one that the host did not get could hide a duplicate."""
    events = (record.event for record in task.find_records("AttemptRefused"))
    stored = Counter((event["executionId"], REFUSAL_STATUSES[event["refusal"]]) for event in events)
    received = Counter((call.body["executionId"], call.status) for call in task.find_calls("/v1/effects"))
    for execution_id, status in received - stored:
        if status in (429, 503):
            yield f"execution {execution_id} received a {status} that is not in the evidence"
    unconfirmed = Counter((execution_id, None) for execution_id, _ in (stored - received).elements())
    for (execution_id, _), count in unconfirmed.items():
        if count > (received - stored)[execution_id, None]:
            yield f"execution {execution_id} has a refusal in the evidence that it cannot have received"


def check_valid_requests_accepted(_history: History, _run: Run, task: Task) -> Iterator[str]:
    allowed = (204, 410, None) if task.is_main else (204, 410, *REFUSAL_STATUSES.values())
    if statuses := {(call.path, call.status) for call in task.calls if call.status not in allowed}:
        yield f"valid requests received {sorted(statuses)}"
