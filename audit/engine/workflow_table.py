"""The store's state machine: leases, and one committed execution for each step."""

from dataclasses import dataclass, field

from .settings import LATE_DUPLICATE_SILENCE, LEASE_S, JsonObject, Settings, Variant

# Longer than the profile's barrierTimeout, so the lock expires only if its holder has failed.
LOCK_TIMEOUT_S = 5.0


@dataclass
class WorkflowState:
    workflow: JsonObject
    owner: str | None = None
    owners: set[str] = field(default_factory=set)
    lease_deadline: float = 0.0
    report_time: float | None = None
    lock_owner: str | None = None
    lock_deadline: float = 0.0
    execution_ids: dict[int, str] = field(default_factory=dict)
    finished_steps: set[int] = field(default_factory=set)
    abandoned_steps: list[int] = field(default_factory=list)


class WorkflowTable:
    """Each public method is a store operation that a host may repeat. The caller holds a lock and sets `now`."""

    def __init__(self, settings: Settings) -> None:
        self.now = 0.0
        self._settings = settings
        self._store_id: str | None = None
        self._workflows: dict[str, WorkflowState] = {}
        self._unfinished: dict[str, WorkflowState] = {}
        self._finished_steps: list[JsonObject] = []
        self._last_finish_time = 0.0
        self._duplicate_owner: str | None = None

    def assign_store_id(self, candidate: str) -> str:
        """Returns the first `candidate`. It distinguishes the records of a run from those of its reruns."""
        self._store_id = self._store_id or candidate
        return self._store_id

    def start_workflow(self, workflow: JsonObject) -> None:
        workflow_id = workflow["workflowId"]
        if workflow_id not in self._workflows:
            self._workflows[workflow_id] = self._unfinished[workflow_id] = WorkflowState(workflow)

    def get_status(self, workflow_id: str) -> JsonObject | None:
        if state := self._workflows.get(workflow_id):
            is_completed = workflow_id not in self._unfinished
            if is_completed and state.report_time is None:
                state.report_time = self.now
            return {"completed": is_completed, "abandonedSteps": state.abandoned_steps}
        return None

    def is_settled(self, workflow_id: str) -> bool:
        report_time = self._workflows[workflow_id].report_time
        return report_time is not None and self.now > report_time + LEASE_S

    def claim_workflow(self, workflow_id: str, owner: str) -> JsonObject | None:
        state = self._unfinished.get(workflow_id)
        if state is None or (state.owner != owner and state.lease_deadline > self.now):
            return None
        state.owner, state.lease_deadline = owner, self.now + LEASE_S
        state.owners.add(owner)
        return {
            "workflow": state.workflow,
            "owner": owner,
            "finished_steps": sorted(state.finished_steps),
            "is_first": len(state.owners) == 1,
        }

    def find_claimable(self) -> list[str]:
        return [
            workflow_id
            for workflow_id, state in self._unfinished.items()
            if state.lease_deadline <= self.now and (state.owner or not state.workflow["awaitsDispatch"])
        ]

    def renew_leases(self, owners: list[str]) -> None:
        for state in self._unfinished.values():
            if state.owner in owners:
                state.lease_deadline = self.now + LEASE_S

    def commit_step(self, workflow_id: str, index: int, owner: str, execution_id: str) -> str | None:
        """Returns the step's first committed execution id, or None if `owner` has lost the lease."""
        state = self._workflows[workflow_id]
        return state.execution_ids.setdefault(index, execution_id) if state.owner == owner else None

    def finish_step(self, workflow_id: str, index: int, is_abandoned: bool) -> None:
        state = self._workflows[workflow_id]
        if index in state.finished_steps:
            return
        state.finished_steps.add(index)
        if is_abandoned:
            state.abandoned_steps.append(index)
        self._last_finish_time = self.now
        step = {"workflow_id": workflow_id, "index": index, "step": state.workflow["steps"][index]}
        self._finished_steps.append(step | {"execution_id": state.execution_ids[index]})
        if len(state.finished_steps) == len(state.workflow["steps"]):
            del self._unfinished[workflow_id]

    def acquire_lock(self, workflow_id: str, owner: str) -> bool:
        state = self._workflows[workflow_id]
        if state.lock_owner is None or state.lock_deadline <= self.now:
            state.lock_owner, state.lock_deadline = owner, self.now + LOCK_TIMEOUT_S
        return state.lock_owner == owner

    def release_lock(self, workflow_id: str, owner: str) -> None:
        state = self._workflows[workflow_id]
        if state.lock_owner == owner:
            state.lock_owner = None

    def claim_duplicate(self, owner: str) -> JsonObject | None:
        """Returns the step to deliver again, to one `owner`, once the variant's duplicate is due."""
        if self._settings.variant is Variant.LATE_DUPLICATE:
            step_count, delay_s = self._settings.step_count, LATE_DUPLICATE_SILENCE * self._settings.quiet_window_s
        elif self._settings.variant is Variant.LATE_CELL_DUPLICATE:
            step_count, delay_s = 1, LATE_DUPLICATE_SILENCE * self._settings.quiet_window_s
        else:
            step_count, delay_s = self._settings.step_count // 4, 0.0
        if (
            self._duplicate_owner not in (None, owner)
            or len(self._finished_steps) < step_count
            or self.now < self._last_finish_time + delay_s
        ):
            return None
        self._duplicate_owner = owner
        return self._finished_steps[-1]

    def list_final_steps(self, count: int) -> list[JsonObject]:
        """Returns the last `count` steps of the run, or none while any step is unfinished."""
        return self._finished_steps[-count:] if len(self._finished_steps) == self._settings.step_count else []
