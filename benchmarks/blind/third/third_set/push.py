"""What the engines with `assignment: server` share. The server's members keep their state in PostgreSQL."""

import os
from collections.abc import Callable, Mapping
from typing import Any

from effectcert import Dispatch, GatewayClient, Workflow, WorkflowStatus

from .environment import get_addresses, get_host_id, get_member_address
from .postgres_store import CLAIM_COLUMNS, PostgresStore, parse_claim
from .rpc import RpcClient, serve_methods
from .store import Claim, Lease, StoreError
from .worker import ACK_TIMEOUT_SECONDS

WORKER_PORT = 24081
CALL_TIMEOUT_SECONDS = 3.0
RENEWAL_TIMEOUT_SECONDS = 0.7
SERVER_METHODS = [
    "create_workflow",
    "submit_workflow",
    "get_status",
    "accept_assignment",
    "renew_leases",
    "confirm_lease",
    "save_intent",
    "complete_step",
    "release_lease",
]


class ServerStore(PostgresStore):
    def submit_workflow(self, workflow_id: str) -> bool:
        """Make step 0 runnable, and return whether this was the first submission."""
        statement = """UPDATE workflows SET due_time = now()
            WHERE id = %(id)s AND step_index = 0 AND due_time = 'infinity' RETURNING id"""
        return self.fetch_row(statement, id=workflow_id) is not None

    def accept_assignment(self, assignment: Lease, host_token: str) -> Claim | None:
        """Replace the assignment's token with host_token, so that at most one host accepts it."""
        statement = f"""UPDATE workflows SET token = %(host_token)s, due_time = {self.expiry_sql}
            WHERE id = %(id)s AND token IN (%(token)s, %(host_token)s) RETURNING {CLAIM_COLUMNS}"""
        return parse_claim(
            self.fetch_row(statement, id=assignment["workflow_id"], token=assignment["token"], host_token=host_token)
        )

    def serve_hosts(self) -> None:
        serve_methods(get_member_address("SERVER_CLIENT"), {name: getattr(self, name) for name in SERVER_METHODS})


def create_host_clients() -> list[RpcClient]:
    return [RpcClient((ip, WORKER_PORT)) for ip in os.environ["EFFECTCERT_HOST_IPS"].split(",")]


def serve_server(methods: Mapping[str, Callable[..., object]]) -> None:
    serve_methods((os.environ["EFFECTCERT_IP"], WORKER_PORT), methods)


class RemoteStore:
    """A host's client of the server. It uses one member until a call fails, and then the next."""

    def __init__(self) -> None:
        self.members = [RpcClient(address) for address in get_addresses("SERVER_CLIENT")]
        self.claim_members = [RpcClient(address) for address in get_addresses("SERVER_CLIENT_CLAIM")]
        self.member_index = get_host_id() % len(self.members)
        self.gateway = GatewayClient(ACK_TIMEOUT_SECONDS)

    def call_member(self, name: str, *arguments: object) -> Any:
        member_index = self.member_index
        try:
            if name == "submit_workflow":
                return self.claim_members[member_index].call_method(None, name, *arguments)
            timeout_seconds = RENEWAL_TIMEOUT_SECONDS if name == "renew_leases" else CALL_TIMEOUT_SECONDS
            return self.members[member_index].call_method(timeout_seconds, name, *arguments)
        except StoreError:
            if self.member_index == member_index:
                self.member_index = (member_index + 1) % len(self.members)
            raise

    def submit_dispatch(self, dispatch: Dispatch) -> None:
        workflow_id = dispatch["workflow"]["workflowId"]
        self.gateway.probe_claim(
            dispatch["dispatchId"], f"{workflow_id}/0", lambda: self.call_member("submit_workflow", workflow_id)
        )

    def create_workflow(self, workflow: Workflow) -> None:
        self.call_member("create_workflow", workflow)

    def get_status(self, workflow_id: str) -> WorkflowStatus | None:
        status: WorkflowStatus | None = self.call_member("get_status", workflow_id)
        return status

    def claim_workflow(self, token: str, workflow_id: str | None) -> Claim | None:
        """Return None, since only the server selects a step's host."""
        return None

    def renew_leases(self, leases: list[Lease]) -> None:
        self.call_member("renew_leases", leases)

    def confirm_lease(self, lease: Lease) -> bool:
        return bool(self.call_member("confirm_lease", lease))

    def save_intent(self, lease: Lease, step_index: int, intent: str) -> bool:
        return bool(self.call_member("save_intent", lease, step_index, intent))

    def complete_step(self, lease: Lease, step_index: int, is_abandoned: bool, keeps_lease: bool) -> bool:
        return bool(self.call_member("complete_step", lease, step_index, is_abandoned, keeps_lease))

    def release_lease(self, lease: Lease) -> None:
        self.call_member("release_lease", lease)
