#!/usr/bin/env python3
"""Runs a load of 100,001 steps on six agents, and prints its times and each core's use as JSON.

Usage, as root on at least 6 cores, where LAB_PORT (default 7400) is the first of 12 ports:
  slow_agent.py ENGINE DIRECTORY SPEED ROUND_TRIP_MS
Four agents with hosts get a core each, and the other nodes share the rest. One of the four gets only the share
SPEED of its core. Unless ROUND_TRIP_MS is 0, a relay adds it to each call to the agent of the services.
"""

import asyncio
import contextlib
import json
import multiprocessing
import os
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

LAUNCHER = Path(__file__).resolve().parents[2] / "effectcert"
ENGINE, DIRECTORY, SPEED = Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve(), float(sys.argv[3])
API_PORT = int(os.environ.get("LAB_PORT", 7400))
ROUND_TRIP_S = float(sys.argv[4]) / 1000
RELAY_PORT, RELAYED_PORT = API_PORT + 5, API_PORT + 11
WITNESSES = [f"witness-{index}" for index in range(3)]
# The scheduler gives equal agents, in the order of their addresses, the services, the hosts and the cells.
AGENTS = [f"agent-{index}" for index in range(6)]
HOST_AGENTS = AGENTS[1:5]
COORDINATOR = "coordinator-0"
THROTTLE_PERIOD_S = 0.004
PROFILE = {
    "extends": "quick",
    "name": "slow-agent",
    "hosts": 16,
    "workflows": 2600,
    "steps": 100_001,
    "load": {"offeredRate": 80_000, "workflowsInFlightPerHost": 16},
    "races": {"widths": {"2": 1, "4": 1}},
    "faults": {
        "scenarioFilter": "^((crash|pause)/effect-stored|partition/effect-stored/services/both|parallel-branches)$"
    },
    "experiments": {
        "enabled": True,
        "pairsPerFault": 0,
        "filter": "2-step workflow: after completion, crash the services",
    },
}


def create_lab() -> None:
    nodes = {
        name: {"name": name, "address": f"127.0.0.1:{API_PORT + 1 + index}", "dataDirectory": name}
        for index, name in enumerate([*WITNESSES, COORDINATOR, *AGENTS])
    }
    config = {
        "teams": [],
        "tls": True,
        "isolation": {"enabled": False},
        "limits": {"reruns": 0},
        "shards": [{"witnesses": [nodes[name] for name in WITNESSES]}],
        "agents": [nodes[name] | {"maxHosts": 4} for name in AGENTS],
        "coordinators": [nodes[COORDINATOR] | {"apiAddress": f"127.0.0.1:{API_PORT}"}],
    }
    DIRECTORY.mkdir(parents=True)
    (DIRECTORY / "lab.yaml").write_text(json.dumps(config))
    (DIRECTORY / "relayed.yaml").write_text(json.dumps(config).replace(f":{RELAY_PORT}", f":{RELAYED_PORT}"))
    (DIRECTORY / "profile.yaml").write_text(json.dumps(PROFILE))
    subprocess.run(
        [LAUNCHER, "lab", "credentials", "--config=lab.yaml"], cwd=DIRECTORY, check=True, stdout=subprocess.DEVNULL
    )


def call_lab(*arguments: str) -> str:
    command: list[str | Path] = [LAUNCHER, *arguments, "--lab=credentials/clients/admin.yaml"]
    return subprocess.run(command, cwd=DIRECTORY, stdout=subprocess.PIPE, text=True, check=False).stdout


def throttle_core(core: int) -> None:
    """A real-time task takes its share however many threads compete, as a hypervisor does."""
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while True:
        end_s = time.monotonic() + THROTTLE_PERIOD_S * (1 - SPEED)
        while time.monotonic() < end_s:
            pass
        time.sleep(THROTTLE_PERIOD_S * SPEED)


async def forward_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer):
        while data := await reader.read(1 << 16):
            asyncio.get_running_loop().call_later(ROUND_TRIP_S / 2, writer.write, data)
        await asyncio.sleep(ROUND_TRIP_S)


async def relay_connection(caller_reader: asyncio.StreamReader, caller_writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(caller_writer), contextlib.suppress(OSError):
        reader, writer = await asyncio.open_connection("127.0.0.1", RELAYED_PORT)
        await asyncio.gather(forward_bytes(caller_reader, writer), forward_bytes(reader, caller_writer))


def run_relay(cores: list[int]) -> None:
    os.sched_setaffinity(0, cores)
    with asyncio.Runner() as runner:
        runner.run(runner.run(asyncio.start_server(relay_connection, "127.0.0.1", RELAY_PORT)).serve_forever())


def start_process(stack: contextlib.ExitStack, target: Callable[[], None]) -> None:
    process = multiprocessing.get_context("fork").Process(target=target)
    process.start()
    stack.callback(process.kill)


def read_idle_s(cores: list[int]) -> list[float]:
    rows = {fields[0]: fields for fields in map(str.split, Path("/proc/stat").read_text().splitlines())}
    return [(int(rows[f"cpu{core}"][4]) + int(rows[f"cpu{core}"][5])) / os.sysconf("SC_CLK_TCK") for core in cores]


def follow_stages(submission: subprocess.Popen[bytes], cores: list[int]) -> dict[str, Any]:
    """Returns the duration of each stage, and the share of it in which each core was busy."""
    marks: dict[str, tuple[float, list[float]]] = {}
    while submission.poll() is None:
        for line in (DIRECTORY / f"{COORDINATOR}.log").read_text().splitlines():
            if stage := line.partition(" is in stage ")[2]:
                marks.setdefault(stage, (time.monotonic(), read_idle_s(cores)))
        time.sleep(0.2)
    return {
        stage: {
            "seconds": round(end_s - start_s, 1),
            "busy": [
                round(1 - (end - start) / (end_s - start_s), 2) for start, end in zip(start_idle, end_idle, strict=True)
            ],
        }
        for (stage, (start_s, start_idle)), (end_s, end_idle) in zip(
            marks.items(), list(marks.values())[1:], strict=False
        )
        if end_s - start_s >= 1
    }


def measure_run() -> None:
    cores = sorted(os.sched_getaffinity(0))
    core_by_agent = dict(zip(HOST_AGENTS, cores, strict=False))
    create_lab()
    with contextlib.ExitStack() as stack:
        if ROUND_TRIP_S > 0:
            start_process(stack, lambda: run_relay(cores[len(HOST_AGENTS) :]))
        for name in [*WITNESSES, COORDINATOR, *AGENTS]:
            node_cores = [core_by_agent[name]] if name in core_by_agent else cores[len(HOST_AGENTS) :]
            command: list[str | Path] = [
                "taskset",
                "-c",
                ",".join(map(str, node_cores)),
                LAUNCHER,
                name.partition("-")[0],
            ]
            log = stack.enter_context((DIRECTORY / f"{name}.log").open("wb"))
            node = subprocess.Popen(
                [
                    *command,
                    f"--name={name}",
                    "--config=relayed.yaml" if name == AGENTS[0] and ROUND_TRIP_S > 0 else "--config=lab.yaml",
                ],
                cwd=DIRECTORY,
                env=os.environ | {"EFFECTCERT_JAVA_OPTIONS": "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xmx1g"},
                stdout=log,
                stderr=log,
            )
            stack.callback(stack.enter_context(node).kill)
        while not all(status["healthy"] for status in json.loads(call_lab("status", "--json"))["lab"]["nodes"]):
            time.sleep(1)
        if SPEED < 1:
            start_process(stack, lambda: throttle_core(core_by_agent[HOST_AGENTS[-1]]))
        arguments = [f"--engine={ENGINE}", "--profile=profile.yaml", "--seed=1", "--output=out"]
        with subprocess.Popen(
            [LAUNCHER, "submit", *arguments, "--lab=credentials/clients/admin.yaml"], cwd=DIRECTORY, stdout=sys.stderr
        ) as submission:
            stages = follow_stages(submission, cores)
    verdict = json.loads((DIRECTORY / "out/verdict.json").read_text())
    print(json.dumps({"speed": SPEED, "outcome": verdict["outcome"], "timings": verdict["timings"], "stages": stages}))


if __name__ == "__main__":
    measure_run()
