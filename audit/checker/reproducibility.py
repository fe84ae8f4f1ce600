"""P4: a seed fixes the fault schedule and the verdict."""

from collections import defaultdict
from collections.abc import Iterator

from audit.checker.history import History, Run
from audit.client.submission import Workload
from audit.engine.settings import Variant


def check_seed_fixes_schedule(history: History) -> Iterator[str]:
    schedules = defaultdict(set)
    seeds = defaultdict(set)
    for run in history.runs:
        schedules[run.submission.plan_inputs].add((run.verdict["seed"], run.verdict["scheduleDigest"]))
        seeds[run.verdict["scheduleDigest"]].add(run.submission.seed)
    for (seed, _, _), values in schedules.items():
        if len(values) > 1:
            yield f"seed {seed} gave the schedules {sorted(values)}"
    for digest, digest_seeds in seeds.items():
        if len(digest_seeds) > 1:
            yield f"seeds {sorted(digest_seeds)} all gave the schedule {digest}"


def check_run_follows_printed_plan(history: History, run: Run) -> Iterator[str]:
    if not history.get_planned_scenarios(run):
        yield f"effectcert plan printed no scenarios with the scheduleDigest {run.verdict['scheduleDigest']}"


def _list_executed_schedule(run: Run) -> set[str]:
    faults = run.main_task.find_records("FaultStarted", "FaultSkipped")
    races = [record.event for record in run.main_task.find_records("Dispatched") if record.event["race"] >= 0]
    return {f"fault {record.event['fault']}" for record in faults} | {
        f"race {event['race']} for step {event['step']} on host {event['host']}" for event in races
    }


def check_seed_fixes_execution(history: History) -> Iterator[str]:
    """Compares the evidence of passing runs, since equal digests do not show that the schedule was followed."""
    first_runs: dict[str, Run] = {}
    for run in history.runs:
        if run.outcome == "pass" and not history.may_be_aborted(run):
            first_run = first_runs.setdefault(run.verdict["scheduleDigest"], run)
            if difference := _list_executed_schedule(run) ^ _list_executed_schedule(first_run):
                yield f"runs {first_run.run_id} and {run.run_id} have one seed, but differ in {sorted(difference)}"


def check_seed_fixes_outcome(history: History) -> Iterator[str]:
    outcomes: dict[tuple[Workload, int], dict[str, str]] = defaultdict(dict)
    for run in history.runs:
        # Only the audit's commands decide what that variant does.
        if not history.may_be_aborted(run) and run.workload.variant is not Variant.SINGLE_REPEAT:
            outcomes[run.workload, run.submission.seed][run.outcome] = run.run_id
    for (workload, seed), run_ids in outcomes.items():
        if len(run_ids) > 1:
            yield f"{workload.guarantee} variant {workload.variant} with seed {seed} gave {run_ids}"
