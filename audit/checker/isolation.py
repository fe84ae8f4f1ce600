"""A build cannot read the lab's files or exhaust an agent."""

from collections.abc import Iterator

from audit.checker.history import History, Run
from audit.engine.settings import Variant


def check_sandbox(history: History) -> Iterator[str]:
    for defect in sorted(history.sandbox_defects):
        yield f"in a host's sandbox, {defect}"


def check_resource_limit(_history: History, run: Run) -> Iterator[str]:
    reasons = run.find_reasons("unobservable")
    exceeds_limit = run.workload.variant is Variant.EXCESS_THREADS or run.limit_time is not None
    if run.outcome == "blocked" and ("limit-exceeded" in reasons) != exceeds_limit:
        yield f"variant {run.workload.variant} is blocked for {sorted(reasons)}"
