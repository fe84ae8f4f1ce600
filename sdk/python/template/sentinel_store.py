import os
from typing import Any

import redis_store
from effectcert import WorkflowStatus
from redis import Sentinel

REPLICA_COUNT = 2
REPLICATION_TIMEOUT_MS = 500
# A failover must not undo a completion that was reported. WAIT covers only writes, so the script writes it again.
STATUS_SCRIPT = """
local completed = redis.call('HGET', KEYS[1], 'completed')
if completed == '1' then redis.call('HSET', KEYS[1], 'completed', 1) end
return completed
"""


class Store(redis_store.Store):
    """Uses the primary that Sentinel names, and confirms an operation only once every replica has it. Thread-safe."""

    def __init__(self, lease_ms: int) -> None:
        addresses = [text.split(":") for text in os.environ["EFFECTCERT_SERVICE_SENTINEL_CLIENT_ADDRESSES"].split(",")]
        self._redis = Sentinel([(ip, int(port)) for ip, port in addresses]).master_for("store")
        self._lease_ms = lease_ms

    def get_status(self, workflow_id: str) -> WorkflowStatus | None:
        completed = self._confirm_command("get_status", "EVAL", STATUS_SCRIPT, 1, workflow_id)
        return None if completed is None else {"completed": completed == b"1"}

    def _call_script(self, operation: str, workflow_id: str, owner: str, *values: str | int) -> Any:
        arguments = (operation, workflow_id, owner, self._lease_ms, *values)
        return self._confirm_command(operation, "EVAL", redis_store.SCRIPT, 0, *arguments)

    def _confirm_command(self, operation: str, *command: str | int) -> Any:
        # WAIT covers only its own connection, so both commands go into one pipeline.
        pipeline = self._redis.pipeline(transaction=False)
        pipeline.execute_command(*command)
        result, replica_count = pipeline.wait(REPLICA_COUNT, REPLICATION_TIMEOUT_MS).execute()
        if replica_count < REPLICA_COUNT:
            raise TimeoutError(f"{operation} reached only {replica_count} of {REPLICA_COUNT} replicas")
        return result
