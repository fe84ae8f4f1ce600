"""A SQLite service. A request is one transaction, and its response has the rows of the last statement."""

import asyncio
import os
import sqlite3
import time

from first_set import sql
from first_set.transport import JsonObject, Response, start_server, start_task

LEASE_SECONDS = 2.0
MAX_CLOCK_INCREMENT_SECONDS = 0.5


class Store:
    """Uses group commit. The lease clock excludes downtime and stalls, during which no host can renew."""

    def __init__(self) -> None:
        file = os.path.join(os.environ["EFFECTCERT_DATA_DIRECTORY"], "store.sqlite")
        self.database = sqlite3.connect(file, isolation_level=None)
        self.database.row_factory = sqlite3.Row
        self.database.executescript(sql.SCHEMA)
        self.lease_clock: float = self.database.execute("SELECT seconds FROM clock").fetchone()[0]
        self.last_request_time = time.monotonic()
        self.committed_change_count = self.database.total_changes
        self.group_commit: asyncio.Task[None] | None = None

    def commit_changes(self) -> None:
        if self.database.total_changes != self.committed_change_count:
            self.database.execute("UPDATE clock SET seconds = ?", (self.lease_clock,))
        self.database.commit()
        self.committed_change_count = self.database.total_changes

    def schedule_commit(self, delay_seconds: float) -> asyncio.Task[None]:
        async def commit_after_delay() -> None:
            await asyncio.sleep(delay_seconds)
            self.commit_changes()

        if self.group_commit is None or self.group_commit.done():
            self.group_commit = start_task(commit_after_delay())
        return self.group_commit

    async def wait_for_durability(self) -> None:
        await self.schedule_commit(0)

    async def execute_transaction(self, path: str, request: JsonObject) -> Response:
        request_time = time.monotonic()
        self.lease_clock += min(request_time - self.last_request_time, MAX_CLOCK_INCREMENT_SECONDS)
        self.last_request_time = request_time
        parameters = {**request["parameters"], "now": self.lease_clock, "expiry": self.lease_clock + LEASE_SECONDS}
        if not self.database.in_transaction:
            self.database.execute("BEGIN")
        self.database.execute("SAVEPOINT request")
        try:
            results = [self.database.execute(statement, parameters).fetchall() for statement in request["statements"]]
        except sqlite3.Error:
            self.database.execute("ROLLBACK TO request")
            raise
        finally:
            self.database.execute("RELEASE request")
        await self.wait_for_durability()
        return 200, [dict(row) for row in results[-1]]

    async def serve_requests(self) -> None:
        server = await start_server(int(os.environ["EFFECTCERT_PORT"]), self.execute_transaction)
        await server.serve_forever()
