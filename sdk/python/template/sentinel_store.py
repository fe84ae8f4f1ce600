import os
from typing import Any

import redis_store
from redis import Sentinel

REPLICA_COUNT = 2
REPLICATION_TIMEOUT_MS = 500


class Store(redis_store.Store):
    """Uses the primary that Sentinel names, and confirms an operation only once every replica has it. Thread-safe."""

    def __init__(self, lease_ms: int) -> None:
        addresses = [text.split(":") for text in os.environ["EFFECTCERT_SERVICE_SENTINEL_CLIENT_ADDRESSES"].split(",")]
        self._redis = Sentinel([(ip, int(port)) for ip, port in addresses]).master_for("store")
        self._lease_ms = lease_ms

    def _call_script(self, operation: str, workflow_id: str, owner: str, *values: str | int) -> Any:
        # WAIT covers only its own connection, so both commands go into one pipeline.
        pipeline = self._redis.pipeline(transaction=False)
        pipeline.eval(redis_store.SCRIPT, 0, operation, workflow_id, owner, self._lease_ms, *values)
        result, replica_count = pipeline.wait(REPLICA_COUNT, REPLICATION_TIMEOUT_MS).execute()
        if replica_count < REPLICA_COUNT:
            raise TimeoutError(f"{operation} reached only {replica_count} of {REPLICA_COUNT} replicas")
        return result
