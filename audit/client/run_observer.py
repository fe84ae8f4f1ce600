"""Reads every run's status and verdict repeatedly from every coordinator, and records the responses."""

import json
import random
import sys
import threading
import time
from http import HTTPStatus

from audit.checker.bundle import compute_digest
from audit.client.lab_api import LabApi, Response
from audit.client.record_log import RecordLog
from audit.engine.settings import JsonObject

POLL_INTERVAL_S = 0.3
# Reading every ended run in each poll would delay the reads that bound the time of a seal.
ENDED_RUNS_PER_POLL = 6
STAGES = (
    *("queued", "starting", "services", "hosts", "controls", "races", "scenarios"),
    *("load", "healing", "experiments", "quiet", "judging", "publishing", "reporting"),
)


def has_ended(status: JsonObject) -> bool:
    return "completion" in status or status.get("state") == "cancelled"


def get_stage(status: JsonObject) -> str:
    return str(status.get("progress", {}).get("stage", "queued"))


def has_reached_stage(status: JsonObject, stage: str) -> bool:
    return has_ended(status) or get_stage(status) in STAGES[STAGES.index(stage) :]


class RunObserver:
    """Each coordinator has its own polling thread, so a deposed one is still asked and its stale reads are recorded."""

    def __init__(self, api: LabApi, log: RecordLog) -> None:
        self._api = api
        self._log = log
        self._lock = threading.Lock()
        self._statuses: dict[str, JsonObject] = {}

    def add_run(self, run_id: str) -> None:
        with self._lock:
            self._statuses.setdefault(run_id, {})

    def get_statuses(self) -> dict[str, JsonObject]:
        with self._lock:
            return dict(self._statuses)

    def have_all_ended(self) -> bool:
        return all(map(has_ended, self.get_statuses().values()))

    def is_any_in_stage(self, stage: str) -> bool:
        return any(get_stage(status) == stage for status in self.get_statuses().values())

    def poll_coordinator(self, url: str, stop: threading.Event) -> None:
        while not stop.wait(POLL_INTERVAL_S):
            statuses = self.get_statuses()
            ended_ids = [run_id for run_id, status in statuses.items() if has_ended(status)]
            active_ids = [run_id for run_id in statuses if run_id not in ended_ids]
            for run_id in active_ids + random.sample(ended_ids, min(len(ended_ids), ENDED_RUNS_PER_POLL)):
                if not self._read_run(url, run_id):
                    break

    def record_status(self, run_id: str, response: Response) -> JsonObject:
        status: JsonObject = json.loads(response.content) if response.status < HTTPStatus.MULTIPLE_CHOICES else {}
        self._log.append_record("status", run_id=run_id, sent_time=response.sent_time, body=status)
        with self._lock:
            if not has_ended(self._statuses[run_id]):
                self._statuses[run_id] = status
                if "completion" in status:
                    engine, outcome = status["submission"]["engine"], status["completion"]["outcome"]
                    print(time.strftime("%X"), f"run {run_id} of {engine}: {outcome}", file=sys.stderr)
            if rerun_id := status.get("completion", {}).get("rerunId"):
                self._statuses.setdefault(rerun_id, {})
        return status

    def _read_run(self, url: str, run_id: str) -> bool:
        """Returns whether the coordinator is available."""
        response = self._api.call_coordinator(url, f"/runs/{run_id}")
        if response is None:
            return False
        status = self.record_status(run_id, response)
        if "completion" in status and (
            verdict := self._api.call_coordinator(url, f"/runs/{run_id}/files/verdict.json")
        ):
            digest = compute_digest(verdict.content) if verdict.status == HTTPStatus.OK else None
            self._log.append_record(
                "file", run_id=run_id, path="verdict.json", digest=digest, sent_time=verdict.sent_time
            )
        return True
