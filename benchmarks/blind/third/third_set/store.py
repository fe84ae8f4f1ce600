"""The operations that every store provides. One lease covers a workflow, and its token fences the owner's writes."""

import logging
import time
from collections.abc import Callable
from typing import Protocol, TypedDict, TypeVar

from effectcert import Workflow, WorkflowStatus

LEASE_MS = 2000
RETRY_DELAY_SECONDS = 0.1
_Result = TypeVar("_Result")


class StoreError(OSError):
    """An operation failed, and may or may not have been applied."""


class StoreRefusalError(StoreError):
    """The store answered an operation with an error."""


class Lease(TypedDict):
    workflow_id: str
    token: str


class Claim(TypedDict):
    lease: Lease
    workflow: Workflow
    step_index: int
    intent: str | None
    """The outbox entry or the start marker of step_index."""


class Store(Protocol):
    """Every operation except claim_workflow is idempotent. A bool result is False if the lease was lost."""

    def create_workflow(self, workflow: Workflow) -> None: ...

    def get_status(self, workflow_id: str) -> WorkflowStatus | None: ...

    def claim_workflow(self, token: str, workflow_id: str | None) -> Claim | None:
        """Claim step 0 of workflow_id over the claim link, or any runnable workflow if it is None."""

    def renew_leases(self, leases: list[Lease]) -> None: ...

    def confirm_lease(self, lease: Lease) -> bool: ...

    def save_intent(self, lease: Lease, step_index: int, intent: str) -> bool: ...

    def complete_step(self, lease: Lease, step_index: int, is_abandoned: bool, keeps_lease: bool) -> bool:
        """Clear the intent and advance to the next step. Unless keeps_lease, also release the lease."""

    def release_lease(self, lease: Lease) -> None: ...


def retry_operation(operation: Callable[[], _Result]) -> _Result:
    """Call operation until it raises no StoreError."""
    while True:
        try:
            return operation()
        except StoreError as error:
            logging.warning("retrying a store operation: %r", error)
            time.sleep(RETRY_DELAY_SECONDS)
