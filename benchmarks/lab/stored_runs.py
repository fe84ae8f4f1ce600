#!/usr/bin/env python3
"""Measures what finished runs cost an idle lab of one shard, and the acks of its witness.

Usage, where LAB_PORT (default 7400) is the first of 6 ports:
  stored_runs.py HOME DIRECTORY fill RUN_COUNT      creates the lab, and finishes runs of an engine that exits at once
  stored_runs.py HOME DIRECTORY pad CELL_COUNT      links the streams of 8 agents and CELL_COUNT cells for each run
  stored_runs.py HOME DIRECTORY idle SECONDS        prints the idle processor use, and the time of `lab recover`
  stored_runs.py HOME DIRECTORY acks RATE           prints the ack latency at RATE effects a second
HOME is a checkout. Several versions can measure one DIRECTORY in turn. The registry does not list the linked streams.
"""

import contextlib
import http.client
import io
import json
import os
import ssl
import subprocess
import sys
import tarfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

LAUNCHER, DIRECTORY = Path(sys.argv[1]).resolve() / "effectcert", Path(sys.argv[2]).resolve()
API_PORT = int(os.environ.get("LAB_PORT", 7400))
CONFIG_OPTION = f"--config={DIRECTORY}/lab.yaml"
WITNESSES = ["witness-0", "witness-1", "witness-2"]
COORDINATOR, AGENT = "coordinator-0", "agent-0"
CURRENT_TIMEOUT_S = 1800
# The main task of a certification on agents of 8 cores, which have one lane each.
MAIN_AGENT_COUNT = 8
TEMPLATE_NAME = "t0.agent0-lane0-shard0"
STREAM_SUFFIXES = (".stream", ".fenced", ".complete")
MAX_QUEUED_RUNS = 40
MANIFEST = {
    "name": "exits-at-start",
    "guarantee": "exactly-once",
    "files": ["engine.yaml"],
    "timings": {"recoveryDeadline": "10s", "ackTimeout": "1s", "redeliveryHorizon": "5s"},
    "host": {"command": ["false"]},
    "services": [{"name": "store", "command": ["false"]}],
}


def create_lab() -> None:
    nodes = {
        name: {"name": name, "address": f"127.0.0.1:{API_PORT + 1 + index}", "dataDirectory": name}
        for index, name in enumerate([*WITNESSES, COORDINATOR, AGENT])
    }
    config = {
        "teams": [],
        "tls": True,
        "isolation": {"enabled": False},
        "limits": {"queuedRunsPerTeam": 1000},
        "shards": [{"witnesses": [nodes[name] for name in WITNESSES]}],
        "agents": [nodes[AGENT] | {"maxHosts": 200, "maxRuns": 12}],
        "coordinators": [nodes[COORDINATOR] | {"apiAddress": f"127.0.0.1:{API_PORT}"}],
    }
    DIRECTORY.mkdir(parents=True)
    (DIRECTORY / "lab.yaml").write_text(json.dumps(config))
    subprocess.run([LAUNCHER, "lab", "credentials", CONFIG_OPTION], check=True, stdout=subprocess.DEVNULL)


def call_api(method: str, path: str, body: bytes | None = None) -> Any:
    client = json.loads((DIRECTORY / "credentials/clients/admin.yaml").read_bytes())
    context = ssl.create_default_context(cadata=client["certificateAuthority"])
    with contextlib.closing(http.client.HTTPSConnection("127.0.0.1", API_PORT, context=context)) as connection:
        connection.request(method, f"/api/v1{path}", body, {"Authorization": f"Bearer {client['token']}"})
        response = connection.getresponse()
        if response.status != 200:
            raise OSError(f"{method} {path} returned status {response.status}: {response.read()!r}")
        return json.loads(response.read())


def wait_until(condition: Callable[[], bool], timeout_s: float) -> float | None:
    """Returns the duration of the wait, or None after `timeout_s`."""
    start_s = time.monotonic()
    while (elapsed_s := time.monotonic() - start_s) < timeout_s:
        with contextlib.suppress(OSError):
            if condition():
                return round(elapsed_s, 1)
        time.sleep(1)
    return None


@contextlib.contextmanager
def start_nodes() -> Iterator[dict[str, int]]:
    """Yields the pid of each node. The witnesses have the heap of their systemd unit."""
    with contextlib.ExitStack() as stack:
        pids = {}
        for name in [*WITNESSES, COORDINATOR, AGENT]:
            log = stack.enter_context((DIRECTORY / f"{name}.log").open("wb"))
            options = "-XX:+UseSerialGC -Xms128m -Xmx1g" if name in WITNESSES else "-Xmx2g"
            process = stack.enter_context(
                subprocess.Popen(
                    [LAUNCHER, name.partition("-")[0], f"--name={name}", CONFIG_OPTION],
                    env=os.environ | {"EFFECTCERT_JAVA_OPTIONS": options},
                    stdout=log,
                    stderr=log,
                )
            )
            stack.callback(process.kill)
            pids[name] = process.pid
        yield pids


def is_current() -> bool:
    return all(node["state"] == "current" for node in call_api("GET", "/lab")["nodes"] if node["name"] in WITNESSES)


def count_unfinished_runs() -> int:
    status = call_api("GET", "/lab")
    return int(status["queuedRuns"] + status["runningRuns"])


def fill_lab(run_count: int) -> None:
    create_lab()
    archive, manifest = io.BytesIO(), json.dumps(MANIFEST).encode()
    with tarfile.open(fileobj=archive, mode="w") as tar:
        entry = tarfile.TarInfo("engine.yaml")
        entry.size = len(manifest)
        tar.addfile(entry, io.BytesIO(manifest))
    with start_nodes():
        if wait_until(is_current, CURRENT_TIMEOUT_S) is None:
            sys.exit(f"the witnesses did not become current; see the logs in {DIRECTORY}")
        build_id = call_api("POST", "/builds?manifest=engine.yaml", archive.getvalue())["buildId"]
        for seed in range(run_count):
            if seed % MAX_QUEUED_RUNS == 0:
                wait_until(lambda: count_unfinished_runs() < MAX_QUEUED_RUNS, 600)
            call_api("POST", "/runs", json.dumps({"buildId": build_id, "profile": "quick", "seed": seed}).encode())
        wait_until(lambda: count_unfinished_runs() == 0, 600)
        # The last runs store their reports.
        time.sleep(15)


def pad_streams(cell_count: int) -> None:
    """A witness stores each task like a run, with a stream for each agent and lane. A cell has one of each."""
    stream_names = [f"t0.agent{agent}-lane0-shard0" for agent in range(MAIN_AGENT_COUNT)]
    stream_names += [f"t{number}.agent0-lane0-shard0" for number in range(1, cell_count + 1)]
    for name in WITNESSES:
        directory = DIRECTORY / name / "evidence/streams"
        templates = list(directory.glob(f"*-{TEMPLATE_NAME}.complete"))
        if not templates:
            sys.exit(f"{directory} has no complete stream of a main task; run fill first")
        for template in templates:
            run_id = template.stem.removesuffix(f"-{TEMPLATE_NAME}")
            for suffix in (suffix for suffix in STREAM_SUFFIXES if template.with_suffix(suffix).exists()):
                for stream_name in stream_names:
                    with contextlib.suppress(FileExistsError):
                        os.link(template.with_suffix(suffix), directory / f"{run_id}-{stream_name}{suffix}")


def read_cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_idle_cost(sample_s: int) -> None:
    result: dict[str, object] = {"streams": sum(1 for _ in DIRECTORY.glob("witness-0/evidence/streams/*.stream"))}
    with start_nodes() as pids:
        result["currentAfterS"] = wait_until(is_current, CURRENT_TIMEOUT_S)
        # The first checks of an epoch cover every run, and the first scrub every archive.
        time.sleep(30)
        initial_s = {name: read_cpu_s(pids[name]) for name in (COORDINATOR, WITNESSES[1])}
        time.sleep(sample_s)
        result["idleCores"] = {
            name: round((read_cpu_s(pids[name]) - cpu_s) / sample_s, 3) for name, cpu_s in initial_s.items()
        }
        start_s = time.monotonic()
        try:
            result["lostWrites"] = len(call_api("GET", "/rollback"))
        except OSError as error:
            result["lostWrites"] = str(error)
        result["recoverS"] = round(time.monotonic() - start_s, 2)
    print(json.dumps(result))


def measure_acks(rate: int) -> None:
    with start_nodes():
        current_after_s = wait_until(is_current, CURRENT_TIMEOUT_S)
        command: list[str | Path] = [LAUNCHER, "bench", "witness", CONFIG_OPTION, f"--rate={rate}", "--json"]
        command.append("--warmup=20")
        acks = json.loads(subprocess.run(command, cwd=DIRECTORY, stdout=subprocess.PIPE, check=True).stdout)
    figures = {key: acks[key] for key in ("effectsPerSecond", "p50Ms", "p99Ms")}
    print(json.dumps({"currentAfterS": current_after_s} | figures))


if __name__ == "__main__":
    actions = {"fill": fill_lab, "pad": pad_streams, "idle": measure_idle_cost, "acks": measure_acks}
    actions[sys.argv[3]](int(sys.argv[4]))
