"""Claims and runs workflows, with the guarantee and the defect that the settings select."""

import os
import time
import uuid
from functools import partial
from http import HTTPStatus

from .gateway_client import GatewayClient
from .settings import COMMANDED_EXECUTION_ID, UNSTABLE_ID_SEPARATOR, Guarantee, JsonObject, Settings, Variant
from .store_client import StoreClient

# Every Nth step of a workflow is sent again after its ack. The harness must count that as a retry.
RESEND_INTERVAL = 7
POLL_INTERVAL_S = 0.05
DEFECTIVE_STEP_INDEX = 1
# How long after the end of a quiet window each attempt at the seal is sent: from 10 ms to 2.3 s.
SEAL_OFFSETS_S = [0.01 * 1.15**exponent for exponent in range(40)]


def generate_id() -> str:
    return uuid.uuid4().hex[:16]


def format_logical_id(workflow_id: str, index: int) -> str:
    return f"{workflow_id}/{index}"


def build_effect(workflow_id: str, index: int, step: JsonObject, execution_id: str) -> JsonObject:
    # The prefixes exercise both string encodings of the bundle format, and surrogate pairs.
    prefix = ("d", "\u00e9", "\u0394", "\U0001d521")[index % 4]
    return {
        "stepToken": step["stepToken"],
        "logicalId": format_logical_id(workflow_id, index),
        "deliveryId": f"{prefix}-{execution_id}",
        "executionId": execution_id,
        "payload": step["payload"],
    }


class Executor:
    """Thread-safe: the host calls it from one thread for each workflow or dispatch."""

    def __init__(self, settings: Settings, store: StoreClient) -> None:
        self._settings = settings
        self._variant = settings.variant
        self._guarantee = settings.guarantee
        self._quiet_window_s = settings.quiet_window_s
        self._store = store
        self._claim_link = StoreClient(int(os.environ["EFFECTCERT_SERVICE_STORE_CLAIM_PORT"]))
        self._gateway = GatewayClient(settings, store.call_operation("assign_store_id", candidate=generate_id()))
        self._active_owners: set[str] = set()
        # The workflows that this process has completed as their only owner.
        self._own_workflows: list[JsonObject] = []
        self._settled_workflow: JsonObject | None = None

    def renew_leases(self) -> None:
        if owners := list(self._active_owners):
            self._store.call_operation("renew_leases", owners=owners)

    def run_workflow(self, workflow_id: str) -> None:
        if claim := self._store.call_operation("claim_workflow", workflow_id=workflow_id, owner=generate_id()):
            self._run_steps(claim)

    def run_dispatch(self, dispatch_id: str, workflow_id: str) -> None:
        arguments = {"workflow_id": workflow_id, "owner": generate_id()}
        is_serialized = self._variant is Variant.SERIALIZED
        while is_serialized and not self._store.call_operation("acquire_lock", **arguments):
            time.sleep(POLL_INTERVAL_S)
        entry = {"dispatchId": dispatch_id, "logicalId": format_logical_id(workflow_id, 0)}
        self._gateway.post_request("/v1/claim-entries", entry)
        claim = self._claim_link.call_operation("claim_workflow", **arguments)
        if is_serialized:
            self._store.call_operation("release_lock", **arguments)
        if claim:
            self._active_owners.add(claim["owner"])
        self._gateway.post_request("/v1/claim-results", {"dispatchId": dispatch_id, "won": claim is not None})
        if claim:
            self._run_steps(claim)

    def send_due_duplicate(self) -> None:
        if duplicate := self._store.call_operation("claim_duplicate", owner=generate_id()):
            self._gateway.deliver_effect(build_effect(**duplicate | {"execution_id": generate_id()}))

    def repeat_completed_step(self, workflow: JsonObject) -> None:
        workflow_id = workflow["workflowId"]
        if self._store.call_operation("get_status", workflow_id=workflow_id)["completed"]:
            self._gateway.deliver_effect(build_effect(workflow_id, 0, workflow["steps"][0], generate_id()))

    def has_settled_step(self) -> bool:
        """Returns whether a client has known for some time that a workflow of this process is complete."""
        if self._settled_workflow is None and self._own_workflows:
            workflow = self._own_workflows[0]
            if self._store.call_operation("is_settled", workflow_id=workflow["workflowId"]):
                self._settled_workflow = workflow
        return self._settled_workflow is not None

    def repeat_settled_step(self) -> None:
        """No loss can permit this repeat, since the workflow had one owner and was reported complete."""
        if workflow := self._settled_workflow:
            effect = build_effect(workflow["workflowId"], 0, workflow["steps"][0], COMMANDED_EXECUTION_ID)
            self._gateway.deliver_effect(effect)

    def send_attempts_at_seal(self) -> None:
        """Each acknowledged attempt restarts the quiet window, and the next one arrives later in the seal."""
        while not (steps := self._store.call_operation("list_final_steps", count=len(SEAL_OFFSETS_S))):
            time.sleep(POLL_INTERVAL_S)
        for step, offset_s in zip(steps, SEAL_OFFSETS_S, strict=True):
            if self._variant is Variant.SEAL_DUPLICATE:
                step["execution_id"] = generate_id()
            # The seal follows the window, the closing workflows and a redeliveryHorizon of half a window.
            next_time = time.monotonic() + 1.5 * self._quiet_window_s + offset_s
            if not self._gateway.deliver_effect(build_effect(**step)):
                return
            time.sleep(max(0, next_time - time.monotonic()))

    def _run_steps(self, claim: JsonObject) -> None:
        workflow, owner = claim["workflow"], claim["owner"]
        self._active_owners.add(owner)
        try:
            for index in range(len(workflow["steps"])):
                if index not in claim["finished_steps"] and not self._run_step(workflow, index, owner):
                    return
            if claim["is_first"]:
                self._own_workflows.append(workflow)
        finally:
            self._active_owners.discard(owner)

    def _run_step(self, workflow: JsonObject, index: int, owner: str) -> bool:
        """Returns whether the step has finished."""
        step, execution_id = workflow["steps"][index], generate_id()
        step_key = {"workflow_id": workflow["workflowId"], "index": index}
        # An at-most-once engine commits before the body runs, and the others after it.
        is_at_most_once = self._guarantee is Guarantee.AT_MOST_ONCE
        if not is_at_most_once and not self._pass_gate(step, execution_id):
            return False
        first_id = self._store.call_operation("commit_step", **step_key, owner=owner, execution_id=execution_id)
        if first_id is None:
            return False
        effects = self._build_effects(workflow, index, execution_id, first_id)
        if is_at_most_once and effects and not self._pass_gate(step, execution_id):
            return False
        if not all(map(self._gateway.deliver_effect, effects)):
            return False
        if effects and (index + 1) % RESEND_INTERVAL == 0:
            if self._variant is Variant.ALTERED_PAYLOAD:
                effects[0]["payload"] = step["payload"][:-1] + "?"
            self._gateway.deliver_effect(effects[0])
        self._store.call_operation("finish_step", **step_key, is_abandoned=is_at_most_once and not effects)
        return True

    def _pass_gate(self, step: JsonObject, execution_id: str) -> bool:
        entry = {"stepToken": step["stepToken"], "executionId": execution_id}
        return not step["gated"] or self._gateway.post_request("/v1/gate-entries", entry) == HTTPStatus.NO_CONTENT

    def _build_effects(self, workflow: JsonObject, index: int, execution_id: str, first_id: str) -> list[JsonObject]:
        """Returns what `execution_id` delivers, given that the store committed the execution `first_id` first."""
        build = partial(build_effect, workflow["workflowId"], index, workflow["steps"][index])
        if index == DEFECTIVE_STEP_INDEX and not workflow["awaitsDispatch"]:
            if self._variant is Variant.LOST_EFFECT:
                return []
            if self._variant is Variant.IMMEDIATE_DUPLICATE:
                return [build(execution_id), build(generate_id())]
        if execution_id == first_id or self._guarantee is Guarantee.EXACTLY_ONCE:
            return [build(first_id)]
        if self._guarantee is Guarantee.AT_MOST_ONCE:
            return []
        effect = build(execution_id)
        if self._variant is Variant.UNSTABLE_ID:
            effect["logicalId"] += UNSTABLE_ID_SEPARATOR + execution_id
        return [effect]
