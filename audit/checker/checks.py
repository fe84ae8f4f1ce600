"""Applies every check to a history."""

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
    probes,
    reproducibility,
    scenarios,
    vacuity,
)
from audit.checker.history import History, Run
from audit.engine.settings import JsonObject

DEPLOYMENT_CHECKS: list[Callable[[History, Run], Iterator[str]]] = [
    durability.check_acked_attempts_stored,
    durability.check_stored_attempts_sent,
    durability.check_ack_needs_majority,
    durability.check_refusals_stored,
    durability.check_valid_requests_accepted,
    accuracy.check_no_missed_duplicate,
]
RUN_CHECKS: list[Callable[[History, Run], Iterator[str]]] = [
    durability.check_effect_counts,
    overlap.check_pass_needs_overlap,
    overlap.check_proven_races_observed,
    finality.check_quiet_window,
    finality.check_recorded_quiet_window,
    finality.check_hosts_outlive_quiet_window,
    finality.check_provisional_violation_never_passes,
    accuracy.check_no_invented_violation,
    accuracy.check_every_repeat_reported,
    accuracy.check_pass_needs_every_effect,
    accuracy.check_altered_payload_blocks,
    accuracy.check_incomplete_evidence_blocks,
    accuracy.check_expected_outcome,
    reproducibility.check_run_follows_printed_plan,
    scenarios.check_pass_needs_every_scenario,
    scenarios.check_scenario_counts,
    experiments.check_pass_needs_every_experiment,
    experiments.check_pass_needs_every_point,
    experiments.check_experiment_counts,
    experiments.check_one_experiment_at_a_time,
    integrity.check_bundle_format,
    integrity.check_stored_schedule,
    integrity.check_rules_version,
    integrity.check_certificate,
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
    isolation.check_sandbox,
    probes.check_team_isolation,
    probes.check_invalid_requests_refused,
    probes.check_api_available,
    probes.check_purge,
    probes.check_rollback,
    probes.check_replay,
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
    return [
        Violation(run_check.__name__, f"run {run.run_id} ({run.submission.name}): {message}")
        for run_check in DEPLOYMENT_CHECKS + RUN_CHECKS
        for run in history.runs
        for deployment in (run.list_deployments() if run_check in DEPLOYMENT_CHECKS else [run])
        for message in run_check(history, deployment)
    ] + [Violation(check.__name__, message) for check in HISTORY_CHECKS for message in check(history)]


def summarize_history(history: History) -> JsonObject:
    deployments = [deployment for run in history.runs for deployment in run.list_deployments()]
    return {
        "rounds": sorted(history.rounds),
        "runs": dict(Counter(run.outcome for run in history.runs)),
        "runs with incomplete evidence": sum(bool(run.bundle.defects) for run in history.runs),
        "cells": len(deployments) - len(history.runs),
        "attempts at experiments": sum(len(run.bundle.find_run_records("ExperimentStarted")) for run in history.runs),
        "dropped agents": sum(len(run.bundle.find_dropped_agents()) for run in history.runs),
        "gateway requests": sum(len(run.calls) for run in deployments),
        "acknowledged attempts": sum(len(run.find_acked_effects()) for run in deployments),
        "attempts refused by experiments": sum(len(run.bundle.find_records("AttemptRefused")) for run in deployments),
        "requests refused after a seal": sum(call.status == 410 for run in history.runs for call in run.calls),
        "probes": len(history.probes),
        "lab reads": len(history.reads),
        "faults": dict(Counter(fault.kind for fault in history.faults)),
    }
