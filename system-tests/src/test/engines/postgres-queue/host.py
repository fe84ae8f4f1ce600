"""A queue on PostgreSQL, whose arguments select its defects and the traffic that accompanies a step.

forgets-finished-steps  A claim does not check that its step is unfinished, so a claim that arrives late is granted.
no-renewals             A running step loses its lease or, with advisory-locks, gives up its lock.
reads-before-claim      A claim first reads whether the step is free.
advisory-locks          A session lock owns the workflow, and no lease does.
fatal-error             The server ends one connection of a held step, with a request pending.
refused-login           A held step fills the server until a login is refused.
cancel-requests         Each running step sends CancelRequests.
starts-tls              The host begins one TLS handshake with the server.
"""

import json
import logging
import socket
import ssl
import sys
import time
from contextlib import suppress
from threading import Event, Thread
from uuid import uuid4

from effectcert import GatewayClient, get_service_port, serve_host
from postgres import Connection, DatabaseError

OPTIONS = set(sys.argv[1:])
LEASE = "get_lease()"
RENEWAL_INTERVAL_SECONDS = 0.3
POLL_INTERVAL_SECONDS = 0.05
FAILURE_TICK = 5
TERMINATION = "SELECT pg_terminate_backend(pg_backend_pid()), pg_sleep(1)"

gateway = GatewayClient(1.0)
port = get_service_port("store")
polls, statuses = Connection(port), Connection(port)


class Execution:
    """One attempt to claim a workflow at step_index and to run its remaining steps, on a connection of its own."""

    def __init__(self, workflow_id, step_index, connection):
        self.workflow_id, self.step_index, self.connection = workflow_id, step_index, connection
        self.owner = uuid4().hex
        self.is_unfinished = f"EXISTS (SELECT FROM workflows WHERE id = '{workflow_id}' AND step_index = {step_index})"

    def claim_step(self):
        if "advisory-locks" in OPTIONS:
            lock = f"/* claim */ WITH key AS (SELECT hashtext('{self.workflow_id}') AS value) "
            lock += "SELECT 1 FROM key WHERE pg_try_advisory_lock(value)"
            return bool(
                self.connection.fetch_rows(lock) and self.connection.fetch_rows(f"SELECT 1 WHERE {self.is_unfinished}")
            )
        if "reads-before-claim" in OPTIONS and self.connection.fetch_rows(
            f"SELECT 1 FROM claims WHERE id = '{self.workflow_id}' AND expires_at > now()"
        ):
            return False
        step = -1 if "forgets-finished-steps" in OPTIONS else self.step_index
        return self.connection.fetch_rows(f"SELECT claim_step('{self.workflow_id}', '{self.owner}', {step})") == [["t"]]

    def run_steps(self):
        has_ended = Event()
        Thread(target=self.accompany_steps, args=[has_ended], daemon=True).start()
        try:
            [[definition]] = self.connection.fetch_rows(
                f"SELECT definition FROM workflows WHERE id = '{self.workflow_id}'"
            )
            steps = json.loads(definition)["steps"]
            for index in range(self.step_index, len(steps)):
                gateway.run_step(steps[index], f"{self.workflow_id}/{index}")
                if not self.complete_step(index, index == len(steps) - 1):
                    return
        finally:
            has_ended.set()

    def complete_step(self, index, is_last):
        is_owner = f"EXISTS (SELECT FROM claims WHERE id = '{self.workflow_id}' AND owner = '{self.owner}')"
        return self.connection.fetch_rows(
            f"""UPDATE workflows SET step_index = {index + 1}, completed = {is_last}
            WHERE id = '{self.workflow_id}' AND step_index = {index}
            AND {"true" if "advisory-locks" in OPTIONS else is_owner} RETURNING 1"""
        )

    def accompany_steps(self, has_ended):
        """Renew the lease. Only a step that the harness holds runs for long enough to meet the failures."""
        renewals = Connection(port)
        tick_count = 0
        while not has_ended.wait(RENEWAL_INTERVAL_SECONDS):
            tick_count += 1
            with suppress(OSError, DatabaseError):
                if "no-renewals" not in OPTIONS and "advisory-locks" not in OPTIONS:
                    renewals.fetch_rows(
                        f"""UPDATE claims SET expires_at = now() + {LEASE}
                        WHERE id = '{self.workflow_id}' AND owner = '{self.owner}'"""
                    )
                if "cancel-requests" in OPTIONS:
                    self.connection.cancel_statement()
                if tick_count == FAILURE_TICK and self.mark_failed() and self.provoke_failures(renewals):
                    break
        renewals.close()

    def mark_failed(self):
        return self.connection.fetch_rows(
            f"UPDATE workflows SET has_failed = true WHERE id = '{self.workflow_id}' AND NOT has_failed RETURNING 1"
        )

    def provoke_failures(self, renewals):
        """Return whether the execution has lost a connection that it needs, and so stops renewing its lease."""
        if "refused-login" in OPTIONS:
            fill_server()
        if "advisory-locks" in OPTIONS and "no-renewals" in OPTIONS:
            self.connection.fetch_rows("SELECT 1; SELECT pg_advisory_unlock_all()")
        if "fatal-error" not in OPTIONS:
            return False
        # A defective execution loses a connection that it does not need.
        needed = self.connection if "advisory-locks" in OPTIONS else renewals
        with suppress(DatabaseError):
            (Connection(port) if "no-renewals" in OPTIONS else needed).fetch_rows(TERMINATION)
        return True


class Host:
    def start_workflow(self, workflow):
        statuses.fetch_rows(
            f"""INSERT INTO workflows (id, definition, is_released)
            VALUES ('{workflow["workflowId"]}', $json${json.dumps(workflow)}$json$, {not workflow["awaitsDispatch"]})
            ON CONFLICT DO NOTHING"""
        )

    def get_status(self, workflow_id):
        rows = statuses.fetch_rows(f"SELECT completed FROM workflows WHERE id = '{workflow_id}'")
        return {"completed": rows[0][0] == "t"} if rows else None

    def execute_dispatch(self, dispatch):
        workflow_id = dispatch["workflow"]["workflowId"]
        execution = Execution(workflow_id, 0, Connection(port))
        try:
            is_unfinished = execution.connection.fetch_rows(f"SELECT 1 WHERE {execution.is_unfinished}")
            if gateway.probe_claim(
                dispatch["dispatchId"], f"{workflow_id}/0", lambda: execution.claim_step() and is_unfinished
            ):
                statuses.fetch_rows(f"UPDATE workflows SET is_released = true WHERE id = '{workflow_id}'")
                execution.run_steps()
        finally:
            execution.connection.close()


def fill_server():
    connections = []
    with suppress(DatabaseError):
        while True:
            connections.append(Connection(port))
            connections[-1].fetch_rows("SELECT 1")
    for connection in connections:
        connection.close()


def execute_assignment(workflow_id, step_index):
    execution = Execution(workflow_id, int(step_index), Connection(port))
    try:
        if execution.claim_step():
            execution.run_steps()
    except (OSError, DatabaseError) as error:
        logging.warning("the execution of %s failed: %r", workflow_id, error)
    finally:
        execution.connection.close()


if "starts-tls" in OPTIONS:
    with suppress(OSError), socket.create_connection(("127.0.0.1", port)) as plain_socket:
        ssl.create_default_context().wrap_socket(plain_socket, server_hostname="store")
Thread(target=serve_host, args=[Host()], daemon=True).start()
while True:
    with suppress(OSError, DatabaseError):
        for assignment in polls.fetch_rows(
            f"""UPDATE workflows SET assigned_until = now() + {LEASE} WHERE id IN (
            SELECT id FROM workflows WHERE is_released AND NOT completed AND coalesce(assigned_until < now(), true)
            AND id NOT IN (SELECT id FROM claims WHERE expires_at > now())
            AND NOT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = hashtext(id)::oid)
            FOR UPDATE SKIP LOCKED) RETURNING id, step_index"""
        ):
            Thread(target=execute_assignment, args=assignment, daemon=True).start()
    time.sleep(POLL_INTERVAL_SECONDS)
