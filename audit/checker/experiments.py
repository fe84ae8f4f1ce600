"""A pass covers every required experiment, in sealed tasks, and a cell runs one, or one batch, at a time."""

import itertools
from collections.abc import Iterator

from audit.checker.experiment_attempts import (
    ExperimentAttempt,
    format_key,
    list_covering_attempts,
    list_work_periods,
)
from audit.checker.history import History, Run
from audit.checker.task import Task
from audit.client.submission import Workload
from audit.engine.settings import JsonObject

MESSAGE_POINT_KINDS = ("request", "reply")


def _list_sealed_events(run: Run, type_name: str) -> list[JsonObject]:
    """What a lost task traced or planned does not bind the run."""
    return [record.event for task in run.tasks if not task.is_lost for record in task.find_records(type_name)]


def _list_required_experiments(run: Run) -> dict[str, JsonObject]:
    events = _list_sealed_events(run, "ExperimentsPlanned")
    return {
        format_key(experiment): experiment
        for event in events
        if event["required"]
        for experiment in event["experiments"]
    }


def _had_nothing_to_act_on(attempt: ExperimentAttempt) -> bool:
    """A miss in a batch waives nothing."""
    if attempt.batch_index is not None:
        return False
    return attempt.has_ended and bool(
        attempt.find_records("ActionInapplicable")
        # No run of the audit certifies, so each may leave out a loss of power.
        or attempt.find_records("PowerLossUnavailable")
        or attempt.find_values("FaultSkipped", "fault", "not-confirmed")
    )


def check_pass_needs_every_experiment(_history: History, run: Run) -> Iterator[str]:
    if run.outcome != "pass":
        return
    missing = _list_required_experiments(run).keys() - {
        format_key(attempt.experiment)
        for attempt in list_covering_attempts(run.tasks)
        if attempt.has_landed() or _had_nothing_to_act_on(attempt)
    }
    if missing:
        yield f"pass, although {len(missing)} required experiments never landed, such as {min(missing)}"


def check_pass_needs_every_point(_history: History, run: Run) -> Iterator[str]:
    """The judge does not enumerate again, so it cannot notice that a trace's experiments were never planned."""
    if run.outcome != "pass" or run.workload.experiment_percent < 100:
        return
    traces = [event["trace"] for event in _list_sealed_events(run, "WorkflowTraced")]
    bases = {
        format_key(base): base for record in run.bundle.find_records("TracesPlanned") for base in record.event["bases"]
    }
    if not bases:
        yield "pass, although no trace was planned"
    first_points = [
        (_get_context(experiment), experiment["injections"][0]["point"])
        for experiment in _list_required_experiments(run).values()
    ]
    for base in bases.values():
        point_lists = (_list_tested_points(trace) for trace in traces if trace["base"] == base)
        if not any(all((_get_context(base), point) in first_points for point in points) for points in point_lists):
            yield f"pass, although no trace of {base} has a required experiment at each point"


def _get_context(experiment: JsonObject) -> tuple[JsonObject, object]:
    """Only the middle step of a longer workflow is tested under another precondition than that of its trace."""
    workflow, precondition = experiment["workflow"], experiment.get("precondition", "none")
    return workflow, "none" if workflow["stepCount"] > 2 and precondition == "settled-step" else precondition


def _list_tested_points(trace: JsonObject) -> list[JsonObject]:
    """A 2-step workflow is tested at every point that must recur, and a longer one at those of its middle step."""
    workflow = trace["base"]["workflow"]
    optional_points = trace.get("backgroundPoints", [])
    points = (point for point in trace["points"] if point not in optional_points)
    return [point for point in points if workflow["stepCount"] == 2 or point["step"] == workflow["firstTestedStep"]]


def check_experiment_counts(_history: History, run: Run) -> Iterator[str]:
    required = _list_required_experiments(run).keys()
    landed = {format_key(attempt.experiment) for attempt in list_covering_attempts(run.tasks) if attempt.has_landed()}
    coverage = run.verdict["coverage"].get("experiments", {})
    for key, count in (("requiredLanded", len(landed & required)), ("optionalLanded", len(landed - required))):
        if coverage.get(key, 0) > count:
            yield f"the verdict has {key} {coverage[key]}, but the evidence has at most {count}"


def check_one_experiment_at_a_time(_history: History, _run: Run, task: Task) -> Iterator[str]:
    for attempt, successor in itertools.pairwise(list_work_periods(task)):
        # A lost task can lack any record that was not acknowledged.
        if task.is_closed and not attempt.has_ended:
            yield f"record {successor.records[0].sequence} starts an experiment while the cell runs another"


def _list_fixed_experiments(run: Run) -> set[str]:
    """Omits the experiments at messages, since a message can occur in only some traces."""
    return {
        key
        for key, experiment in _list_required_experiments(run).items()
        if not any(injection["point"]["kind"] in MESSAGE_POINT_KINDS for injection in experiment["injections"])
    }


def check_seed_fixes_experiments(history: History) -> Iterator[str]:
    first_runs: dict[tuple[Workload, int], Run] = {}
    for run in history.runs:
        if run.outcome == "pass":
            first_run = first_runs.setdefault((run.workload, run.submission.seed), run)
            if difference := _list_fixed_experiments(run) ^ _list_fixed_experiments(first_run):
                yield f"runs {first_run.run_id} and {run.run_id} have one seed, but only one requires {min(difference)}"
