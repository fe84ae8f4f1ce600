#!/usr/bin/env python3
"""Submits each build as a team of its own to a running lab, follows the runs, and checks their outcomes."""

import argparse
import json
import ssl
import subprocess
import sys
import time
import urllib.error
import urllib.request
from datetime import datetime
from pathlib import Path
from typing import Any

POLL_INTERVAL_S = 1
REQUEST_TIMEOUT_S = 5
LAB_TIMEOUT_S = 180


class Lab:
    """The API of whichever coordinator is active."""

    def __init__(self, client_file: Path) -> None:
        self.client = json.loads(client_file.read_text())
        authority = self.client.get("certificateAuthority")
        self.context = ssl.create_default_context(cadata=authority) if authority else None

    def get_json(self, path: str) -> Any:
        deadline_s = time.monotonic() + LAB_TIMEOUT_S
        headers = {"Authorization": f"Bearer {self.client['token']}"}
        while time.monotonic() < deadline_s:
            request = urllib.request.Request(f"{self.client['urls'][0]}/api/v1{path}", headers=headers)
            try:
                with urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_S, context=self.context) as response:
                    return json.load(response)
            except OSError as error:
                if isinstance(error, urllib.error.HTTPError) and error.code != 503:
                    raise
                self.client["urls"].append(self.client["urls"].pop(0))
                time.sleep(POLL_INTERVAL_S / 2)
        raise TimeoutError(f"no coordinator answered {path} within {LAB_TIMEOUT_S} s")


def submit_builds(arguments: argparse.Namespace) -> list[subprocess.Popen[bytes]]:
    """Starts the clients without waiting for them, so that the first runs are sampled from their start."""
    script = 'sleep "$0" && exec "$@"'
    return [
        subprocess.Popen(
            [
                *("sh", "-c", script, str(index * arguments.interval), arguments.home / "effectcert", "submit"),
                f"--lab={arguments.clients}/team-{index}.yaml",
                f"--engine={build.rpartition('=')[0]}",
                f"--profile={arguments.profile}",
                f"--seed={arguments.seed + index}",
            ],
            cwd=arguments.home,
        )
        for index, build in enumerate(arguments.builds)
    ]


def follow_runs(lab: Lab, clients: list[subprocess.Popen[bytes]], old_ids: set[str], samples_file: Path) -> list[Any]:
    with samples_file.open("w", buffering=1) as samples:
        while True:
            is_submitted = all(client.poll() is not None for client in clients)
            runs = [run for run in lab.get_json("/runs?limit=200")["runs"] if run["runId"] not in old_ids]
            samples.write(json.dumps({"time": time.time(), "runs": runs}) + "\n")
            if is_submitted and all(run["state"] in ("finished", "cancelled") for run in runs):
                return runs
            time.sleep(POLL_INTERVAL_S)


def check_outcomes(lab: Lab, runs: list[Any], arguments: argparse.Namespace) -> bool:
    outcomes = {}
    for run in sorted(runs, key=lambda run: run["queuedAt"]):
        submission, completion = run["submission"], run.get("completion", {})
        outcomes[submission["team"]] = completion.get("outcome")
        if run["state"] == "finished":
            verdict = lab.get_json(f"/runs/{run['runId']}/files/verdict.json")
            (arguments.output / f"{run['runId']}.json").write_text(json.dumps(verdict))
            duration = datetime.fromisoformat(completion["finishedAt"]) - datetime.fromisoformat(run["startedAt"])
            print(run["runId"], submission["engine"], f"{duration.total_seconds():.0f} s", completion["summary"])
    expected = {f"team-{index}": build.rpartition("=")[2] for index, build in enumerate(arguments.builds)}
    print("expected", expected, "got", outcomes)
    return outcomes == expected


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("home", type=Path, help="the directory of the command effectcert")
    parser.add_argument("clients", type=Path, help="the lab's client files: admin.yaml, team-0.yaml and so on")
    parser.add_argument("output", type=Path, help="an existing directory for samples.jsonl and the verdicts")
    parser.add_argument("builds", nargs="+", metavar="ENGINE=OUTCOME")
    parser.add_argument("--profile", default="certification")
    parser.add_argument("--seed", type=int, default=4711, help="of the first build; each further one adds 1")
    parser.add_argument("--interval", type=float, default=15, help="seconds between two submissions")
    arguments = parser.parse_args()
    lab = Lab(arguments.clients / "admin.yaml")
    while not all(node["healthy"] for node in lab.get_json("/lab")["nodes"]):
        time.sleep(POLL_INTERVAL_S)
    old_ids = {run["runId"] for run in lab.get_json("/runs?limit=200")["runs"]}
    runs = follow_runs(lab, submit_builds(arguments), old_ids, arguments.output / "samples.jsonl")
    sys.exit(0 if check_outcomes(lab, runs, arguments) else 1)


if __name__ == "__main__":
    main()
