"""One workflow of three gated steps on a deployment, and the judgement of its effects."""

import json
import time
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from typing import Any

from effectcert import Step, Workflow

from .deployment import Deployment
from .gateway import EFFECT, GATE
from .node import Node, require_condition

STEP_COUNT = 3
STATUS_PATH = "/v1/workflows/workflow"
QUIET_SECONDS = 3


class Trial:
    def __init__(self, deployment: Deployment) -> None:
        self.deployment = deployment
        self.gateway = deployment.gateway
        self.steps = [
            Step(stepToken=f"step-{index}", payload="payload", dependsOn=[index - 1] if index else [], gated=True)
            for index in range(STEP_COUNT)
        ]
        self.workflow = Workflow(workflowId="workflow", awaitsDispatch=False, steps=self.steps)
        self.lost_step_indexes: set[int] = set()
        """The steps of which the trigger destroys one execution."""

    def send_request(self, host_id: int, path: str, body: object = None) -> Any:
        """Return the response's body, or None unless its status is 2xx."""
        connection = HTTPConnection(*self.deployment.hosts[host_id].address, timeout=5)
        with closing(connection), suppress(OSError, HTTPException):
            connection.request("GET" if body is None else "POST", path, None if body is None else json.dumps(body))
            response = connection.getresponse()
            return json.load(response) if response.status < 300 else None
        return None

    def post_request(self, path: str, body: object, host_id: int = 0) -> None:
        require_condition(f"POST {path}", lambda: self.send_request(host_id, path, body) is not None)

    def start_workflow(self) -> None:
        self.post_request("/v1/workflows", self.workflow)

    def hold_responses(self, path: str, step_index: int) -> None:
        self.gateway.held_requests.add((path, f"step-{step_index}"))

    def release_responses(self) -> None:
        self.gateway.held_requests.clear()

    def run_until_held(self, path: str, step_index: int) -> int:
        """Start the workflow, withhold the response to that step's request to path, and return its sender's id."""
        self.hold_responses(path, step_index)
        self.start_workflow()
        return self.gateway.wait_for_request(path, f"step-{step_index}")

    def run_until_gate(self, step_index: int) -> Node:
        return self.deployment.hosts[self.run_until_held(GATE, step_index)]

    def run_until_effect(self, step_index: int) -> Node:
        return self.deployment.hosts[self.run_until_held(EFFECT, step_index)]

    def is_completed(self) -> bool:
        return bool((self.send_request(0, STATUS_PATH) or {}).get("completed"))

    def find_violations(self) -> list[str]:
        """Let the workflow finish, and describe each violation of the manifest's guarantee."""
        self.release_responses()
        require_condition("the completion", self.is_completed)
        violations = []
        time.sleep(QUIET_SECONDS)
        abandoned_steps = (self.send_request(0, STATUS_PATH) or {}).get("abandonedSteps", [])
        guarantee = self.deployment.manifest["guarantee"]
        for index, step in enumerate(self.steps):
            effects = [effect for effect in self.gateway.effects if effect["stepToken"] == step["stepToken"]]
            execution_count = len({(effect["deliveryId"], effect["executionId"]) for effect in effects})
            is_lost = index in self.lost_step_indexes
            if execution_count > (2 if is_lost and guarantee == "effectively-once" else 1):
                violations.append(f"step {index} has {execution_count} effects")
            if not effects and not (is_lost and guarantee == "at-most-once" and index in abandoned_steps):
                violations.append(f"step {index} has no effect")
            if len(logical_ids := {effect["logicalId"] for effect in effects}) > 1:
                violations.append(f"step {index} has {len(logical_ids)} logical ids")
        return violations
