#!/usr/bin/env python3
"""Shows where the machines' time goes in each stage of a run. See benchmarks/README.md."""

import argparse
import json
import os
import re
import sys
import time
from collections import Counter
from itertools import pairwise
from pathlib import Path

Sample = dict[str, float]

PROCESSOR_STATES = ("user", "nice", "kernel", "idle", "disk", "irq", "network", "steal")
ROLES_BY_ARGUMENT = {
    "witness": "witness",
    "agent": "agent",
    "coordinator": "coordinator",
    "run": "coordinator",
    "@store.args": "services",
}
SERVICE_PROGRAMS = ("postgres", "redis-server", "initdb")
ROLES = ("hosts", "services", "agent", "witness", "coordinator")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
STAGE_PATTERN = re.compile(r"([\d.]+) +[\d.]+s (\S+) ")


def read_role(process: Path) -> str:
    arguments = (process / "cmdline").read_text(errors="replace").split("\0")
    if any(program in arguments[0] for program in SERVICE_PROGRAMS):
        return "services"
    return next((role for argument, role in ROLES_BY_ARGUMENT.items() if argument in arguments), "hosts")


def add_process_times(ticks_by_process: dict[tuple[str, str], int], ticks_by_role: Counter[str]) -> None:
    """Misses the last interval of each process that has exited."""
    for process in Path("/proc").glob("[0-9]*"):
        try:
            fields = (process / "stat").read_text(errors="replace").rsplit(")", 1)[1].split()
            key, ticks = (process.name, fields[19]), int(fields[11]) + int(fields[12])
            is_kernel_thread = fields[1] == "2"
            if ticks > ticks_by_process.get(key, 0) and not is_kernel_thread and int(process.name) != os.getpid():
                ticks_by_role[read_role(process)] += ticks - ticks_by_process.get(key, 0)
                ticks_by_process[key] = ticks
        except OSError:
            continue  # The process has exited.


def read_machine_counters() -> Sample:
    ticks = Path("/proc/stat").read_text().split()[1 : len(PROCESSOR_STATES) + 1]
    memory_kib = dict(re.findall(r"(\w+): +(\d+)", Path("/proc/meminfo").read_text()))
    interfaces = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return {
        "time": time.time(),
        **{state: int(count) / TICKS_PER_SECOND for state, count in zip(PROCESSOR_STATES, ticks, strict=True)},
        "memoryGib": (int(memory_kib["MemTotal"]) - int(memory_kib["MemAvailable"])) / 2**20,
        "sentMib": sum(int(fields[9]) for fields in interfaces if fields[0] != "lo:") / 2**20,
    }


def record_samples() -> None:
    ticks_by_process: dict[tuple[str, str], int] = {}
    ticks_by_role: Counter[str] = Counter()
    while True:
        add_process_times(ticks_by_process, ticks_by_role)
        roles = {role: ticks_by_role[role] / TICKS_PER_SECOND for role in ROLES}
        print(json.dumps(read_machine_counters() | roles), flush=True)
        time.sleep(2)


def stamp_lines() -> None:
    for line in sys.stdin:
        print(f"{time.time():.1f} {line}", end="", flush=True)


def format_row(stage: str, start: float, end: float, samples: list[Sample]) -> str:
    first, last = (min(samples, key=lambda sample: abs(sample["time"] - moment)) for moment in (start, end))
    seconds = {key: last[key] - first[key] for key in first}
    seconds["user"] += seconds["nice"]
    total = sum(seconds[state] for state in PROCESSOR_STATES if state != "nice") or 1
    shares = [f"{seconds[state] / total:.0%}" for state in ("user", "kernel", "network", "disk", "idle", "steal")]
    peak_gib = max(sample["memoryGib"] for sample in samples if first["time"] <= sample["time"] <= last["time"])
    amounts = [f"{seconds[key]:,.0f}" for key in (*ROLES, "sentMib")]
    return " | ".join(["", stage, f"{end - start:.0f}", *shares, *amounts, f"{peak_gib:.1f}", ""]).strip()


def print_tables(log_file: Path, sample_files: list[Path]) -> None:
    lines = log_file.read_text().splitlines()
    starts: dict[str, float] = {}
    for match in filter(None, map(STAGE_PATTERN.match, lines)):
        starts.setdefault(match[2], float(match[1]))
    starts["end"] = float(lines[-1].split()[0])
    columns = ["Stage", "s", "User", "Kernel", "Network", "Disk", "Idle", "Steal"]
    columns += [f"{role.capitalize()}, s" for role in ROLES] + ["Sent MiB", "Peak GiB"]
    for sample_file in sample_files:
        samples = [json.loads(line) for line in sample_file.read_text().splitlines()]
        print(f"\n{sample_file}\n\n| {' | '.join(columns)} |\n{'|---' * len(columns)}|")
        for (stage, start), (_, end) in pairwise(starts.items()):
            print(format_row(stage, start, end, samples))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("sample", help="print this machine's counters every 2 s, until it is killed")
    commands.add_parser("stamp", help="prefix each line of a run's output with the time")
    table = commands.add_parser("table", help="print a table of the stages for each machine")
    table.add_argument("log_file", type=Path, help="the output of stamp")
    table.add_argument("sample_files", type=Path, nargs="+", help="the outputs of sample")
    arguments = parser.parse_args()
    if arguments.command == "sample":
        record_samples()
    elif arguments.command == "stamp":
        stamp_lines()
    else:
        print_tables(arguments.log_file, arguments.sample_files)


if __name__ == "__main__":
    main()
