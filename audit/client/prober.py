"""Sends requests and runs commands whose results the docs specify, and records each expected and actual result."""

import json
import shutil
import subprocess
import tempfile
from functools import partial
from pathlib import Path

from audit.checker.bundle import compute_digest
from audit.checker.history import ProbeTopic
from audit.client.lab_api import RETRY_TIMEOUT_S, LabApi
from audit.client.lab_client import LabClient
from audit.client.probe_log import ProbeLog
from audit.client.submission import OWNER_TEAM, Submission
from audit.engine.settings import JsonObject

OTHER_TEAM = "other"
ADMIN_TEAM = "admin"
UNKNOWN_CALLER = "unknown"
RUN_RESOURCES = ("", "/reports.zip", "/evidence.zip", "/files", "/files/verdict.json")


class Prober:
    """It works on the runs that `client`, a client of `OWNER_TEAM`, has downloaded."""

    def __init__(self, client: LabClient, log: ProbeLog, clients_directory: Path, records_directory: Path) -> None:
        self._client = client
        self._admin_file = clients_directory / f"{ADMIN_TEAM}.yaml"
        self._runs_directory = records_directory / "runs"
        self._log = log
        self._apis = {
            team: LabApi(clients_directory / f"{team}.yaml", self._log) for team in (OWNER_TEAM, OTHER_TEAM, ADMIN_TEAM)
        } | {UNKNOWN_CALLER: LabApi(self._admin_file, self._log, token="not-a-token")}

    def record_plans(self, submissions: list[Submission]) -> None:
        for submission in {submission.plan_inputs: submission for submission in submissions}.values():
            plan = self._compute_plan(submission)
            self._log.append_record("plan", schedule_digest=plan["scheduleDigest"], scenarios=plan["scenarios"])

    def probe_availability(self, submission: Submission, run_id: str) -> None:
        """Sends each request once to each coordinator, of which one must accept it. `submission` queued `run_id`."""
        api = self._apis[OWNER_TEAM]
        for path, body in (
            (f"/runs/{run_id}", None),
            ("/builds", self._client.create_archive(submission)),
            ("/runs", json.dumps(self._client.requests[run_id]).encode()),
        ):
            responses = (api.call_coordinator(url, path, body) for url in api.urls)
            status = next((response.status for response in responses if response), "503 or a timeout")
            self._log.record_probe(ProbeTopic.AVAILABILITY, path, [200], status)

    def are_all_nodes_healthy(self) -> bool:
        """Returns the coordinator's view, which decides the agents of the next run."""
        return all(node["healthy"] for node in self._read_json("/lab")["nodes"])

    def probe_and_purge_run(self) -> None:
        run_id, run_request = next(iter(self._client.requests.items()))
        self._probe_access(run_id, run_request)
        self._probe_invalid_requests(run_request)
        self._probe_team_limit(run_request)
        self._purge_run(run_id)
        self.probe_purged_runs()

    def probe_purged_runs(self) -> None:
        for run_id in self._client.purged_run_ids:
            self._probe_request(ProbeTopic.PURGE, OWNER_TEAM, "GET", f"/runs/{run_id}/evidence.zip", [410])

    def probe_rollback(self, run_id: str) -> None:
        """The registry is being restored to a time before the verdict of `run_id`, and after all others."""
        probe = partial(self._probe_request, ProbeTopic.ROLLBACK, OWNER_TEAM)
        self._log.wait_until(
            "the lab reports the rollback", lambda: "problem" in self._read_json("/lab"), RETRY_TIMEOUT_S
        )
        probe("GET", f"/runs/{run_id}", [500])
        probe("POST", "/runs", [500], json.dumps(self._client.requests[run_id]).encode())
        probe("POST", "/rollback/accept", [403], b"")
        self._probe_recover_command([], 1)

    def probe_recovery(self, lost_run_id: str | None = None) -> None:
        """The lab must have resumed, and serve the first certificate of every run but `lost_run_id`."""
        self._probe_recover_command([], 0)
        for path in sorted(self._runs_directory.glob("*/certificate.json")):
            if path.parent.name != lost_run_id:
                resource = f"/runs/{path.parent.name}/files/certificate.json"
                digest = compute_digest(self._apis[OWNER_TEAM].call_until_response("GET", resource).content)
                self._log.record_probe(ProbeTopic.ROLLBACK, resource, [compute_digest(path.read_bytes())], digest)

    def probe_and_accept_rollback(self, run_id: str) -> None:
        self.probe_rollback(run_id)
        self._probe_recover_command(["--accept-loss"], 0)
        self.probe_recovery(run_id)

        completion = self._read_json(f"/runs/{run_id}").get("completion", {})
        for key in ("outcome", "summary", "evidenceDigest"):
            expected = [self._read_verdict(run_id)[key]]
            self._log.record_probe(ProbeTopic.ROLLBACK, f"{key} of {run_id}", expected, completion.get(key))
        self._probe_request(ProbeTopic.ROLLBACK, OWNER_TEAM, "GET", f"/runs/{run_id}/files/certificate.json", [410])

    def verify_runs(self) -> None:
        """Verifies the last run of each outcome."""
        run_ids = sorted(path.name for path in self._runs_directory.iterdir())
        for run_id in {self._read_verdict(run_id)["outcome"]: run_id for run_id in run_ids}.values():
            command: list[str | Path] = ["verify", self._runs_directory / run_id, "--allow-unauthenticated"]
            self._log.probe_command(ProbeTopic.VERIFICATION, command, [0])

    def _probe_recover_command(self, options: list[str], exit_code: int) -> None:
        command: list[str | Path] = ["lab", "recover", "--lab", self._admin_file, *options]
        self._log.probe_command(ProbeTopic.ROLLBACK, command, [exit_code])

    def _compute_plan(self, submission: Submission) -> JsonObject:
        with tempfile.TemporaryDirectory() as directory:
            # `plan` starts no host, so it needs no recorder.
            submission.write_build(Path(directory), recorder_socket=Path())
            profile_path = Path(directory, "profile.yaml")
            profile_path.write_text(json.dumps(submission.workload.build_profile()))
            options = [f"--engine={directory}/engine.yaml", f"--profile={profile_path}", f"--seed={submission.seed}"]
            return dict(json.loads(subprocess.check_output([self._log.launcher, "plan", *options])))

    def _probe_access(self, run_id: str, run_request: JsonObject) -> None:
        probe = partial(self._probe_request, ProbeTopic.ACCESS)
        verdict = self._read_verdict(run_id)
        for path in [f"/builds/{verdict['buildDigest']}", *(f"/runs/{run_id}{suffix}" for suffix in RUN_RESOURCES)]:
            for caller, status in ((OWNER_TEAM, 200), (ADMIN_TEAM, 200), (OTHER_TEAM, 404), (UNKNOWN_CALLER, 401)):
                probe(caller, "GET", path, [status])
        for path in ("/lab", "/runs", f"/runs?buildDigest={verdict['buildDigest']}"):
            probe(OTHER_TEAM, "GET", path, [200])
            probe(UNKNOWN_CALLER, "GET", path, [401])
        probe(OTHER_TEAM, "GET", f"/runs?team={OWNER_TEAM}", [200, 403, 404])
        probe(OTHER_TEAM, "POST", f"/runs/{run_id}/cancel", [404], b"")
        probe(OTHER_TEAM, "POST", "/runs", [404], json.dumps(run_request).encode())
        purge_path = f"/runs/{run_id}/evidence?evidenceDigest={verdict['evidenceDigest']}"
        for caller, statuses in ((OWNER_TEAM, [403]), (OTHER_TEAM, [403, 404]), (UNKNOWN_CALLER, [401])):
            probe(caller, "DELETE", purge_path, statuses)

    def _probe_invalid_requests(self, run_request: JsonObject) -> None:
        """`run_request` has already queued a run."""
        probe = partial(self._probe_request, ProbeTopic.INVALID_REQUEST, OWNER_TEAM, "POST")
        new_request = run_request | {"idempotencyKey": "invalid"}
        for status, request in (
            (409, run_request | {"seed": run_request["seed"] + 1}),
            (422, new_request | {"unknownField": 1}),
            (422, new_request | {"idempotencyKey": "k" * 129}),
            (422, new_request | {"profileYaml": "unknownKey: 1"}),
            (422, new_request | {"profileYaml": "{extends: quick, timingBounds: {ackTimeout: 500ms}}"}),
            (413, new_request | {"profileYaml": " " * 128 * 1024}),
        ):
            probe("/runs", [status], json.dumps(request).encode())
        probe("/runs", [400], b"{")
        probe("/builds", [422], b"not an archive")

    def _probe_team_limit(self, run_request: JsonObject) -> None:
        """The quiet window alone exceeds the default `limits.runDuration`."""
        profile = json.loads(run_request["profileYaml"])
        profile["windows"]["quietFloor"] = "3h"
        request = run_request | {"idempotencyKey": "beyond-limit", "profileYaml": json.dumps(profile)}
        response = self._apis[OWNER_TEAM].call_until_response("POST", "/runs", json.dumps(request).encode())
        message = response.content.decode()
        probe = partial(self._log.record_probe, ProbeTopic.TEAM_LIMIT, output=message)
        probe("POST /runs with a quiet window of 3 h", [422], response.status)
        probe("the refusal names the limit", [True], f"limits.byTeam.{OWNER_TEAM}.runDuration" in message)
        listed_ids = {run["runId"] for run in self._read_json("/runs")["runs"]}
        probe(
            "the runs that the client does not know",
            [[]],
            sorted(listed_ids - self._client.observer.get_statuses().keys()),
        )

    def _purge_run(self, run_id: str) -> None:
        """A damaged copy and a wrong digest come first, and must remove nothing."""
        probe = partial(self._probe_request, ProbeTopic.PURGE, ADMIN_TEAM)
        purge_command: list[str | Path] = ["lab", "purge", "--lab", self._admin_file]
        with tempfile.TemporaryDirectory() as directory:
            damaged_copy = shutil.copytree(self._runs_directory / run_id, Path(directory, run_id))
            stream_path = min(damaged_copy.glob("evidence/task-*/*.stream"))
            stream_path.write_bytes(stream_path.read_bytes()[:-1])
            self._log.probe_command(ProbeTopic.VERIFICATION, ["verify", damaged_copy, "--allow-unauthenticated"], [1])
            self._log.probe_command(ProbeTopic.PURGE, [*purge_command, damaged_copy], [1, 64])
        probe("DELETE", f"/runs/{run_id}/evidence?evidenceDigest={compute_digest(b'')}", [409])
        probe("GET", f"/runs/{run_id}/evidence.zip", [200])
        self._client.purged_run_ids.add(run_id)
        self._log.probe_command(ProbeTopic.PURGE, [*purge_command, self._runs_directory / run_id], [0])

    def _read_json(self, path: str) -> JsonObject:
        return dict(json.loads(self._apis[OWNER_TEAM].call_until_response("GET", path).content))

    def _read_verdict(self, run_id: str) -> JsonObject:
        return dict(json.loads((self._runs_directory / run_id / "verdict.json").read_bytes()))

    def _probe_request(
        self, topic: ProbeTopic, caller: str, method: str, path: str, expected: list[int], body: bytes | None = None
    ) -> None:
        response = self._apis[caller].call_until_response(method, path, body)
        is_authorized_read = caller in (OWNER_TEAM, ADMIN_TEAM) and response.status == 200
        output = "" if is_authorized_read else response.content.decode(errors="replace")
        self._log.record_probe(topic, f"{method} {path} as {caller}", expected, response.status, output)
