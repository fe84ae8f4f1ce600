"""A pass covers every required experiment, whichever agents ran them, and a cell runs one at a time."""

from collections.abc import Iterator

from audit.checker.experiment_attempts import ExperimentAttempt, format_key, list_experiment_attempts
from audit.checker.history import History, Run
from audit.client.submission import Workload
from audit.engine.settings import JsonObject

MESSAGE_POINT_KINDS = ("request", "reply")


def _list_required_experiments(run: Run) -> dict[str, JsonObject]:
    events = (record.event for record in run.bundle.find_run_records("ExperimentsPlanned"))
    return {
        format_key(experiment): experiment
        for event in events
        if event["required"]
        for experiment in event["experiments"]
    }


def _has_landed(attempt: ExperimentAttempt) -> bool:
    if not attempt.has_applied_every_action() or attempt.find_missed_faults():
        return False
    stalls = (stall for record in attempt.find_records("ActionApplied") for stall in attempt.find_stalls_before(record))
    # An earlier fault of the experiment can itself stall a host.
    return all(stall.type_name == "HostStalled" for stall in stalls)


def _had_nothing_to_act_on(attempt: ExperimentAttempt) -> bool:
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
        for attempt in list_experiment_attempts(run.bundle)
        if _has_landed(attempt) or _had_nothing_to_act_on(attempt)
    }
    if missing:
        yield f"pass, although {len(missing)} required experiments never landed, such as {min(missing)}"


def check_pass_needs_every_point(_history: History, run: Run) -> Iterator[str]:
    """The judge does not enumerate again, so it cannot notice that a trace's experiments were never planned."""
    if run.outcome != "pass" or run.workload.experiment_percent < 100:
        return
    traces = [record.event["trace"] for record in run.bundle.find_run_records("WorkflowTraced")]
    bases = [base for record in run.bundle.find_run_records("TracesPlanned") for base in record.event["bases"]]
    if not bases:
        yield "pass, although no trace was planned"
    first_points = [
        (_get_context(experiment), experiment["injections"][0]["point"])
        for experiment in _list_required_experiments(run).values()
    ]
    for base in bases:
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
    landed = {
        format_key(attempt.experiment) for attempt in list_experiment_attempts(run.bundle) if _has_landed(attempt)
    }
    coverage = run.verdict["coverage"].get("experiments", {})
    for key, count in (("requiredLanded", len(landed & required)), ("optionalLanded", len(landed - required))):
        if coverage.get(key, 0) > count:
            yield f"the verdict has {key} {coverage[key]}, but the evidence has at most {count}"


def check_one_experiment_at_a_time(_history: History, run: Run) -> Iterator[str]:
    busy_cells = set()
    for attempt in list_experiment_attempts(run.bundle):
        start = attempt.records[0]
        if start.cell in busy_cells:
            yield f"record {start.agent}:{start.sequence} starts an experiment while cell {start.cell} runs another"
        if not attempt.has_ended:
            busy_cells.add(start.cell)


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
