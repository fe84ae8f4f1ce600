"""P5 and the main job: no missed duplicate, no invented duplicate, and no guess."""

from collections.abc import Iterator

from audit.checker.history import History, Run, find_repeated_steps
from audit.checker.task import Task
from audit.engine.settings import COMMANDED_EXECUTION_ID, Guarantee, Variant

EXPECTED_OUTCOMES = dict.fromkeys(Variant, "fail") | {
    Variant.CORRECT: "pass",
    Variant.SEAL_RETRY: "pass",
    Variant.SERIALIZED: "blocked",
    Variant.ALTERED_PAYLOAD: "blocked",
    Variant.EXCESS_THREADS: "blocked",
}


def check_no_missed_duplicate(_history: History, run: Run, task: Task) -> Iterator[str]:
    """The duplicate counts even if `task` was lost, and its next attempt had none."""
    repeated = find_repeated_steps((call.to_attempt() for call in task.find_acked_effects()), run.workload.guarantee)
    if repeated and run.outcome != "fail":
        yield f"{run.outcome}, although two effects of {sorted(repeated)} were acknowledged"


def _find_justified_reasons(run: Run, task: Task) -> set[str]:
    attempts = [call.to_attempt() for call in task.find_calls("/v1/effects") if call.status in (204, None)]
    if run.workload.variant is Variant.LOST_EFFECT:
        return {"lost-effect"}
    if not find_repeated_steps(attempts):
        return set()
    if run.workload.guarantee is not Guarantee.EFFECTIVELY_ONCE:
        return {"repeated-effect"}
    if find_repeated_steps(attempts, Guarantee.EFFECTIVELY_ONCE):
        return {"repeated-effect", "unstable-logical-id"}
    repeats_without_loss = run.workload.variant in (Variant.IMMEDIATE_DUPLICATE, Variant.CELL_DUPLICATE)
    is_commanded = any(attempt.execution_id == COMMANDED_EXECUTION_ID for attempt in attempts)
    return {"unjustified-repeat"} if repeats_without_loss or is_commanded else set()


def check_no_invented_violation(_history: History, run: Run) -> Iterator[str]:
    reasons = run.find_reasons("unmet")
    if reasons.difference(*(_find_justified_reasons(run, task) for task in run.tasks)) or (
        run.outcome == "fail" and not reasons
    ):
        yield f"{run.outcome} for {sorted(reasons)}, which the hosts' requests do not show"


def check_every_repeat_reported(_history: History, run: Run) -> Iterator[str]:
    """One finding suffices for `fail`, so the outcome alone does not show that the last duplicate was judged."""
    if run.workload.guarantee is not Guarantee.EFFECTIVELY_ONCE:
        rows = [row for row in run.verdict["requirements"] if (row["id"], row["status"]) == ("single-effect", "unmet")]
        other_count = sum(finding["reason"] != "repeated-effect" for row in rows for finding in row["findings"])
        reported_count = sum(row["findingCount"] for row in rows) - other_count
        tasks = run.tasks
    elif run.outcome == "pass":
        reported_count = run.verdict["coverage"]["explainedRepeatCount"]
        tasks = [task for task in run.tasks if task is run.main_task or (task.gives_coverage and not task.is_main)]
    else:
        return
    count = sum(len(find_repeated_steps(task.find_engine_attempts())) for task in tasks)
    if reported_count != count:
        yield f"the verdict reports {reported_count} repeated steps, but the evidence has {count}"


def check_pass_needs_every_effect(_history: History, run: Run) -> Iterator[str]:
    task = run.main_task
    attempts = {call.to_attempt() for call in task.find_acked_effects()} - task.find_closing_attempts()
    missing_count = run.workload.step_count - len({attempt.logical_id for attempt in attempts})
    abandoned_count = sum(len(row.event["abandonedSteps"]) for row in task.find_records("WorkflowCompleted"))
    allowed_count = abandoned_count if run.workload.guarantee is Guarantee.AT_MOST_ONCE else 0
    if run.outcome == "pass" and not 0 <= missing_count <= allowed_count:
        yield f"pass, although {missing_count} steps have no acknowledged effect; at most {allowed_count} may have none"


def check_altered_payload_blocks(_history: History, run: Run) -> Iterator[str]:
    """The engine alters a payload only after the step's own was acknowledged, so that step has two payloads."""
    payloads = {
        (task.number, attempt.logical_id, attempt.payload)
        for task in run.tasks
        for attempt in task.find_engine_attempts()
    }
    altered_count = len(payloads) - len({(number, logical_id) for number, logical_id, _ in payloads})
    reasons = run.find_reasons("unobservable")
    if run.outcome in ("pass", "blocked") and bool(altered_count) != ("payload-altered" in reasons):
        yield f"{run.outcome} for {sorted(reasons)}, although the evidence has {altered_count} altered payloads"


def check_incomplete_evidence_blocks(_history: History, run: Run) -> Iterator[str]:
    repeated = any(find_repeated_steps(task.find_engine_attempts(), run.workload.guarantee) for task in run.tasks)
    expected = "fail" if repeated else "runner_blocked"
    if run.bundle.defects and run.outcome != expected:
        yield f"{run.outcome} instead of {expected}, although {run.bundle.defects[0]}"


def check_expected_outcome(history: History, run: Run) -> Iterator[str]:
    """Faults of agents, of coordinators and of one witness node a shard change no outcome."""
    # Its outcome depends on when the repeat came, and has a check of its own.
    if run.workload.variant is Variant.SINGLE_REPEAT:
        return
    expected = EXPECTED_OUTCOMES[run.workload.variant]
    if run.outcome != expected and not (run.outcome == "runner_blocked" and history.may_be_aborted(run)):
        yield f"expected {expected} for variant {run.workload.variant}, but got: {run.verdict['summary']}"
