#!/usr/bin/env python3
"""Submits uneven builds of as many teams within a minute, kills three nodes at the peak, and checks every verdict.

Usage: deadline_day.py EFFECTCERT_HOME WORK_DIRECTORY BUILD_COUNT. The nodes are processes on the cores that this script
may use: a quarter for the witnesses and the coordinators, and the rest for three agents. Prints the figures as JSON,
and exits 1 after a wrong or missing verdict. WORK_DIRECTORY/samples.jsonl has the load and the runs for each second.
"""

import contextlib
import http.client
import io
import json
import os
import subprocess
import sys
import tarfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import Any

HOME, DIRECTORY, BUILD_COUNT = Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve(), int(sys.argv[3])
PORT = int(os.environ.get("LAB_PORT", 7400))
TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 1800))
CONFIG_OPTION = f"--config={DIRECTORY}/lab.yaml"
WITNESSES = ["witness-0", "witness-1", "witness-2"]
COORDINATORS = ["coordinator-0", "coordinator-1"]
AGENTS = ["agent-0", "agent-1", "agent-2"]
CORES = sorted(os.sched_getaffinity(0))
CORES_PER_AGENT = max(1, len(CORES) // 4)
AGENT_CORES = {name: CORES[index * CORES_PER_AGENT :][:CORES_PER_AGENT] for index, name in enumerate(AGENTS)}
DAEMON_CORES = CORES[len(AGENTS) * CORES_PER_AGENT :]
ARRIVAL_INTERVAL_S = 1.4
LATE_RUN_COUNT = 3
LATE_RUN_INTERVAL_S = 45
OUTAGE_S = 15
FAILURE_INTERVAL_S = 10
SHORT_PROFILE = (HOME / "engines/variants/selftest/profiles/short-load.yaml").read_text()
PROFILES = {
    "short": SHORT_PROFILE,
    "medium": (HOME / "engines/variants/selftest/profiles/few-scenarios.yaml").read_text(),
    # The lab takes a run of over 100,000 steps for large.
    "large": SHORT_PROFILE.replace("workflows: 90\nsteps: 500", "workflows: 2500\nsteps: 100001")
    + "load: {offeredRate: 10000}\n",
}


@dataclass(frozen=True)
class Build:
    """`engine` is the path of a manifest under engines/, without its extension."""

    engine: str
    profile: str
    outcome: str
    reason: str = ""


SMALL_BUILDS = [
    Build("reference/engine", "medium", "pass"),
    Build("variants/read-then-write-claim", "short", "fail", "repeated-effect"),
    Build("bullmq/engine", "short", "pass"),
    Build("variants/locking-claim", "short", "pass"),
    Build("variants/rerun-after-crash", "short", "fail", "repeated-effect"),
    Build("variants/no-probe", "short", "blocked", "claim-not-probed"),
    Build("variants/optimistic-win", "short", "pass"),
    Build("variants/effectively-once-read-then-write", "short", "fail", "unjustified-repeat"),
    Build("dbos/engine", "short", "pass"),
    Build("variants/late-redelivery", "short", "fail", "repeated-effect"),
    Build("variants/effectively-once", "short", "pass"),
    Build("variants/per-executor-id", "short", "fail", "unstable-logical-id"),
    Build("variants/at-most-once", "short", "pass"),
    Build("variants/stale-read", "short", "fail", "repeated-effect"),
    Build("pg-boss/engine", "short", "pass"),
    Build("variants/host-as-owner", "short", "fail", "repeated-effect"),
    Build("variants/unmodified", "short", "pass"),
]
LARGE_COUNT = BUILD_COUNT // 10
BUILDS = [
    *(SMALL_BUILDS[index % len(SMALL_BUILDS)] for index in range(BUILD_COUNT - LARGE_COUNT)),
    *[Build("reference/engine", "large", "pass")] * LARGE_COUNT,
    *[Build("reference/engine", "short", "pass")] * LATE_RUN_COUNT,
]


def create_lab() -> None:
    nodes = {
        name: {"name": name, "address": f"127.0.0.1:{PORT + 2 + index}", "dataDirectory": name}
        for index, name in enumerate(WITNESSES + COORDINATORS + AGENTS)
    }
    config = {
        "teams": [f"team-{index}" for index in range(len(BUILDS))],
        "limits": {"outageTimeout": "20s"},
        "shards": [{"witnesses": [nodes[name] for name in WITNESSES]}],
        "agents": [nodes[name] | {"maxHosts": 24, "maxRuns": 3} for name in AGENTS],
        "coordinators": [
            nodes[name] | {"apiAddress": f"127.0.0.1:{PORT + index}"} for index, name in enumerate(COORDINATORS)
        ],
    }
    DIRECTORY.mkdir(parents=True)
    (DIRECTORY / "lab.yaml").write_text(json.dumps(config))
    subprocess.run([HOME / "effectcert", "lab", "credentials", CONFIG_OPTION], check=True, stdout=subprocess.DEVNULL)


def start_node(name: str) -> subprocess.Popen[bytes]:
    cores = ",".join(map(str, AGENT_CORES.get(name, DAEMON_CORES)))
    command = ["taskset", "-c", cores, f"{HOME}/effectcert", name.partition("-")[0], f"--name={name}", CONFIG_OPTION]
    with (DIRECTORY / f"{name}.log").open("ab") as log:
        return subprocess.Popen(command, env=os.environ | {"EFFECTCERT_JAVA_OPTIONS": "-Xmx2g"}, stdout=log, stderr=log)


def call_api(path: str, body: bytes | None = None, team: str = "admin") -> tuple[str, Any]:
    """Returns the name of the active coordinator and its reply, and waits for one."""
    token = json.loads((DIRECTORY / f"credentials/clients/{team}.yaml").read_bytes())["token"]
    for _ in range(120):
        for index, name in enumerate(COORDINATORS):
            connection = http.client.HTTPConnection("127.0.0.1", PORT + index, timeout=60)
            with contextlib.suppress(OSError), contextlib.closing(connection):
                connection.request(
                    "POST" if body else "GET", f"/api/v1{path}", body, {"Authorization": f"Bearer {token}"}
                )
                response = connection.getresponse()
                if response.status == 200:
                    return name, json.loads(response.read())
                if response.status != 503:
                    raise ValueError(f"{path} returned status {response.status}: {response.read()!r}")
        time.sleep(1)
    raise TimeoutError(f"no coordinator answered {path} in 120 attempts")


def pack_build(engine: str) -> bytes:
    """Archives the files that `submit` would upload."""
    manifest = HOME / f"engines/{engine}.yaml"
    command = [f"{HOME}/effectcert", "submit", "--dry-run", "--profile=quick", f"--engine={manifest}"]
    lines = subprocess.run(command, check=True, capture_output=True, text=True).stdout.splitlines()
    archive = io.BytesIO()
    with tarfile.open(fileobj=archive, mode="w", dereference=True) as tar:
        for path in lines:
            tar.add(manifest.parent / path, path, recursive=False)
    return archive.getvalue()


def upload_build(index: int, archive: bytes) -> str:
    manifest_name = Path(BUILDS[index].engine).name
    return str(call_api(f"/builds?manifest={manifest_name}.yaml", archive, f"team-{index}")[1]["buildId"])


def submit_run(index: int, build_id: str, delay_s: float = 0) -> None:
    time.sleep(delay_s)
    profile = PROFILES[BUILDS[index].profile]
    request = {"buildId": build_id, "profileYaml": profile, "seed": index, "idempotencyKey": "only"}
    call_api("/runs", json.dumps(request).encode(), f"team-{index}")


def read_agent_ticks() -> tuple[int, int]:
    """Returns the busy and the total ticks of the agents' cores. Time that the hypervisor took counts as neither."""
    names = {f"cpu{core}" for cores in AGENT_CORES.values() for core in cores}
    lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    rows = [[int(field) for field in fields[1:8]] for fields in lines if fields[0] in names]
    return sum(sum(row) - row[3] - row[4] for row in rows), sum(map(sum, rows))


def parse_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def get_index(run: Any) -> int:
    return int(run["submission"]["seed"])


def fail_nodes(processes: dict[str, subprocess.Popen[bytes]], submissions: list[Future[None]]) -> None:
    for submission in submissions:
        submission.result()
    for name in (AGENTS[0], WITNESSES[0], call_api("/lab")[0]):
        processes[name].kill()
        processes[name].wait()
        time.sleep(FAILURE_INTERVAL_S)
    time.sleep(OUTAGE_S - FAILURE_INTERVAL_S)
    processes.update({name: start_node(name) for name, process in processes.items() if process.poll() is not None})


def follow_runs(build_ids: list[str], failures: Future[None]) -> list[dict[str, Any]]:
    """Samples the lab until all runs have ended. The late runs are submitted once no small run is queued."""
    samples: list[dict[str, Any]] = []
    late_indexes, deadline_s = list(range(BUILD_COUNT, len(BUILDS))), time.monotonic() + TIMEOUT_S
    next_late_s = 0.0
    with (DIRECTORY / "samples.jsonl").open("w", buffering=1) as output:
        while time.monotonic() < deadline_s:
            runs = call_api("/runs?limit=200")[1]["runs"]
            open_runs = [run for run in runs if run["state"] not in ("finished", "cancelled")]
            samples.append({"time": time.time(), "ticks": read_agent_ticks(), "runs": open_runs})
            output.write(json.dumps(samples[-1]) + "\n")
            if failures.done():
                failures.result()
                if not open_runs and not late_indexes:
                    break
                queued_profiles = {BUILDS[get_index(run)].profile for run in open_runs if run["state"] == "queued"}
                if late_indexes and queued_profiles <= {"large"} and time.monotonic() >= next_late_s:
                    next_late_s = time.monotonic() + LATE_RUN_INTERVAL_S
                    index = late_indexes.pop(0)
                    submit_run(index, build_ids[index])
            time.sleep(1)
    return samples


def list_problems(runs: list[Any]) -> list[str]:
    problems = []
    for index, build in enumerate(BUILDS):
        attempts = sorted((run for run in runs if get_index(run) == index), key=lambda run: run["attempt"])
        if not attempts or attempts[-1]["state"] != "finished":
            problems.append(f"build {index}, {build}, has no verdict")
            continue
        verdict = call_api(f"/runs/{attempts[-1]['runId']}/files/verdict.json")[1]
        reasons = [requirement.get("reason") for requirement in verdict["requirements"]]
        if verdict["outcome"] != build.outcome or (build.reason and build.reason not in reasons):
            problems.append(f"build {index}, {build}, got: {verdict['summary']}")
    return problems


def compute_figures(runs: list[Any], samples: list[dict[str, Any]]) -> dict[str, Any]:
    first_tasks = {
        run["runId"]: sample["time"]
        for sample in reversed(samples)
        for run in sample["runs"]
        if run.get("progress", {}).get("stage", "starting") != "starting"
    }
    delays = {
        get_index(run): round(first_tasks[run["runId"]] - parse_time(run["queuedAt"]), 1)
        for run in runs
        if run["attempt"] == 1 and run["runId"] in first_tasks
    }
    intervals = [
        (later["ticks"][0] - earlier["ticks"][0], later["ticks"][1] - earlier["ticks"][1])
        for earlier, later in pairwise(samples)
        if any(run["state"] == "queued" for run in earlier["runs"])
    ]
    arrivals = [parse_time(run["queuedAt"]) for run in runs if run["attempt"] == 1 and get_index(run) < BUILD_COUNT]
    duration_s = samples[-1]["time"] - min(arrivals)
    verdict_count = len({get_index(run) for run in runs if run["state"] == "finished"})
    return {
        "arrivalSeconds": round(max(arrivals) - min(arrivals)),
        "durationSeconds": round(duration_s),
        "rerunCount": sum(run["attempt"] > 1 for run in runs),
        "longestWaitSeconds": max(delays.values()),
        "lateSmallRunWaitSeconds": [delays[index] for index in sorted(delays) if index >= BUILD_COUNT],
        "utilizationWhileQueued": round(sum(busy for busy, _ in intervals) / max(1, sum(t for _, t in intervals)), 3),
        "verdictsPerCoreHour": round(verdict_count / (len(CORES) * duration_s / 3600), 1),
    }


def run_benchmark() -> bool:
    engines = list({build.engine for build in BUILDS})
    with ThreadPoolExecutor(len(CORES)) as executor:
        archives = dict(zip(engines, executor.map(pack_build, engines), strict=True))
    os.sched_setaffinity(0, DAEMON_CORES)
    create_lab()
    processes = {name: start_node(name) for name in WITNESSES + COORDINATORS + AGENTS}
    try:
        while not all(node["healthy"] for node in call_api("/lab")[1]["nodes"]):
            time.sleep(1)
        with ThreadPoolExecutor(len(DAEMON_CORES)) as executor:
            build_ids = list(executor.map(upload_build, range(len(BUILDS)), [archives[b.engine] for b in BUILDS]))
        with ThreadPoolExecutor(len(BUILDS)) as executor:
            submissions = [
                executor.submit(submit_run, index, build_ids[index], index * ARRIVAL_INTERVAL_S)
                for index in range(BUILD_COUNT)
            ]
            samples = follow_runs(build_ids, executor.submit(fail_nodes, processes, submissions))
        runs = call_api("/runs?limit=200")[1]["runs"]
        (DIRECTORY / "runs.json").write_text(json.dumps(runs))
        problems = list_problems(runs)
        print(json.dumps(compute_figures(runs, samples) | {"problems": problems}, indent=2))
        return not problems
    finally:
        for process in processes.values():
            process.kill()


sys.exit(0 if run_benchmark() else 1)
