"""Defect: only starts and claims wait for the replicas, so a failover can roll back a reported completion."""

from typing import Any

from ..sentinel_store import SentinelStore
from ..worker import Worker


class PartlyConfirmedStore(SentinelStore):
    def execute_pipeline(self, script_name: str, pipeline: Any) -> Any:
        if script_name in ("create", "dispatch", "poll"):
            return super().execute_pipeline(script_name, pipeline)
        return pipeline.execute()[0]


def run_host() -> None:
    Worker(PartlyConfirmedStore()).run_host()
