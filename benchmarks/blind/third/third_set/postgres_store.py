"""Leases in PostgreSQL, on the server's clock."""

import json
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import psycopg
from effectcert import Workflow, WorkflowStatus, get_claim_port, get_service_port

from .pool import Pool
from .store import LEASE_MS, Claim, Lease, StoreError, StoreRefusalError

CLAIM_COLUMNS = "id, token, definition, step_index, intent"


def open_connection(is_claim_link: bool = False) -> Any:
    port = get_claim_port("store") if is_claim_link else get_service_port("store")
    return psycopg.connect(
        f"host=127.0.0.1 port={port} user=engine dbname=engine sslmode=disable gssencmode=disable connect_timeout=2",
        autocommit=True,
        prepare_threshold=None,
    )


@contextmanager
def translate_errors() -> Iterator[None]:
    try:
        yield
    except psycopg.Error as error:
        is_refusal = error.sqlstate and error.diag.severity_nonlocalized != "FATAL"
        raise (StoreRefusalError if is_refusal else StoreError)(repr(error)) from error


def parse_claim(row: Any) -> Claim | None:
    """Convert a row that starts with CLAIM_COLUMNS."""
    if row is None:
        return None
    workflow_id, token, definition, step_index, intent, *_ = row
    lease = Lease(workflow_id=workflow_id, token=token)
    return Claim(lease=lease, workflow=json.loads(definition), step_index=step_index, intent=intent)


class PostgresStore:
    expiry_sql = f"clock_timestamp() + interval '{LEASE_MS} ms'"
    fence_sql = "token = %(token)s"

    def __init__(self) -> None:
        self.pool = Pool(open_connection, max_size=6)
        self.claim_pool = Pool(lambda: open_connection(is_claim_link=True))
        # Renewals never wait for a connection that a step uses.
        self.renewal_pool = Pool(open_connection)

    def fetch_row(self, statement: str, pool: Pool[Any] | None = None, **parameters: object) -> Any:
        with translate_errors(), (pool or self.pool).borrow_connection() as connection:
            cursor = connection.execute(statement, parameters)
            return cursor.fetchone() if cursor.description else None

    def update_owned_row(self, lease: Lease, assignments: str, condition: str = "true", **parameters: Any) -> bool:
        statement = f"""UPDATE workflows SET {assignments}
            WHERE id = %(workflow_id)s AND {self.fence_sql} AND {condition} RETURNING id"""
        return self.fetch_row(statement, **lease, **parameters) is not None

    def create_workflow(self, workflow: Workflow) -> None:
        self.fetch_row(
            """INSERT INTO workflows (id, definition, step_count, due_time)
            VALUES (%(id)s, %(definition)s, %(step_count)s, CASE WHEN %(waits)s THEN 'infinity' ELSE now() END)
            ON CONFLICT DO NOTHING""",
            id=workflow["workflowId"],
            definition=json.dumps(workflow),
            step_count=len(workflow["steps"]),
            waits=workflow["awaitsDispatch"],
        )

    def get_status(self, workflow_id: str) -> WorkflowStatus | None:
        statement = "SELECT step_index = step_count, abandoned_steps FROM workflows WHERE id = %(id)s"
        row = self.fetch_row(statement, id=workflow_id)
        return WorkflowStatus(completed=row[0], abandonedSteps=row[1]) if row else None

    def build_claim_statement(self, is_dispatch: bool, assignments: str = "", condition: str = "true") -> str:
        dispatched = "id = %(id)s AND step_index = 0 AND (token IS NULL OR due_time <= now())"
        polled = f"""id = (SELECT id FROM workflows WHERE due_time <= now() AND {condition}
            ORDER BY due_time LIMIT 1 FOR UPDATE SKIP LOCKED)"""
        return f"""UPDATE workflows SET token = %(token)s, due_time = {self.expiry_sql} {assignments}
            WHERE {dispatched if is_dispatch else polled} AND {condition} RETURNING {CLAIM_COLUMNS}"""

    def claim_workflow(self, token: str, workflow_id: str | None) -> Claim | None:
        pool = self.claim_pool if workflow_id else self.pool
        statement = self.build_claim_statement(workflow_id is not None)
        return parse_claim(self.fetch_row(statement, pool, id=workflow_id, token=token))

    def renew_leases(self, leases: list[Lease]) -> None:
        self.fetch_row(
            f"UPDATE workflows SET due_time = {self.expiry_sql} WHERE id = ANY(%(ids)s) AND token = ANY(%(tokens)s)",
            self.renewal_pool,
            ids=[lease["workflow_id"] for lease in leases],
            tokens=[lease["token"] for lease in leases],
        )

    def confirm_lease(self, lease: Lease) -> bool:
        return self.update_owned_row(lease, f"due_time = {self.expiry_sql}")

    def save_intent(self, lease: Lease, step_index: int, intent: str) -> bool:
        assignments = f"intent = %(intent)s, due_time = {self.expiry_sql}"
        return self.update_owned_row(lease, assignments, "step_index = %(index)s", index=step_index, intent=intent)

    def complete_step(self, lease: Lease, step_index: int, is_abandoned: bool, keeps_lease: bool) -> bool:
        # A retry finds step_index already advanced, and must keep the next step's intent.
        return self.update_owned_row(
            lease,
            f"""step_index = %(index)s + 1,
            intent = CASE WHEN step_index > %(index)s THEN intent END,
            abandoned_steps = CASE WHEN %(is_abandoned)s AND step_index = %(index)s
                THEN abandoned_steps || step_index ELSE abandoned_steps END,
            token = CASE WHEN %(keeps_lease)s THEN token END,
            due_time = CASE WHEN %(index)s + 1 = step_count THEN 'infinity'
                WHEN %(keeps_lease)s THEN {self.expiry_sql} ELSE now() END""",
            "step_index IN (%(index)s, %(index)s + 1)",
            index=step_index,
            is_abandoned=is_abandoned,
            keeps_lease=keeps_lease,
        )

    def release_lease(self, lease: Lease) -> None:
        self.update_owned_row(lease, "token = NULL, due_time = now()")
