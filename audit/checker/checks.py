"""Applies every check to a history."""

import itertools
from collections import Counter
from collections.abc import Callable, Iterator
from typing import NamedTuple

from audit.checker import (
    accuracy,
    cancellation,
    durability,
    experiments,
    finality,
    integrity,
    isolation,
    liveness,
    overlap,
    permanence,
    probes,
    reproducibility,
    scenarios,
    scheduling,
    vacuity,
)
from audit.checker.experiment_attempts import list_experiment_attempts
from audit.checker.history import History, Run
from audit.checker.task import Task
from audit.engine.settings import JsonObject

TASK_CHECKS: list[Callable[[History, Run, Task], Iterator[str]]] = [
    durability.check_acked_attempts_stored,
    durability.check_stored_attempts_sent,
    durability.check_ack_needs_majority,
    durability.check_refusals_stored,
    durability.check_valid_requests_accepted,
    finality.check_quiet_window,
    finality.check_recorded_quiet_window,
    finality.check_hosts_outlive_quiet_window,
    finality.check_closing_workflow_follows_window,
    finality.check_drain_deadline_excludes_outages,
    accuracy.check_no_missed_duplicate,
    experiments.check_one_experiment_at_a_time,
    scheduling.check_lost_task_has_cause,
]
RUN_CHECKS: list[Callable[[History, Run], Iterator[str]]] = [
    durability.check_effect_counts,
    overlap.check_pass_needs_overlap,
    overlap.check_proven_races_observed,
    finality.check_provisional_violation_never_passes,
    accuracy.check_no_invented_violation,
    accuracy.check_every_repeat_reported,
    accuracy.check_pass_needs_every_effect,
    accuracy.check_altered_payload_blocks,
    accuracy.check_incomplete_evidence_blocks,
    accuracy.check_expected_outcome,
    permanence.check_single_repeat_outcome,
    permanence.check_rerun_names_undecided_finding,
    reproducibility.check_run_follows_printed_plan,
    scenarios.check_pass_needs_every_scenario,
    scenarios.check_scenario_counts,
    experiments.check_pass_needs_every_experiment,
    experiments.check_pass_needs_every_point,
    experiments.check_experiment_counts,
    scheduling.check_pass_needs_sealed_main_task,
    scheduling.check_sealed_main_task_not_repeated,
    scheduling.check_sealed_experiments_not_repeated,
    scheduling.check_task_counts,
    integrity.check_bundle_format,
    integrity.check_stored_schedule,
    integrity.check_rules_version,
    integrity.check_certificate,
    integrity.check_signed_certificate,
    liveness.check_runner_blocked_is_rerun,
    cancellation.check_cancelled_run_aborted,
    isolation.check_resource_limit,
]
HISTORY_CHECKS: list[Callable[[History], Iterator[str]]] = [
    finality.check_reads_never_change,
    reproducibility.check_seed_fixes_schedule,
    reproducibility.check_seed_fixes_execution,
    reproducibility.check_seed_fixes_outcome,
    experiments.check_seed_fixes_experiments,
    cancellation.check_dequeued_runs_never_start,
    cancellation.check_canceller_named,
    scheduling.check_late_agents_get_work,
    isolation.check_sandbox,
    probes.check_team_isolation,
    probes.check_invalid_requests_refused,
    probes.check_team_limit,
    probes.check_api_available,
    probes.check_purge,
    probes.check_rollback,
    probes.check_replay,
    probes.check_resumption,
    probes.check_released_data,
    probes.check_offline_verification,
    liveness.check_submissions_run_once,
    liveness.check_acks_belong_to_runs,
    liveness.check_no_api_errors,
    liveness.check_no_timeouts,
    vacuity.check_history_not_vacuous,
]


class Violation(NamedTuple):
    check_name: str
    message: str


def find_violations(history: History) -> list[Violation]:
    violations = []
    for run in history.runs:
        prefix = f"run {run.run_id} ({run.submission.name})"
        for task, task_check in itertools.product(run.tasks, TASK_CHECKS):
            messages = task_check(history, run, task)
            violations += [Violation(task_check.__name__, f"{prefix}, task {task.number}: {text}") for text in messages]
        for run_check in RUN_CHECKS:
            violations += [Violation(run_check.__name__, f"{prefix}: {text}") for text in run_check(history, run)]
    return violations + [Violation(check.__name__, text) for check in HISTORY_CHECKS for text in check(history)]


def summarize_history(history: History) -> JsonObject:
    tasks = [task for run in history.runs for task in run.tasks]
    return {
        "rounds": sorted(history.rounds),
        "runs": dict(Counter(run.outcome for run in history.runs)),
        "runs with incomplete evidence": sum(bool(run.bundle.defects) for run in history.runs),
        "tasks": dict(
            Counter(f"{'lost' if task.is_lost else 'sealed'} {'main' if task.is_main else 'cell'}" for task in tasks)
        ),
        "attempts at experiments": sum(len(list_experiment_attempts(task)) for task in tasks),
        "batches": sum(len(task.find_records("BatchStarted")) for task in tasks),
        "gateway requests": sum(len(task.calls) for task in tasks),
        "acknowledged attempts": sum(len(task.find_acked_effects()) for task in tasks),
        "acknowledged attempts of lost tasks": sum(len(task.find_acked_effects()) for task in tasks if task.is_lost),
        "attempts refused by experiments": sum(len(task.find_records("AttemptRefused")) for task in tasks),
        "requests refused after a seal": sum(call.status == 410 for task in tasks for call in task.calls),
        "probes": len(history.probes),
        "lab reads": len(history.reads),
        "faults": dict(Counter(fault.kind for fault in history.faults)),
    }
