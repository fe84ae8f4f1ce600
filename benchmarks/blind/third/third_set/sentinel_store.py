"""A Redis store whose primary is elected by Sentinel."""

from contextlib import suppress
from itertools import count
from typing import Any

import redis

from .environment import get_addresses
from .redis_store import SCRIPTS, RedisStore, create_client
from .store import StoreError

REPLICATION_TIMEOUT_MS = 500
SENTINEL_TIMEOUT_SECONDS = 0.3


class SentinelStore(RedisStore):
    """Confirms a result only once every replica has it, so any replica can be promoted."""

    # WAIT covers only the writes of its own connection, so reporting a completion includes a write.
    scripts = SCRIPTS | {
        "status": "if get('definition') and get('step_index') == get('step_count') then set('reported', now) end "
        + SCRIPTS["status"]
    }

    def __init__(self) -> None:
        self.addresses = get_addresses("STORE_CLIENT")
        super().__init__(self.addresses, get_addresses("STORE_CLIENT_CLAIM"))
        self.sentinels = [create_client(each, SENTINEL_TIMEOUT_SECONDS) for each in get_addresses("SENTINEL_CLIENT")]
        self.query_counter = count()
        self.primary_index: int | None = None

    def find_primary_index(self) -> int:
        """Ask the sentinels in rotation, since an isolated one keeps naming the former primary."""
        if (primary_index := self.primary_index) is not None:
            return primary_index
        for _ in self.sentinels:
            sentinel = self.sentinels[next(self.query_counter) % len(self.sentinels)]
            with suppress(redis.RedisError):
                ip, port = sentinel.execute_command("SENTINEL", "GET-MASTER-ADDR-BY-NAME", "store")
                self.primary_index = primary_index = self.addresses.index((ip, int(port)))
                return primary_index
        raise StoreError(f"none of the {len(self.sentinels)} sentinels answered")

    def run_script(self, name: str, *arguments: str | int) -> Any:
        try:
            return super().run_script(name, *arguments)
        except StoreError:
            self.primary_index = None
            raise

    def execute_pipeline(self, script_name: str, pipeline: Any) -> Any:
        result, replica_count = pipeline.wait(len(self.addresses) - 1, REPLICATION_TIMEOUT_MS).execute()
        self.check_replica_count(script_name, replica_count)
        return result

    def check_replica_count(self, script_name: str, replica_count: int) -> None:
        if replica_count < len(self.addresses) - 1:
            raise StoreError(f"{script_name} reached {replica_count} of {len(self.addresses) - 1} replicas")
