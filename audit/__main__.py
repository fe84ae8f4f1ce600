"""Audits effectcert's promises from the outside. Exits 0 if all held, 1 on a violation, and 2 on any other error."""

import argparse
import contextlib
import json
import shutil
import subprocess
import sys
import time
import traceback
from collections.abc import Callable
from pathlib import Path

from audit.checker.checks import find_violations, summarize_history
from audit.checker.history import Round
from audit.checker.history_loader import load_history
from audit.client.lab_client import LabClient
from audit.client.probe_log import ProbeLog
from audit.client.prober import Prober
from audit.client.record_log import RecordLog
from audit.client.recorder import Recorder
from audit.client.replay import replay_findings
from audit.client.resumption import probe_resumption
from audit.client.submission import (
    CELL_WORKLOADS,
    EXHAUSTIVE_WORKLOAD,
    LONG_WORKLOADS,
    OWNER_TEAM,
    VARIANT_WORKLOADS,
    plan_submissions,
)
from audit.lab.local_lab import RECORDER_SOCKET, LocalLab
from audit.lab.network import CLIENT_ADDRESS
from audit.lab.repeat_schedule import RepeatSchedule
from audit.lab.schedule import Schedule
from audit.lab.stage_schedule import StageSchedule
from audit.lab.targeted_schedule import TargetedSchedule
from audit.lab.upgrade import probe_released_data

LAUNCHER = Path(__file__).parent.parent / "effectcert"
# These groups mostly wait and need no other round's runs, so each runs at the same time in a lab of its own.
SEPARATE_ROUND_GROUPS = [
    {Round.SLOW_DISK, Round.CANCELLATIONS, Round.UPGRADE},
    {Round.AGENTS},
    {Round.REPEATS},
    {Round.COORDINATORS, Round.RESUMPTION},
]


def print_round(*names: Round) -> None:
    print(time.strftime("%X"), "round", *names, file=sys.stderr)


def audit_local_labs(options: argparse.Namespace) -> int:
    options.output.mkdir(parents=True)
    groups = [set(Round).difference(*SEPARATE_ROUND_GROUPS), *SEPARATE_ROUND_GROUPS]
    first_rounds, *other_groups = filter(None, (sorted(group.intersection(options.rounds)) for group in groups))
    command = [str(Path(__file__).with_name("run")), f"--seed={options.seed}", f"--effectcert={options.effectcert}"]
    other_audits = [
        subprocess.Popen(
            [*command, f"--output={options.output / rounds[0]}", "--only", *rounds], stdout=subprocess.PIPE
        )
        for rounds in other_groups
    ]
    exit_codes = {audit_local_lab(options, first_rounds)}
    for process in other_audits:
        print(f"\n{process.communicate()[0].decode()}", end="")
        exit_codes.add(process.returncode)
    exit_code = 1 if 1 in exit_codes else 0 if exit_codes == {0} else 2
    if other_audits:
        print(f"\nall labs: {('clean', 'violations', 'error')[exit_code]}")
    return exit_code


def audit_local_lab(options: argparse.Namespace, rounds: list[Round]) -> int:
    output_directory = options.output.resolve()
    print(f"Auditing with seed {options.seed}, output {output_directory}", file=sys.stderr)
    records_directory = output_directory / "records"
    lab = LocalLab(options.effectcert.resolve(), output_directory / "lab")
    log = RecordLog(records_directory / "faults.jsonl")
    shard_names = [[node.name for node in shard] for shard in lab.shards]
    agent_names = [node.name for node in (*lab.agents, *lab.cell_agents, lab.late_agent)]
    log.append_record("topology", shards=shard_names, agents=agent_names)
    log.append_record("rounds", names=rounds)
    shutil.copy(lab.credentials_directory / "public-key.pem", records_directory)
    recorder = Recorder(records_directory / "hosts.jsonl", RECORDER_SOCKET)
    recorder.publish_listener(CLIENT_ADDRESS)
    recorder.start_thread()
    clients_directory = lab.credentials_directory / "clients"
    client = LabClient(clients_directory / f"{OWNER_TEAM}.yaml", RECORDER_SOCKET, records_directory)
    probe_log = ProbeLog(options.effectcert.resolve(), records_directory)
    prober = Prober(client, probe_log, clients_directory, records_directory)
    schedule = Schedule(options.seed, lab, client, prober, log)
    targeted_schedule = TargetedSchedule(options.seed, lab, client, prober, log)
    stage_schedule = StageSchedule(options.seed, lab, client, prober, log)
    tasks: list[tuple[set[Round], Callable[[], None]]] = [
        ({Round.SLOW_DISK}, targeted_schedule.run_slow_disk_round),
        ({Round.CANCELLATIONS}, targeted_schedule.run_cancellations_round),
        ({Round.AGENTS}, stage_schedule.run_agents_round),
        ({Round.REPEATS}, RepeatSchedule(options.seed, lab, client, prober, log).run_repeats_round),
        ({Round.COORDINATORS}, stage_schedule.run_coordinators_round),
        ({Round.CELLS, Round.VARIANTS}, lambda: schedule.run_tolerated_rounds(rounds)),
        ({Round.CELLS}, lambda: replay_findings(probe_log, records_directory)),
        ({Round.OUTAGES}, schedule.run_outages_round),
        ({Round.RESTART}, schedule.run_restart_round),
        ({Round.ROLLBACK}, schedule.run_rollback_round),
        ({Round.RESUMPTION}, lambda: probe_resumption(probe_log, output_directory / "resumed", options.seed)),
        ({Round.UPGRADE}, lambda: probe_released_data(probe_log, output_directory / "released")),
    ]
    pending_tasks = [(selected, run_task) for names, run_task in tasks if (selected := names.intersection(rounds))]
    # A timeout is in the records, so the checker reports it.
    with contextlib.closing(client), contextlib.suppress(TimeoutError):
        schedule.start_lab()
        while pending_tasks:
            task_rounds, run_task = pending_tasks.pop(0)
            print_round(*sorted(task_rounds))
            run_task()
            completed_rounds = task_rounds.difference(*(names for names, _ in pending_tasks))
            log.append_record("checkpoint", completed_rounds=sorted(completed_rounds))
            if pending_tasks and completed_rounds:
                start_partial_check(records_directory)
    for node in lab.nodes:
        node.kill_process()
    return check_records(records_directory)


def start_partial_check(records_directory: Path) -> None:
    """Prints the result so far, while the next round runs."""
    subprocess.Popen(
        ["nice", sys.executable, "-P", "-m", "audit", "check", "--partial", records_directory], stdout=sys.stderr
    )


def record_hosts(options: argparse.Namespace) -> int:
    recorder = Recorder(options.file, options.recorder)
    recorder.publish_listener()
    recorder.serve_forever()
    return 0


def submit_workloads(options: argparse.Namespace) -> int:
    client = LabClient(options.clients / f"{OWNER_TEAM}.yaml", options.recorder, options.records)
    log = ProbeLog(options.effectcert.resolve(), options.records)
    log.append_record("rounds", names=[Round.VARIANTS, Round.OUTAGES, Round.CELLS, Round.RESTART])
    prober = Prober(client, log, options.clients, options.records)
    first_submissions = plan_submissions(options.seed, [EXHAUSTIVE_WORKLOAD, *CELL_WORKLOADS, *VARIANT_WORKLOADS])
    outage_submissions = plan_submissions(options.seed + 1, LONG_WORKLOADS)
    prober.record_plans(first_submissions + outage_submissions)
    with contextlib.closing(client):
        print_round(Round.CELLS, Round.VARIANTS)
        client.run_submissions(first_submissions)
        prober.probe_and_purge_run()
        print_round(Round.OUTAGES)
        client.run_submissions(outage_submissions)
        prober.probe_purged_runs()
    prober.verify_runs()
    replay_findings(log, options.records)
    return 0


def check_records(records_directory: Path, is_partial: bool = False) -> int:
    history = load_history(records_directory, is_partial)
    for name, value in summarize_history(history).items():
        print(f"{name}: {json.dumps(value, sort_keys=True)}")
    violations = find_violations(history)
    for violation in violations:
        print(f"VIOLATION {violation.check_name}: {violation.message}")
    print(f"violations: {len(violations)}" if violations else "clean", *["so far"] * is_partial)
    return 1 if violations else 0


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
    commands = parser.add_subparsers(required=True)
    local = commands.add_parser("local", prog="audit/run", help="audit a lab on this machine; start it with audit/run")
    local.add_argument("--output", type=Path, default=time.strftime("runs/audit-%Y%m%d-%H%M%S"), help="a new directory")
    local.add_argument(
        "--only", dest="rounds", nargs="+", type=Round, choices=Round, default=list(Round), help="default: every round"
    )
    local.set_defaults(run_command=audit_local_labs)
    record = commands.add_parser("record", help="record the hosts of this machine's agent until stopped")
    record.add_argument("file", type=Path, help="the .jsonl file to append to")
    record.set_defaults(run_command=record_hosts)
    submit = commands.add_parser("submit", help="submit runs to an existing lab, and record its responses")
    submit.add_argument("--clients", type=Path, required=True, help="the directory of the teams' client files")
    submit.set_defaults(run_command=submit_workloads)
    check = commands.add_parser("check", help="check a records directory against each promise")
    check.add_argument("--partial", action="store_true", help="check what an unfinished audit/run has completed")
    check.set_defaults(run_command=lambda options: check_records(options.records, options.partial))
    for command in (local, submit):
        command.add_argument("--seed", type=int, default=1, help="default: 1")
        command.add_argument("--effectcert", type=Path, default=LAUNCHER, help="the launcher; default: this checkout's")
    for command in (record, submit):
        command.add_argument("--recorder", type=Path, default=RECORDER_SOCKET, help="a socket; default: %(default)s")
    for command in (submit, check):
        command.add_argument("records", type=Path, help="the records directory")
    return parser


if __name__ == "__main__":
    parsed_options = build_parser().parse_args()
    try:
        sys.exit(parsed_options.run_command(parsed_options))
    except Exception:
        # Python would exit 1, which means that a promise was broken.
        traceback.print_exc()
        sys.exit(2)
