"""Defect: the pipeline of a fenced write returns an error reply as a value, which the host takes for true."""

from typing import Any

from ..redis_store import RedisStore
from .correct_late_marker import LateMarkerWorker


class UncheckedPipelineStore(RedisStore):
    def execute_pipeline(self, script_name: str, pipeline: Any) -> Any:
        return pipeline.execute(raise_on_error=script_name not in ("save_intent", "complete"))[0]


def run_host() -> None:
    LateMarkerWorker(UncheckedPipelineStore()).run_host()
