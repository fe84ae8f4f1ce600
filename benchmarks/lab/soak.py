#!/usr/bin/env python3
"""Keeps mixed submissions in flight on a new `lab up`, checks each verdict, and samples the daemons.

Usage: soak.py EFFECTCERT_HOME WORK_DIRECTORY MINUTES CLIENT_COUNT. Prints one JSON line for each run and each sample.
"""

import itertools
import json
import re
import shutil
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

SAMPLE_INTERVAL_S = 60
TEAMS = [f"team-{index}" for index in range(8)]
HOME, WORK_DIRECTORY = Path(sys.argv[1]), Path(sys.argv[2])
DEADLINE_S = time.monotonic() + 60 * float(sys.argv[3])
CLIENT_COUNT = int(sys.argv[4])
START_S = time.monotonic()
CONFIG_FILE = WORK_DIRECTORY / "lab.yaml"
CREDENTIALS = WORK_DIRECTORY / "credentials"
SEEDS = itertools.count(1)
# The closing brace leaves out the variants that need an experiment.
EXPECTATIONS = re.findall(
    r'engine: "?([\w:-]+)"?, outcome: (\w+)(?:, requirement: ([\w-]+), reason: ([\w-]+))?}',
    (HOME / "engines/variants/selftest/expectations/core.yaml").read_text(),
)


def print_record(**fields: object) -> None:
    sys.stdout.write(json.dumps({"second": round(time.monotonic() - START_S), **fields}) + "\n")
    sys.stdout.flush()


def run_command(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([HOME / "effectcert", *map(str, arguments)], capture_output=True, text=True)


def check_submission(team: str, seed: int) -> bool:
    """Submits, fetches and checks one run. Every second run is also verified and purged."""
    engine, outcome, requirement, reason = EXPECTATIONS[seed % len(EXPECTATIONS)]
    output = WORK_DIRECTORY / f"output-{seed}"
    options = ["--engine", engine, "--profile", "quick", "--seed", seed, "--output", output]
    submission = run_command("submit", "--lab", CREDENTIALS / f"clients/{team}.yaml", *options)
    if not (output / "verdict.json").exists():
        print_record(seed=seed, engine=engine, expected=False, error=submission.stderr[-1000:])
        return False
    verdict = json.loads((output / "verdict.json").read_text())
    reasons = {result["id"]: result["reason"] for result in verdict["requirements"]}
    is_expected: bool = verdict["outcome"] == outcome and reasons.get(requirement, "") == reason
    if is_expected and seed % 2 == 0:
        is_expected = run_command("lab", "purge", "--lab", CREDENTIALS / "clients/admin.yaml", output).returncode == 0
    print_record(seed=seed, engine=engine, expected=is_expected, outcome=verdict["outcome"], runId=verdict["runId"])
    if is_expected:
        shutil.rmtree(output)
    return is_expected


def run_client(index: int) -> bool:
    results = [check_submission(TEAMS[index % len(TEAMS)], next(SEEDS))]
    while time.monotonic() < DEADLINE_S:
        results.append(check_submission(TEAMS[index % len(TEAMS)], next(SEEDS)))
    return all(results)


def sum_metric(metrics: str, prefix: str) -> float:
    return sum(float(line.split()[-1]) for line in metrics.splitlines() if line.startswith(prefix))


def sample_daemons(lab_pid: int) -> None:
    """Prints each daemon's live heap after a full collection, and its other resources."""
    addresses = dict(re.findall(r'name: ([\w-]+), address: "(.*?)"', CONFIG_FILE.read_text()))
    headers = {"Authorization": "Bearer " + (CREDENTIALS / "internal.token").read_text().strip()}
    children = subprocess.check_output(["ps", "-ww", "-o", "pid=,rss=,args=", "--ppid", str(lab_pid)], text=True)
    for pid, resident_kib, java, name in re.findall(r"(\d+) +(\d+) (\S+/java) .* --name (\S+)", children):
        subprocess.run([Path(java).with_name("jcmd"), pid, "GC.run"], capture_output=True, check=True)
        request = urllib.request.Request(f"http://{addresses[name]}/metrics", headers=headers)
        with urllib.request.urlopen(request) as response:
            metrics = response.read().decode()
        print_record(
            node=name,
            heapMib=round(sum_metric(metrics, 'jvm_memory_used_bytes{area="heap"') / 2**20, 1),
            residentMib=int(resident_kib) // 1024,
            threads=sum_metric(metrics, "jvm_threads_live_threads"),
            descriptors=sum_metric(metrics, "process_files_open_files"),
        )


def run_soak() -> bool:
    command: list[str | Path] = [HOME / "effectcert", "lab", "up", "--directory", WORK_DIRECTORY]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as lab, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        try:
            if lab.stdout is None or not lab.stdout.readline():
                return False
            CONFIG_FILE.write_text(CONFIG_FILE.read_text().replace("teams: []", f"teams: {TEAMS}"))
            run_command("lab", "credentials", "--config", CONFIG_FILE).check_returncode()
            clients = [executor.submit(run_client, index) for index in range(CLIENT_COUNT)]
            while wait(clients, SAMPLE_INTERVAL_S).not_done:
                sample_daemons(lab.pid)
            time.sleep(SAMPLE_INTERVAL_S)
            sample_daemons(lab.pid)
            return all(client.result() for client in clients)
        finally:
            lab.terminate()


sys.exit(0 if run_soak() else 1)
