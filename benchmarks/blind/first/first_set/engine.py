"""The host side of the engine contract, and the claim life cycle that all architectures share."""

import asyncio
import json
import os
import signal
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Coroutine, Iterator, Sequence
from contextlib import contextmanager, suppress
from importlib import import_module
from typing import Any, Literal, NamedTuple
from urllib.parse import unquote, urlsplit

from first_set import sql
from first_set.store import Store
from first_set.transport import HttpClient, JsonObject, Response, start_server, start_task

Outcome = Literal["completed", "abandoned"]

RENEWAL_INTERVAL_SECONDS = 0.4
POLL_INTERVAL_SECONDS = 0.5
SUBMITTER_PRIORITY_SECONDS = 1.0  # Polls skip a new workflow for this long, while its submitting host claims it.
STORE_TIMEOUT_SECONDS = 5.0
ACK_TIMEOUTS_SECONDS = (1.0, 2.0, *[3.0] * 14)
TRANSACTION_PATH = "/transactions"


class OwnershipLostError(Exception):
    """The executor no longer owns its task and must stop."""


class Claim(NamedTuple):
    workflow_id: str
    token: str
    step_index: int
    step: JsonObject
    request_time: float
    """The monotonic time before the request that granted the claim."""


def generate_id() -> str:
    return os.urandom(16).hex()


def get_logical_id(workflow_id: str, step_index: int) -> str:
    return f"{workflow_id}/{step_index}"


async def run_periodically(action: Callable[[], Coroutine[Any, Any, None]], interval_seconds: float) -> None:
    while True:
        await action()
        await asyncio.sleep(interval_seconds)


class Engine(ABC):
    store_class: type[Store] = Store
    drain_timeout_seconds = 20.0
    renews_when_idle = False
    initial_step_condition = "step_index = 0"
    duplicate_start_condition = "EXISTS (SELECT 1 FROM workflows WHERE id = :workflow_id)"
    claimable_condition = "state = 'available' OR (state = 'running' AND expiry < :now)"
    renewal_statement = f"UPDATE tasks SET expiry = :expiry WHERE {sql.LISTED_TASKS}"
    after_claim_statements: tuple[str, ...] = ()

    def __init__(self) -> None:
        gateway_url = urlsplit(os.environ["EFFECTCERT_GATEWAY_URL"])
        self.gateway = HttpClient(gateway_url.port or 80, os.environ["EFFECTCERT_GATEWAY_TOKEN"])
        self.gateway_prefix = f"{gateway_url.path}/v1"
        self.store_link = HttpClient(int(os.environ["EFFECTCERT_SERVICE_STORE_PORT"]))
        self.claim_link = HttpClient(int(os.environ["EFFECTCERT_SERVICE_STORE_CLAIM_PORT"]))
        self.session = json.dumps([int(os.environ[f"EFFECTCERT_{name}"]) for name in ("HOST_ID", "INCARNATION")])
        self.active_tokens: list[str] = []
        self.stop_requested = asyncio.Event()

    # Store access

    def build_transaction(self, statements: Sequence[str], **parameters: Any) -> JsonObject:
        return {"parameters": {**parameters, "session": self.session}, "statements": statements}

    async def execute_sql(
        self, statements: Sequence[str], link: HttpClient | None = None, **parameters: Any
    ) -> list[JsonObject]:
        """Execute statements in one transaction, retrying until the store replies."""
        transaction = self.build_transaction(statements, **parameters)
        return list(await (link or self.store_link).retry_request(TRANSACTION_PATH, transaction, STORE_TIMEOUT_SECONDS))

    async def execute_for_claim(self, claim: Claim, *statements: str, **parameters: Any) -> list[JsonObject]:
        parameters.update(workflow_id=claim.workflow_id, token=claim.token, step_index=claim.step_index)
        return await self.execute_sql(statements, **parameters)

    async def request_claim(
        self, statements: Sequence[str], workflow_id: str, token: str, **parameters: Any
    ) -> Claim | None:
        """Return a claim of the step that the last of statements selects, if any."""
        request_time = time.monotonic()
        for row in await self.execute_sql(statements, workflow_id=workflow_id, token=token, **parameters):
            return Claim(workflow_id, token, row["step_index"], json.loads(row["definition"]), request_time)
        return None

    # Ownership

    def create_token(self, workflow_id: str) -> str:
        return generate_id()

    @contextmanager
    def register_token(self, workflow_id: str) -> Iterator[str]:
        """Yield a token whose claim is renewed until the context exits."""
        token = self.create_token(workflow_id)
        self.active_tokens.append(token)
        try:
            yield token
        finally:
            self.active_tokens.remove(token)

    def build_candidate_query(self, link: HttpClient) -> str:
        condition = self.claimable_condition
        if link is self.claim_link:
            condition = f"step_index = 0 AND (state = 'undispatched' OR {condition})"
        return f"SELECT id FROM tasks WHERE workflow_id = :workflow_id AND ({condition}) LIMIT 1"

    async def claim_task(self, workflow_id: str, token: str, link: HttpClient) -> Claim | None:
        assignment = f"""
            {sql.ASSIGN_TASKS} WHERE id = ({self.build_candidate_query(link)})
            AND NOT EXISTS (SELECT 1 FROM tasks WHERE token = :token)"""
        statements = [assignment, *self.after_claim_statements, sql.SELECT_CLAIM]
        return await self.request_claim(statements, workflow_id, token, link=link)

    async def confirm_ownership(self, claim: Claim) -> bool:
        """Revalidate claim if its grant is older than a renewal interval, as after a pause or a late reply."""
        request_time = claim.request_time
        max_age_seconds = RENEWAL_INTERVAL_SECONDS
        while time.monotonic() - request_time > max_age_seconds:
            request_time = time.monotonic()
            # This limit is below the lease, and allows progress on a link with high latency.
            max_age_seconds = 4 * RENEWAL_INTERVAL_SECONDS
            tokens = json.dumps([claim.token])
            if not await self.execute_for_claim(claim, self.renewal_statement, sql.SELECT_CLAIM, tokens=tokens):
                return False
        return True

    async def release_claims(self, tokens: list[str]) -> None:
        await self.execute_sql([f"{sql.REQUEUE_TASKS} WHERE {sql.LISTED_TASKS}"], tokens=json.dumps(tokens))

    def get_renewable_tokens(self) -> list[str]:
        return self.active_tokens

    async def renew_claims(self) -> None:
        if (tokens := self.get_renewable_tokens()) or self.renews_when_idle:
            transaction = self.build_transaction([self.renewal_statement], tokens=json.dumps(tokens))
            await self.store_link.send_request(TRANSACTION_PATH, transaction, STORE_TIMEOUT_SECONDS)

    async def run_renewal_loop(self) -> None:
        """Start each renewal in its own task, so that a lost reply does not delay the next renewal."""

        async def attempt_renewal() -> None:
            with suppress(OSError):
                await self.renew_claims()

        while True:
            start_task(attempt_renewal())
            await asyncio.sleep(RENEWAL_INTERVAL_SECONDS)

    # Steps

    async def run_step_body(self, claim: Claim) -> JsonObject:
        """Return the effect of a new execution without sending it."""
        execution = {"stepToken": claim.step["stepToken"], "executionId": generate_id()}
        if claim.step["gated"]:
            await self.call_gateway("gate-entries", execution)
        logical_id = get_logical_id(claim.workflow_id, claim.step_index)
        return {**execution, "logicalId": logical_id, "deliveryId": generate_id(), "payload": claim.step["payload"]}

    async def call_gateway(self, resource: str, body: JsonObject) -> None:
        await self.gateway.retry_request(f"{self.gateway_prefix}/{resource}", body)

    async def attempt_delivery(self, claim: Claim, effect: JsonObject, timeout: float) -> None:
        await self.gateway.send_request(f"{self.gateway_prefix}/effects", effect, timeout)

    async def deliver_effect(self, claim: Claim, effect: JsonObject) -> Outcome:
        for attempt_count, timeout in enumerate(ACK_TIMEOUTS_SECONDS, 1):
            with suppress(OSError):
                await self.attempt_delivery(claim, effect, timeout)
                return "completed"
            await asyncio.sleep(min(0.1 * attempt_count, 1.0))
        return "abandoned"

    async def execute_step(self, claim: Claim) -> Outcome:
        return await self.deliver_effect(claim, await self.run_step_body(claim))

    @abstractmethod
    async def finish_step(self, claim: Claim, outcome: Outcome) -> Claim | None:
        """Record outcome, and return the next claim if the same executor continues."""

    async def run_claim(self, claim: Claim) -> None:
        current_claim: Claim | None = claim
        with suppress(OwnershipLostError):
            while current_claim and await self.confirm_ownership(current_claim):
                current_claim = await self.finish_step(current_claim, await self.execute_step(current_claim))

    # Executors

    async def run_executor(self, workflow_id: str) -> None:
        if self.stop_requested.is_set():
            return
        with self.register_token(workflow_id) as token:
            if claim := await self.claim_task(workflow_id, token, self.store_link):
                await self.run_claim(claim)

    async def execute_dispatch(self, dispatch_id: str, workflow_id: str) -> None:
        entry = {"dispatchId": dispatch_id, "logicalId": get_logical_id(workflow_id, 0)}
        await self.call_gateway("claim-entries", entry)
        with self.register_token(workflow_id) as token:
            claim = await self.claim_task(workflow_id, token, self.claim_link)
            await self.call_gateway("claim-results", {"dispatchId": dispatch_id, "won": claim is not None})
            if claim:
                await self.run_claim(claim)

    async def poll_tasks(self) -> None:
        query = f"SELECT workflow_id FROM tasks WHERE ({self.claimable_condition}) AND expiry < :now LIMIT 64"
        for row in await self.execute_sql([query]):
            start_task(self.run_executor(row["workflow_id"]))

    # Host API and life cycle

    async def insert_workflow(self, workflow: JsonObject) -> bool:
        """Return whether workflow is new. After a lost reply the result is False, and a poll finds its tasks."""
        insert_initial_tasks = f"""
            {sql.INSERT_TASKS}
            SELECT workflow_id, step_index, iif(:awaits_dispatch AND step_index = 0, 'undispatched', 'available'),
                NULL, :now + {SUBMITTER_PRIORITY_SECONDS}
            FROM steps WHERE workflow_id = :workflow_id AND {self.initial_step_condition}
            AND NOT {self.duplicate_start_condition}"""
        rows = await self.execute_sql(
            [sql.INSERT_STEPS, insert_initial_tasks, sql.INSERT_WORKFLOW],
            workflow_id=workflow["workflowId"],
            steps=json.dumps(workflow["steps"]),
            awaits_dispatch=workflow["awaitsDispatch"],
        )
        return bool(rows)

    async def get_status(self, workflow_id: str) -> Response:
        query = """
            SELECT count(*) - count(outcome) AS pending_count,
                json_group_array(step_index) FILTER (WHERE outcome = 'abandoned') AS abandoned_steps
            FROM steps WHERE workflow_id = :workflow_id GROUP BY workflow_id"""
        for row in await self.execute_sql([query], workflow_id=workflow_id):
            return 200, {"completed": row["pending_count"] == 0, "abandonedSteps": json.loads(row["abandoned_steps"])}
        return 404, {}

    async def route_request(self, path: str, body: JsonObject) -> Response:
        if path == "/v1/health":
            return 200, {}
        if path == "/v1/workflows":
            if await self.insert_workflow(body) and not body["awaitsDispatch"]:
                start_task(self.run_executor(body["workflowId"]))
            return 200, {}
        if path == "/v1/dispatches":
            start_task(self.execute_dispatch(body["dispatchId"], body["workflow"]["workflowId"]))
            return 202, {}
        if path.startswith("/v1/workflows/"):
            return await self.get_status(unquote(path.removeprefix("/v1/workflows/")))
        return 404, {}

    async def start_host(self) -> None:
        self.renewal_task = start_task(self.run_renewal_loop())
        start_task(run_periodically(self.poll_tasks, POLL_INTERVAL_SECONDS))

    async def drain_executors(self) -> None:
        """Wait up to drain_timeout_seconds for active executors, whose claims are still renewed."""
        deadline = time.monotonic() + self.drain_timeout_seconds
        while self.active_tokens and time.monotonic() < deadline:
            await asyncio.sleep(0.05)

    async def serve_requests(self) -> None:
        await self.start_host()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, self.stop_requested.set)
        await start_server(int(os.environ["EFFECTCERT_PORT"]), self.route_request)
        await self.stop_requested.wait()
        await self.drain_executors()
        # Exit without another iteration of the event loop, so that no executor runs after the drain.
        os._exit(0)


def load_engine_class(module_name: str) -> type[Engine]:
    """Return the subclass of Engine that first_set.<module_name> defines."""
    module = import_module(f"first_set.{module_name}")
    for value in vars(module).values():
        if isinstance(value, type) and issubclass(value, Engine) and value.__module__ == module.__name__:
            return value
    raise LookupError(f"module {module.__name__} defines no subclass of Engine")
