import json
from threading import Lock
from typing import Any

import psycopg
from effectcert import Workflow, WorkflowStatus


class Store:
    """The queue's operations on the table of postgresql.sql, over one connection. Thread-safe."""

    def __init__(self, port: int, lease_ms: int) -> None:
        self._url = f"postgresql://engine@127.0.0.1:{port}/engine?sslmode=disable&gssencmode=disable"
        self._lease = f"{lease_ms} ms"
        self._connection: psycopg.Connection[Any] | None = None
        self._lock = Lock()

    def insert_workflow(self, workflow: Workflow) -> None:
        self._fetch_row(
            """INSERT INTO workflows (id, definition, due_at)
               VALUES (%(id)s, %(definition)s, CASE WHEN NOT %(awaits_dispatch)s THEN now() END)
               ON CONFLICT DO NOTHING RETURNING id""",
            id=workflow["workflowId"],
            definition=json.dumps(workflow),
            awaits_dispatch=workflow["awaitsDispatch"],
        )

    def get_status(self, workflow_id: str) -> WorkflowStatus | None:
        row = self._fetch_row("SELECT completed FROM workflows WHERE id = %(id)s", id=workflow_id)
        return {"completed": row[0]} if row else None

    def claim_workflow(self, owner: str, workflow_id: str = "") -> tuple[Workflow, int] | None:
        """Claim workflow_id or, without it, any workflow that is due. Return it and the index of its next step."""
        row = self._fetch_row(
            """UPDATE workflows SET owner = %(owner)s, due_at = now() + %(lease)s WHERE id = (
                 SELECT id FROM workflows WHERE NOT completed
                 AND (%(id)s = '' AND due_at <= now() OR id = %(id)s AND coalesce(due_at <= now(), true))
                 ORDER BY due_at LIMIT 1 FOR UPDATE SKIP LOCKED)
               RETURNING definition, step_index""",
            id=workflow_id,
            owner=owner,
        )
        return (row[0], row[1]) if row else None

    def renew_lease(self, workflow_id: str, owner: str) -> None:
        self._fetch_row(
            "UPDATE workflows SET due_at = now() + %(lease)s WHERE id = %(id)s AND owner = %(owner)s RETURNING id",
            id=workflow_id,
            owner=owner,
        )

    def complete_step(self, workflow_id: str, owner: str, step_index: int, is_last: bool) -> bool:
        """Return False if the workflow has another owner."""
        row = self._fetch_row(
            """UPDATE workflows SET step_index = %(next_index)s, completed = %(is_last)s, due_at = now() + %(lease)s
               WHERE id = %(id)s AND owner = %(owner)s RETURNING id""",
            id=workflow_id,
            owner=owner,
            next_index=step_index + 1,
            is_last=is_last,
        )
        return row is not None

    def _fetch_row(self, statement: str, **parameters: object) -> Any:
        with self._lock:
            if self._connection is None or self._connection.closed:
                self._connection = psycopg.connect(self._url, autocommit=True, prepare_threshold=None)
            return self._connection.execute(statement, {**parameters, "lease": self._lease}).fetchone()
