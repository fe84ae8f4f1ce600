"""A session-level advisory lock on a dedicated connection owns a workflow."""

from typing import Any

from ..postgres_store import CLAIM_COLUMNS, PostgresStore, open_connection, parse_claim, translate_errors
from ..store import Claim, Lease
from ..worker import Worker

MAX_POLLED_WORKFLOWS = 64


class AdvisoryLockStore(PostgresStore):
    lock_sql = "pg_try_advisory_lock(hashtextextended(id, 0))"
    expiry_sql = "now()"
    # The owner's connection also locks its token, so a write on any connection can test that it is still open.
    fence_sql = "token = %(token)s AND NOT pg_try_advisory_xact_lock_shared(2, hashtext(%(token)s))"

    def __init__(self) -> None:
        super().__init__()
        self.lock_connections: dict[str, Any] = {}
        self.polling_connection: Any = None

    def claim_workflow(self, token: str, workflow_id: str | None) -> Claim | None:
        with translate_errors():
            if workflow_id:
                return self.lock_workflow(open_connection(is_claim_link=True), token, workflow_id)
            if len(self.lock_connections) >= MAX_POLLED_WORKFLOWS:
                return None
            if self.polling_connection is None or self.polling_connection.closed:
                self.polling_connection = open_connection()
            if claim := self.lock_workflow(self.polling_connection, token, None):
                self.polling_connection = None
            return claim

    def lock_workflow(self, connection: Any, token: str, workflow_id: str | None) -> Claim | None:
        condition = "id = %(id)s AND step_index = 0" if workflow_id else "due_time <= now()"
        # OFFSET 0 keeps the planner from evaluating the lock on rows that are no candidates.
        statement = f"""UPDATE workflows SET token = %(token)s, due_time = now() WHERE {condition} AND id = (
            SELECT id FROM (SELECT id FROM workflows WHERE {condition} ORDER BY due_time OFFSET 0) candidates
            WHERE {self.lock_sql} LIMIT 1) RETURNING {CLAIM_COLUMNS}, pg_advisory_lock(2, hashtext(token))"""
        try:
            claim = parse_claim(connection.execute(statement, {"id": workflow_id, "token": token}).fetchone())
            if claim:
                self.lock_connections[token] = connection
            elif workflow_id:
                connection.close()
            else:
                # The row can have completed between the scan and the update.
                connection.execute("SELECT pg_advisory_unlock_all()")
            return claim
        except BaseException:
            connection.close()
            raise

    def renew_leases(self, leases: list[Lease]) -> None:
        """Do nothing, since a lock does not expire."""

    def close_lock_connection(self, token: str) -> None:
        if connection := self.lock_connections.pop(token, None):
            connection.close()


class AdvisoryLockWorker(Worker):
    store: AdvisoryLockStore

    def forget_lease(self, token: str) -> None:
        self.store.close_lock_connection(token)
        super().forget_lease(token)


def run_host() -> None:
    AdvisoryLockWorker(AdvisoryLockStore()).run_host()
