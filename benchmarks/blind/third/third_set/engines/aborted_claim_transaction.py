"""Defect: a failed audit insert is only logged. It has aborted the claim's transaction, so COMMIT rolls back."""

import logging

import psycopg

from ..postgres_store import PostgresStore, parse_claim, translate_errors
from ..store import Claim
from ..worker import Worker


class AuditedClaimStore(PostgresStore):
    def claim_workflow(self, token: str, workflow_id: str | None) -> Claim | None:
        pool = self.claim_pool if workflow_id else self.pool
        statement = self.build_claim_statement(workflow_id is not None)
        with translate_errors(), pool.borrow_connection() as connection, connection.transaction():
            claim = parse_claim(connection.execute(statement, {"id": workflow_id, "token": token}).fetchone())
            if claim:
                try:
                    connection.execute("INSERT INTO claim_audit VALUES (%(workflow_id)s, %(token)s)", claim["lease"])
                except psycopg.Error as error:
                    logging.warning("cannot audit the claim of %s: %r", claim["lease"]["workflow_id"], error)
            return claim


def run_host() -> None:
    Worker(AuditedClaimStore()).run_host()
