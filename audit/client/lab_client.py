"""A team's client: submits builds, follows or cancels their runs, and downloads the results."""

import io
import json
import shutil
import tempfile
import threading
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from http import HTTPStatus
from pathlib import Path

from audit.checker.bundle import compute_digest
from audit.client.lab_api import LabApi
from audit.client.record_log import RecordLog
from audit.client.run_observer import RunObserver, has_ended, has_reached_stage
from audit.client.submission import Submission
from audit.engine.settings import JsonObject

RUNS_TIMEOUT_S = 600.0
SUBMISSION_INTERVAL_S = 2.0
STAGE_POLL_INTERVAL_S = 0.05


def compute_file_digests(archive: zipfile.ZipFile) -> dict[str, str]:
    return {path: compute_digest(archive.read(path)) for path in archive.namelist()}


class LabClient:
    def __init__(self, client_file: Path, recorder_socket: Path, records_directory: Path) -> None:
        self._client_file = client_file.resolve()
        self._recorder_socket = recorder_socket
        # The request that queued each run, by run id.
        self.requests: dict[str, JsonObject] = {}
        self.purged_run_ids: set[str] = set()
        self._first_paths: dict[tuple[str, str], set[str]] = {}
        self._runs_directory = records_directory / "runs"
        self._log = RecordLog(records_directory / "client.jsonl")
        self._api = LabApi(client_file, self._log)
        self.observer = RunObserver(self._api, self._log)
        self._stop = threading.Event()
        pool = ThreadPoolExecutor(len(self._api.urls))
        self._pollers = [pool.submit(self.observer.poll_coordinator, url, self._stop) for url in self._api.urls]

    def close(self) -> None:
        self._stop.set()
        for poller in self._pollers:
            poller.result()

    def run_submissions(self, submissions: list[Submission]) -> None:
        with ThreadPoolExecutor(len(submissions)) as pool:
            cancellations = []
            for submission in submissions:
                run_id = self.submit_run(submission)
                if stage := submission.workload.cancel_stage:
                    cancellations.append(pool.submit(self.cancel_run, run_id, stage))
                time.sleep(SUBMISSION_INTERVAL_S)
            for cancellation in cancellations:
                cancellation.result()
        self.download_runs()

    def create_archive(self, submission: Submission) -> bytes:
        with tempfile.TemporaryDirectory() as directory:
            build_directory = Path(directory, "build")
            submission.write_build(build_directory, self._recorder_socket, self._client_file)
            return Path(shutil.make_archive(str(build_directory), "gztar", build_directory)).read_bytes()

    def submit_run(self, submission: Submission) -> str:
        archive = self.create_archive(submission)
        request = {
            "buildId": json.loads(self._api.call_until_success("/builds", archive).content)["buildId"],
            "profileYaml": json.dumps(submission.workload.build_profile()),
            "seed": submission.seed,
            "idempotencyKey": submission.name,
        }
        # The second request is the retry of a client that lost the first response.
        for _ in range(2):
            response = self._api.call_until_success("/runs", json.dumps(request).encode())
            run_id: str = json.loads(response.content)["runId"]
            self._log.append_record("submission", run_id=run_id, **asdict(submission))
            self.observer.add_run(run_id)
            self.requests[run_id] = request
        return run_id

    def wait_for_stage(self, run_id: str, stage: str) -> JsonObject:
        """Returns the first status in or after `stage`. A stage can be shorter than the observer's interval."""

        def read_status_in_stage() -> JsonObject | None:
            status = self._read_status(run_id)
            return status if has_reached_stage(status, stage) else None

        description = f"run {run_id} has reached the stage {stage}"
        return self._log.wait_until(description, read_status_in_stage, RUNS_TIMEOUT_S, STAGE_POLL_INTERVAL_S)

    def cancel_run(self, run_id: str, stage: str) -> None:
        self.wait_for_stage(run_id, stage)
        path = f"/runs/{run_id}/cancel"
        response = self._api.call_until_response("POST", path, b"")
        if response.status == HTTPStatus.OK:
            self._log.append_record("cancellation", run_id=run_id)
            # The response describes the last rerun, which is cancelled too.
            last_run_id = json.loads(response.content)["runId"]
            self._log.append_record("cancellation", run_id=last_run_id)
            self.observer.add_run(last_run_id)
            self.observer.record_status(last_run_id, response)
        elif not (response.status == HTTPStatus.CONFLICT and self._has_passed_or_ended(run_id)):
            self._api.record_error(path, response)

    def download_runs(self) -> None:
        """Waits for every run and rerun. The first download of a run is kept, and the digests of each are recorded."""
        try:
            self._log.wait_until("every run has ended", self.observer.have_all_ended, RUNS_TIMEOUT_S)
        finally:
            self._download_finished_runs()

    def _read_status(self, run_id: str) -> JsonObject:
        return dict(json.loads(self._api.call_until_success(f"/runs/{run_id}").content))

    def _has_passed_or_ended(self, run_id: str) -> bool:
        status = self._read_status(run_id)
        return has_ended(status) or status.get("progress", {}).get("outcome") == "pass"

    def _download_finished_runs(self) -> None:
        for run_id, status in self.observer.get_statuses().items():
            if "completion" in status:
                self._download_archive(run_id, "reports.zip")
                if run_id not in self.purged_run_ids:
                    self._download_archive(run_id, "evidence.zip")

    def _download_archive(self, run_id: str, name: str) -> None:
        response = self._api.call_until_success(f"/runs/{run_id}/{name}")
        archive = zipfile.ZipFile(io.BytesIO(response.content))
        digests = compute_file_digests(archive)
        if (run_id, name) not in self._first_paths:
            self._first_paths[run_id, name] = set(digests)
            archive.extractall(self._runs_directory / run_id)
        for path in self._first_paths[run_id, name].union(digests):
            if not (run_id in self.purged_run_ids and path.startswith("logs/")):
                digest = digests.get(path)
                self._log.append_record("file", run_id=run_id, path=path, digest=digest, sent_time=response.sent_time)
