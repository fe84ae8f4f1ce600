#!/usr/bin/env python3
"""Stops a lab of an older release at one stage of a run, upgrades it, and checks what becomes of the run.

Usage: upgrade.py OLD_HOME NEW_HOME WORK_DIRECTORY FIRST_PORT TERM|KILL STAGE... Prints one JSON line for each stage.
"""

import json
import signal
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

OLD_HOME, NEW_HOME, WORK_DIRECTORY = (Path(argument).resolve() for argument in sys.argv[1:4])
PORT = int(sys.argv[4])
STOP_SIGNAL = signal.Signals["SIG" + sys.argv[5]]
TIMEOUT_S = 600
NODES = ["coordinator-0", "agent-0", "witness-0", "witness-1", "witness-2"]
CONFIG = f"""
limits: {{leaseTimeout: 2s}}
shards:
  - witnesses:
      - {{name: witness-0, address: "127.0.0.1:{PORT + 1}", dataDirectory: witness-0}}
      - {{name: witness-1, address: "127.0.0.1:{PORT + 2}", dataDirectory: witness-1}}
      - {{name: witness-2, address: "127.0.0.1:{PORT + 3}", dataDirectory: witness-2}}
agents:
  - {{name: agent-0, address: "127.0.0.1:{PORT + 4}", dataDirectory: agent-0}}
coordinators:
  - name: coordinator-0
    address: "127.0.0.1:{PORT + 5}"
    apiAddress: "127.0.0.1:{PORT}"
    dataDirectory: coordinator-0
"""


def run_command(home: Path, directory: Path, *arguments: object) -> str:
    command = [str(home / "effectcert"), *map(str, arguments)]
    return subprocess.run(command, cwd=directory, check=True, stdout=subprocess.PIPE, text=True).stdout


@contextmanager
def run_lab(home: Path, directory: Path, label: str) -> Iterator[None]:
    processes = []
    try:
        for node in NODES:
            command = [str(home / "effectcert"), node[:-2], "--name", node, "--config", "lab.yaml"]
            with (directory / f"{label}-{node}.log").open("w") as log:
                processes.append(subprocess.Popen(command, cwd=directory, stdout=log, stderr=log))
        yield
    finally:
        for process in processes:
            process.send_signal(STOP_SIGNAL)
        for process in processes:
            process.wait()


def poll_run(directory: Path, run_id: str) -> list[dict[str, Any]]:
    """Returns every status that the API gave until the run finished."""
    token = json.loads((directory / "credentials/clients/admin.yaml").read_text())["token"]
    url = f"http://127.0.0.1:{PORT}/api/v1/runs/{run_id}"
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    deadline_s = time.monotonic() + TIMEOUT_S
    statuses: list[dict[str, Any]] = []
    while not statuses or statuses[-1]["state"] != "finished":
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"run {run_id} did not finish: {statuses[-1:]}")
        time.sleep(0.02)
        try:
            with urllib.request.urlopen(request, timeout=10) as response:
                statuses.append(json.load(response))
        except OSError:
            continue
    return statuses


def check_stage(stage: str) -> bool:
    directory = WORK_DIRECTORY / stage
    directory.mkdir(parents=True)
    (directory / "lab.yaml").write_text(CONFIG)
    run_command(OLD_HOME, directory, "lab", "credentials", "--config", "lab.yaml")
    client = ["--lab", "credentials/clients/admin.yaml"]
    old_log = directory / "old-coordinator-0.log"
    with run_lab(OLD_HOME, directory, "old"):
        engine = OLD_HOME / "engines/python-example"
        run_id = run_command(OLD_HOME, directory, "submit", *client, "--engine", engine, "--profile", "quick").strip()
        deadline_s = time.monotonic() + TIMEOUT_S
        while ("executes on" if stage == "starting" else f"is in stage {stage}\n") not in old_log.read_text():
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"run {run_id} did not reach stage {stage}")
            time.sleep(0.002)
    was_published = "is in stage reporting" in old_log.read_text()
    had_logs = "is in stage controls" in old_log.read_text()
    kept_logs = {file.name for file in directory.glob("agent-0/runs/*/output/*.log")}

    with run_lab(NEW_HOME, directory, "new"):
        statuses = poll_run(directory, run_id)
        completion = last = statuses[-1]["completion"]
        while "rerunId" in last:
            last = poll_run(directory, last["rerunId"])[-1]["completion"]
        run_command(NEW_HOME, directory, "fetch", *client, run_id, "--output", "first")
    with run_lab(NEW_HOME, directory, "restarted"):
        run_command(NEW_HOME, directory, "fetch", *client, run_id, "--output", "second")

    verification = run_command(NEW_HOME, directory, "verify", "first", "--public-key", "credentials/public-key.pem")
    fetched_logs = {file.name for file in directory.glob("first/logs/*.log")}
    warnings = completion.get("warnings", [])
    states = [status["state"] for status in statuses]
    checks = {
        "states advance": states == sorted(states, key=["queued", "running", "published", "finished"].index),
        "published run stays published": not was_published or "running" not in states,
        "published outcome stays": not was_published or completion["outcome"] == "pass",
        "one signature": len({file.read_bytes() for file in directory.glob("*/certificate.sig")}) == 1,
        "logs on disk are served": kept_logs <= fetched_logs,
        "missing logs are named": "host-0.log" in fetched_logs or not had_logs or "logs" in str(warnings),
        "outdated pass is rerun": "NO LONGER CERTIFYING" not in verification or "rerunId" in completion,
        "last attempt passes": last["outcome"] == "pass",
    }
    failures = [name for name, holds in checks.items() if not holds]
    result = {"stage": stage, "states": list(dict.fromkeys(states)), "outcome": completion["outcome"]}
    result |= {"rerun": "rerunId" in completion, "logs": len(fetched_logs), "warnings": warnings, "failures": failures}
    print(json.dumps(result), flush=True)
    return not failures


if __name__ == "__main__":
    RESULTS = [check_stage(stage) for stage in sys.argv[6:]]
    sys.exit(0 if all(RESULTS) else 1)
