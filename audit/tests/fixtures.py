"""Builds evidence, certificates and histories that satisfy every check."""

import base64
import hashlib
import json
import struct
import subprocess
import tempfile
import unittest
from dataclasses import replace
from pathlib import Path

from audit.checker.bundle import Bundle, compute_digest
from audit.checker.checks import find_violations
from audit.checker.crc32c import compute_crc32c
from audit.checker.history import Fault, History, Probe, ProbeTopic, Round, Run
from audit.checker.stream_reader import EvidenceRecord
from audit.checker.task import GatewayCall, Task
from audit.client.submission import MINIMUM_PROVEN_RACES, Submission, Workload
from audit.engine.settings import Variant

STEP_COUNT = 20
QUIET_WINDOW_S = Workload(Variant.CORRECT).quiet_window_s
HORIZON_S = Workload(Variant.CORRECT).redelivery_horizon_s
# The least time from an attempt to the seal.
SILENCE_S = QUIET_WINDOW_S + HORIZON_S
EFFECT_TIME = 100.0
SEALED_TIME = EFFECT_TIME + SILENCE_S + 1
CLOSING_STEP = 999
LATE_FAULT_TIME = 1000.0
SEAL_ID = (0, 1_000_000)
SLOW_STEP_SCENARIO = {"name": "slow-step", "experiment": {"injections": [{"action": "hold-step"}]}, "required": True}


class HistoryTestCase(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.history = build_history(self.directory)
        self.passed, self.failed, self.blocked = self.history.runs
        self.cell = self.passed.tasks[-1]

    def assert_violations(self, *expected):
        self.assertEqual(set(expected), {violation.check_name for violation in find_violations(self.history)})


def encode_varint(value):
    value = (value << 1) ^ (value >> 63)
    encoded = bytearray()
    while value >= 0x80:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes([*encoded, value])


def encode_event(sequence, type_name, time_ns=0, fields=b"{}"):
    header = b"".join(map(encode_varint, (0, sequence, time_ns, len(type_name))))
    return b"\x02" + header + type_name.encode() + encode_varint(len(fields)) + fields


def write_bundle(directory, batches_by_shard, is_closed=True, has_seals=True):
    """Writes one task of one agent, with the number 7."""
    (directory / "task-7").mkdir(exist_ok=True)
    ends = []
    for shard, bodies in enumerate(batches_by_shard):
        name = f"agent0-lane0-shard{shard}"
        content, previous = b"", f"run-t7/{name}".encode()
        batches = [(body, False) for body in bodies] + [(b"", True)] * is_closed
        for number, (body, is_close) in enumerate(batches):
            batch = struct.pack(">QIQQ?", len(content), 65 + len(body), 7, number, is_close)
            batch += hashlib.sha256(previous).digest() + body
            previous = batch + struct.pack(">I", compute_crc32c(batch))
            content += previous
        (directory / "task-7" / f"{name}.stream").write_bytes(content)
        end = {"batchCount": len(batches), "chainHash": compute_digest(previous), "closedByWriter": is_closed}
        ends.append({"stream": {"agent": 0, "lane": 0, "shard": shard}} | end)
    run = json.dumps({"runId": "run", "laneCount": 1, "shardCount": len(batches_by_shard)}).encode()
    (directory / "run.json").write_bytes(run)
    schedule = b'{"workflows": {"purposes": [], "stepCounts": []}}'
    (directory / "schedule.json").write_bytes(schedule)
    digests = {"runDigest": compute_digest(run), "scheduleDigest": compute_digest(schedule)}
    task = {"number": 7, "agentCount": 1, "hasMainDeployment": True, "seals": ends * has_seals, "exported": ends}
    index = {"formatVersion": 6, "recordVersion": 2, **digests, "tasks": [task]}
    (directory / "seals.json").write_text(json.dumps(index))


def build_effect_call(step, execution_id, sent_time=EFFECT_TIME, status=204):
    body = {"logicalId": f"w/{step}", "deliveryId": f"d-{execution_id}", "executionId": execution_id, "payload": "p"}
    return GatewayCall(0, 1, "/v1/effects", body, sent_time, sent_time + 0.01, status)


def add_event(task, type_name, event, agent=0, time_s=0, attempt=None):
    sequence, cell = len(task.records), None if task.is_main else task.number
    task.records[agent, sequence] = EvidenceRecord(
        agent, sequence, int(time_s * 10**9), type_name, event, attempt, cell
    )


def add_stored_call(task, call, agent=0, time_s=0, step=0):
    task.calls.append(call)
    add_event(task, "Attempt", {"step": step}, agent, time_s, call.to_attempt())


def add_stored_effect(run, call, agent=0, time_s=0, step=0):
    """Adds `call` to the main task, and to the verdict's counts."""
    add_stored_call(run.main_task, call, agent, time_s, step)
    run.verdict["counts"]["attempts"] += 1
    run.verdict["counts"]["effects"] += 1


def add_refused_call(task, call, refusal, time_s=0):
    task.calls.append(call)
    add_event(task, "AttemptRefused", call.body | {"refusal": refusal}, time_s=time_s)


def build_closing_call(delay_s=0):
    return build_effect_call(CLOSING_STEP, "closing", EFFECT_TIME + QUIET_WINDOW_S + delay_s)


def add_task(run, is_main=False, is_lost=False, agent_name="a0"):
    """A main task precedes the existing ones. A sealed cell has completed its closing workflow."""
    task = Task(len(run.tasks), is_main, is_closed=not is_lost, closing_steps={CLOSING_STEP}, agents={agent_name})
    run.tasks.insert(0 if is_main else len(run.tasks), task)
    run.verdict["coverage"]["tasks"]["total"] += 1
    run.verdict["coverage"]["tasks"]["discarded"] += is_lost
    if not is_lost:
        task.records[SEAL_ID] = EvidenceRecord(*SEAL_ID, int(SILENCE_S * 10**9), "Sealed", {})
    if not (is_lost or is_main):
        add_stored_call(task, build_closing_call(), time_s=QUIET_WINDOW_S, step=CLOSING_STEP)
    return task


def add_lost_task(history, run, is_main=False):
    """Also adds a fault of the task's agent."""
    history.faults.append(build_fault("a1"))
    return add_task(run, is_main, is_lost=True, agent_name="a1")


def list_applied_events(injection_count):
    return [
        (name, {"injection": index}) for index in range(injection_count) for name in ("PointReached", "ActionApplied")
    ]


def add_experiment_attempt(task, experiment, events):
    for type_name, event in [("ExperimentStarted", {"experiment": experiment}), *events, ("ExperimentEnded", {})]:
        add_event(task, type_name, event)


def add_scenario_attempt(run, scenario, result, events):
    """Adds an attempt that has `events`, and counts it in the verdict as `result`."""
    add_experiment_attempt(run.tasks[-1], scenario["experiment"], events)
    rows = {row["name"]: row for row in run.verdict["coverage"]["scenarios"]}
    row = rows.setdefault(scenario["name"], {"name": scenario["name"], "attempted": 0, "staged": 0, "inapplicable": 0})
    row["attempted"] += 1
    row["staged"] += result == "staged"
    row["inapplicable"] += result == "inapplicable"
    run.verdict["coverage"]["scenarios"] = list(rows.values())


def build_requirement(requirement_id, status, reason):
    findings = [{"reason": reason}]
    return {"id": requirement_id, "status": status, "reason": reason, "findingCount": 1, "findings": findings}


def change_workload(run, **changes):
    run.submission = replace(run.submission, workload=replace(run.workload, **changes))


def build_fault(*nodes, time=EFFECT_TIME):
    return Fault("pause", list(nodes), time - 2, time - 1, time + 1, time + 2)


def build_history(directory):
    subprocess.run(["openssl", "genpkey", "-algorithm", "ed25519", "-out", "key.pem"], cwd=directory, check=True)
    subprocess.run(["openssl", "pkey", "-in", "key.pem", "-pubout", "-out", "public.pem"], cwd=directory, check=True)
    passed = build_run(directory, Variant.CORRECT, "pass", STEP_COUNT, MINIMUM_PROVEN_RACES)
    failed = build_run(directory, Variant.DUPLICATE, "fail", 1, 0)
    add_stored_effect(failed, build_effect_call(0, "second"))
    failed.verdict["requirements"] = [build_requirement("single-effect", "unmet", "repeated-effect")]
    blocked = build_run(directory, Variant.SERIALIZED, "blocked", 1, 0)
    runs = [passed, failed, blocked]
    history = History([["w0", "w1", "w2"], ["w3", "w4", "w5"]], ["a0", "a1", "a2"], directory / "public.pem", runs)
    history.rounds -= {Round.CELLS, Round.AGENTS, Round.CANCELLATIONS, Round.REPEATS}
    # Only this run lasts until the second fault, which takes a shard's majority.
    blocked.published_time = LATE_FAULT_TIME
    history.faults = [build_fault("w0", "w3", "coordinator"), build_fault("w0", "w1", time=LATE_FAULT_TIME)]
    history.accepted_run_ids = {run.submission.name: {run.run_id} for run in runs}
    history.probes = [Probe(topic, "GET /runs", [200], 200, "") for topic in ProbeTopic]
    history.planned_scenarios = {"schedule-1": [SLOW_STEP_SCENARIO]}
    return history


def build_run(directory, variant, outcome, step_count, race_count):
    verdict = {
        "rulesVersion": 6,
        "outcome": outcome,
        "summary": outcome,
        "certifying": False,
        "seed": 1,
        "scheduleDigest": "schedule-1",
        "evidenceDigest": compute_digest(b"index"),
        "requirements": [],
        "counts": {"attempts": 0, "effects": 0},
        "coverage": {
            "provenRacesByWidth": {"2": race_count},
            "explainedRepeatCount": 0,
            "scenarios": [],
            "tasks": {"total": 0, "discarded": 0},
        },
    }
    bundle = Bundle(schedule_digest="schedule-1")
    submission = Submission(variant, Workload(variant, step_count=STEP_COUNT), 1)
    run = Run(outcome, submission, 1, None, 0.0, SEALED_TIME, SEALED_TIME, directory / outcome, verdict, bundle)
    main_task = add_task(run, is_main=True)
    add_task(run)
    add_stored_effect(run, build_closing_call(), time_s=QUIET_WINDOW_S, step=CLOSING_STEP)
    for step in range(race_count):
        body = {"logicalId": f"w/{step}"}
        main_task.calls += [
            GatewayCall(host, 1, "/v1/claim-entries", dict(body), 1.0 + host, 3.0, 204) for host in (0, 1)
        ]
    for step in range(step_count):
        add_stored_effect(run, build_effect_call(step, f"first-{step}"))
    add_scenario_attempt(run, SLOW_STEP_SCENARIO, "staged", list_applied_events(1))
    write_certificate(run, directory / "key.pem")
    return run


def write_certificate(run, key_path):
    directory = run.output_directory
    (directory / "evidence").mkdir(parents=True)
    (directory / "evidence" / "seals.json").write_bytes(b"index")
    (directory / "verdict.json").write_bytes(b"verdict")
    certificate = run.verdict | {"fileDigests": {"verdict.json": compute_digest(b"verdict")}}
    (directory / "certificate.json").write_text(json.dumps(certificate))
    command = ["openssl", "pkeyutl", "-sign", "-rawin", "-in", "certificate.json", "-out", "certificate.sig"]
    subprocess.run([*command, "-inkey", key_path], cwd=directory, check=True)
    with (directory / "certificate.signed").open("w") as signed:
        for label, name in (("CERTIFICATE", "certificate.json"), ("SIGNATURE", "certificate.sig")):
            text = base64.encodebytes((directory / name).read_bytes()).decode()
            signed.write(f"-----BEGIN EFFECTCERT {label}-----\n{text}-----END EFFECTCERT {label}-----\n")
