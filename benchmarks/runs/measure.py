#!/usr/bin/env python3
"""Runs `effectcert run`, and prints a short summary of its verdict, stages and costs. See benchmarks/README.md."""

import argparse
import json
import os
import re
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

PROGRESS_PATTERN = re.compile(r" *[\d.]+s (\S+) +hosts ")
ESTIMATE_PATTERN = re.compile(r"about (.+) left")
ESTIMATE_COUNT = 10
BUSY_STATE_INDEXES = (0, 1, 2, 5, 6)
STEAL_STATE_INDEX = 7
TERMINATION_TIMEOUT_SECONDS = 20


@dataclass(frozen=True)
class Sample:
    """The counters of the whole machine when the run printed `line`."""

    line: str
    seconds: float
    busy_seconds: float
    steal_seconds: float
    memory_gib: float


def take_sample(line: str) -> Sample:
    seconds = [int(ticks) / os.sysconf("SC_CLK_TCK") for ticks in Path("/proc/stat").read_text().split()[1:9]]
    memory_kib = dict(re.findall(r"(\w+): +(\d+)", Path("/proc/meminfo").read_text()))
    return Sample(
        line.rstrip(),
        time.monotonic(),
        sum(seconds[index] for index in BUSY_STATE_INDEXES),
        seconds[STEAL_STATE_INDEX],
        (int(memory_kib["MemTotal"]) - int(memory_kib["MemAvailable"])) / 2**20,
    )


def append_samples(lines: Iterable[str], samples: list[Sample]) -> None:
    for line in lines:
        samples.append(take_sample(line))


def run_command(command: list[str], timeout_seconds: float) -> tuple[int, list[Sample]]:
    samples = [take_sample("")]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    reader = threading.Thread(target=append_samples, args=(process.stdout, samples), daemon=True)
    reader.start()
    try:
        process.wait(timeout_seconds)
    except subprocess.TimeoutExpired:
        samples.append(take_sample(f"The timeout of {timeout_seconds:.0f} s expired"))
        process.terminate()
        try:
            process.wait(TERMINATION_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            process.kill()
    reader.join(1)
    return process.wait(), [*samples, take_sample("")]


def print_costs(samples: list[Sample]) -> None:
    first, last = samples[0], samples[-1]
    starts = [("launch", first)]
    progress = []
    for sample in samples:
        if match := PROGRESS_PATTERN.match(sample.line):
            progress.append(sample)
            if match[1] != starts[-1][0]:
                starts.append((match[1], sample))
    starts += [("last-line", samples[-2]), ("exit", last)]
    stages = [
        f"{stage} {end.seconds - start.seconds:.0f}/{end.busy_seconds - start.busy_seconds:.0f}"
        for (stage, start), (_, end) in pairwise(starts)
    ]
    print("stages, wall s/processor s:", ", ".join(stages))
    print(
        f"wall {last.seconds - first.seconds:.0f} s, processor {last.busy_seconds - first.busy_seconds:.0f} s,",
        f"steal {last.steal_seconds - first.steal_seconds:.0f} s,",
        f"peak {max(sample.memory_gib for sample in samples) - first.memory_gib:.1f} GiB",
    )
    estimates = [
        f"{sample.seconds - first.seconds:.0f}:{match[1].replace(' ', '')}"
        for sample in progress
        if (match := ESTIMATE_PATTERN.search(sample.line))
    ]
    print("estimates:", *estimates[:: len(estimates) // ESTIMATE_COUNT + 1])
    if progress:
        print(" ".join(progress[-1].line.split()))


def print_verdict(verdict_file: Path) -> None:
    verdict = json.loads(verdict_file.read_text())
    print(verdict["summary"][:200], f"seed {verdict['seed']}, certifying {verdict['certifying']}")
    print(*(f"{key} {value}" for key, value in (verdict["timings"] | verdict["counts"]).items()))
    power = verdict.get("detectionPower") or {}
    print("power", *(f"{shares['fail']:.4f}" for shares in power.values()), "stalls", verdict.get("labStalls"))
    for requirement in verdict["requirements"]:
        if requirement["status"] != "met" and requirement["findingCount"]:
            print(*(requirement[key] for key in ("id", "status", "reason", "findingCount")))
            for finding in requirement["findings"][:2]:
                print(" ", finding["message"][:350])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--timeout", type=float, default=86400, help="seconds after which the run is terminated")
    parser.add_argument("--output", type=Path, help="a new directory for the run; default: a temporary one")
    parser.add_argument("command", nargs=argparse.REMAINDER, help="./effectcert run and its options")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        output_directory = arguments.output or Path(temporary_directory, "run")
        exit_code, samples = run_command([*arguments.command, f"--output={output_directory}"], arguments.timeout)
        print(*arguments.command[2:], f"exit {exit_code}")
        print_costs(samples)
        if (verdict_file := output_directory / "verdict.json").exists():
            print_verdict(verdict_file)
        else:
            print(*(sample.line[:200] for sample in samples[-5:]), sep="\n")


if __name__ == "__main__":
    main()
