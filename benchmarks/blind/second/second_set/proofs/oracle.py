"""Judges the executions that the mock gateway recorded against a guarantee."""

from dataclasses import dataclass, field
from math import inf

TAKEOVER_TIMEOUT_SECONDS = 1.5


@dataclass
class Execution:
    """Times are monotonic, and inf means that the event has not occurred."""

    host_index: int
    started_at: float
    acknowledged_at: float = inf
    lost_at: float = inf
    delivery_ids: set[str] = field(default_factory=set)


def get_settlement_time(executions: list[Execution], completed_at: float, dependent_started_at: float) -> float:
    times = [completed_at]
    for execution in executions:
        healthy_until = execution.acknowledged_at + TAKEOVER_TIMEOUT_SECONDS
        if healthy_until < execution.lost_at:
            times.append(max(healthy_until, dependent_started_at))
    return min(times)


def find_violation(guarantee: str, executions: list[Execution], settled_at: float) -> str | None:
    """Describe the first forbidden repeat among the executions of one step, which are in start order."""
    witnessed = [execution for execution in executions for _ in execution.delivery_ids]
    for repeat_count, repeat in enumerate(witnessed[1:], 1):
        if guarantee != "effectively-once":
            return f"repeat under {guarantee}"
        if repeat.started_at > settled_at:
            return "repeat after settlement"
        loss_count = sum(execution.lost_at < repeat.started_at for execution in executions)
        if loss_count < repeat_count:
            return f"repeat_count {repeat_count} exceeds loss_count {loss_count}"
    return None
