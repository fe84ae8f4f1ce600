"""An asynchronous replica serves the scan for expired leases and the test for a repeated start."""

import time
from functools import partial
from itertools import count
from typing import Any

from effectcert import Workflow

from ..environment import get_addresses
from ..redis_store import FENCE, PRELUDE, SCRIPTS, RedisStore, translate_errors
from ..store import Lease, StoreError, retry_operation
from ..worker import Worker, start_thread

SCAN_INTERVAL_SECONDS = 0.3


class ReadReplicaStore(RedisStore):
    """The replica's answers are only hints, which the primary verifies."""

    scripts = SCRIPTS | {
        "poll": "id = redis.call('ZRANGE', 'ready', 0, 0)[1] return claim()",
        "exists": "return get('definition') and 1",
        "scan": """local leases = {}
            for i, expired_id in ipairs(redis.call('ZRANGEBYSCORE', 'leases', 0, now)) do
              id = expired_id leases[i] = {id, get('token')}
            end
            return leases""",
        "expire": FENCE + "if not has_lease() then release() end",
    }

    def __init__(self) -> None:
        super().__init__(get_addresses("STORE_CLIENT"), get_addresses("STORE_CLIENT_CLAIM"))

    def read_replica(self, script_name: str, *arguments: str) -> Any:
        """Run a read-only script on the replica, or on the primary if the replica fails."""
        try:
            with translate_errors():
                return self.clients[1].eval(PRELUDE + self.scripts[script_name], 0, *arguments)
        except StoreError:
            return self.run_script(script_name, *arguments)

    def create_workflow(self, workflow: Workflow) -> None:
        if not self.read_replica("exists", workflow["workflowId"]):
            super().create_workflow(workflow)

    def expire_leases(self, uses_primary: bool) -> None:
        for workflow_id, token in self.run_script("scan") if uses_primary else self.read_replica("scan"):
            self.run_fenced_script("expire", Lease(workflow_id=workflow_id, token=token))

    def scan_periodically(self) -> None:
        # Every tenth scan uses the primary, so that a lagging replica cannot delay a recovery without bound.
        for scan_count in count(1):
            time.sleep(SCAN_INTERVAL_SECONDS)
            retry_operation(partial(self.expire_leases, scan_count % 10 == 0))


def run_host(store_type: type[ReadReplicaStore] = ReadReplicaStore) -> None:
    store = store_type()
    start_thread(store.scan_periodically)
    Worker(store).run_host()
