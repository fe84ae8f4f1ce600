"""A lost node costs only the tasks that had not sealed, and an agent can join at any time."""

from collections import Counter
from collections.abc import Iterator

from audit.checker.experiment_attempts import ExperimentAttempt, format_key, list_experiment_attempts
from audit.checker.history import History, Run, find_repeated_steps
from audit.checker.task import Task


def check_lost_task_has_cause(history: History, run: Run, task: Task) -> Iterator[str]:
    """No fault of a coordinator, of one witness node a shard, or of another task's agent may cost a task."""
    if not task.is_lost or history.may_be_aborted(run) or run.bundle.find_records("LimitExceeded"):
        return
    agents = task.agents or set(history.agents)
    first_time = min((call.sent_time for call in task.calls), default=run.start_time)
    last_time = max(task.exit_times.values(), default=run.published_time)
    if not any(
        agents.intersection(fault.nodes) and fault.start_time < last_time and first_time < fault.end_time
        for fault in history.find_faults(run)
    ):
        yield f"lost, although no fault hit the agents {sorted(agents)} while it ran"


def check_pass_needs_sealed_main_task(_history: History, run: Run) -> Iterator[str]:
    if run.outcome == "pass" and not run.main_task.gives_coverage:
        yield "pass, although its last main task had no quiet window"


def check_sealed_main_task_not_repeated(_history: History, run: Run) -> Iterator[str]:
    for task in run.tasks:
        if task.is_main and task is not run.main_task and not (task.is_lost or task.has_lab_stall):
            yield f"main task {task.number} was sealed without noise, but task {run.main_task.number} repeated it"


def check_sealed_experiments_not_repeated(_history: History, run: Run) -> Iterator[str]:
    """One trace can require an experiment that another plans as optional, and then both run."""
    plans = {
        (format_key(experiment), record.event["required"])
        for record in run.bundle.find_records("ExperimentsPlanned")
        for experiment in record.event["experiments"]
    }
    allowed_counts = Counter(key for key, _ in plans)
    tasks = (task for task in run.tasks if task.gives_coverage and not task.has_lab_stall)
    task_counts = Counter(key for task in tasks for key in _list_settled_experiments(task))
    for key, count in task_counts.items():
        if key in allowed_counts and count > allowed_counts[key]:
            yield f"{count} sealed tasks ran an experiment that landed without noise in each: {key}"


def _list_settled_experiments(task: Task) -> set[str]:
    last_attempts = {format_key(attempt.experiment): attempt for attempt in list_experiment_attempts(task)}
    repeated_steps = find_repeated_steps(task.find_engine_attempts())
    return {
        key
        for key, attempt in last_attempts.items()
        if attempt.has_landed()
        and not attempt.find_stalls_before(attempt.records[-1])
        and (attempt.batch_index is None or not _has_repeat_or_abandonment(attempt, repeated_steps))
    }


def _has_repeat_or_abandonment(attempt: ExperimentAttempt, repeated_steps: set[str]) -> bool:
    """In a batch, a sibling's fault can be the only explanation of either, and then the batch may run again."""
    return any(record.attempt and record.attempt.logical_id in repeated_steps for record in attempt.records) or any(
        record.event.get("abandonedSteps") for record in attempt.find_records("WorkflowCompleted")
    )


def check_task_counts(_history: History, run: Run) -> Iterator[str]:
    counts = run.verdict["coverage"]["tasks"]
    lost_count = sum(task.is_lost for task in run.tasks)
    if counts["total"] != len(run.tasks) or (counts["discarded"] < lost_count and not run.bundle.defects):
        yield (
            f"the verdict has {counts['total']} tasks and discards {counts['discarded']}, "
            f"but the evidence has {len(run.tasks)}, of which {lost_count} were lost"
        )


def check_late_agents_get_work(history: History) -> Iterator[str]:
    """The round that adds an agent restarts no coordinator."""
    working_agents = {
        agent for run in history.runs for task in run.tasks if task.gives_coverage for agent in task.agents
    }
    for agent in sorted(history.late_agents - working_agents):
        yield f"{agent} joined the lab, but sealed no task"
