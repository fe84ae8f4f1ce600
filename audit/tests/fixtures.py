"""Builds evidence, certificates and histories that satisfy every check."""

import hashlib
import itertools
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
from audit.checker.history import Fault, GatewayCall, History, Probe, ProbeTopic, Round, Run
from audit.checker.stream_reader import EvidenceRecord
from audit.client.submission import MINIMUM_PROVEN_RACES, Submission, Workload
from audit.engine.settings import Variant

STEP_COUNT = 20
QUIET_WINDOW_S = Workload(Variant.CORRECT).quiet_window_s
EFFECT_TIME = 100.0
SEALED_TIME = EFFECT_TIME + QUIET_WINDOW_S + 1
SEAL_ID = (0, 1_000_000)
SLOW_STEP_SCENARIO = {"name": "slow-step", "experiment": {"injections": [{"action": "hold-step"}]}, "required": True}


class HistoryTestCase(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.history = build_history(self.directory)
        self.passed, self.failed, self.blocked = self.history.runs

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


def write_bundle(directory, batches_by_shard, is_closed=True, agent_count=1, cell_agent_count=0):
    """Only agent 0's streams have batches."""
    ends = []
    for agent, (shard, bodies) in itertools.product(range(agent_count), enumerate(batches_by_shard)):
        name = f"agent{agent}-lane0-shard{shard}"
        content, previous = b"", f"run/{name}".encode()
        batches = [] if agent else [(body, False) for body in bodies] + [(b"", True)] * is_closed
        for number, (body, is_close) in enumerate(batches):
            batch = struct.pack(">QIQQ?", len(content), 65 + len(body), 7, number, is_close)
            batch += hashlib.sha256(previous).digest() + body
            previous = batch + struct.pack(">I", compute_crc32c(batch))
            content += previous
        (directory / f"{name}.stream").write_bytes(content)
        stream = {"agent": agent, "lane": 0, "shard": shard}
        ends.append({"stream": stream, "batchCount": len(batches), "chainHash": compute_digest(previous)})
    counts = {"agentCount": agent_count, "cellAgentCount": cell_agent_count, "shardCount": len(batches_by_shard)}
    run = json.dumps({"runId": "run", "laneCount": 1} | counts).encode()
    (directory / "run.json").write_bytes(run)
    schedule = b'{"workflows": {"purposes": [], "stepCounts": []}}'
    (directory / "schedule.json").write_bytes(schedule)
    digests = {"runDigest": compute_digest(run), "scheduleDigest": compute_digest(schedule)}
    index = {"formatVersion": 5, "recordVersion": 2, **digests, "seals": ends, "exported": ends}
    (directory / "seals.json").write_text(json.dumps(index))


def build_effect_call(step, execution_id, sent_time=EFFECT_TIME, status=204):
    body = {"logicalId": f"w/{step}", "deliveryId": f"d-{execution_id}", "executionId": execution_id, "payload": "p"}
    return GatewayCall(0, 1, "/v1/effects", body, sent_time, sent_time + 0.01, status)


def add_stored_effect(run, call, agent=0, time_s=0):
    run.calls.append(call)
    sequence, attempt = len(run.bundle.records), call.to_attempt()
    run.bundle.records[agent, sequence] = EvidenceRecord(agent, sequence, time_s * 10**9, "Attempt", {}, attempt)
    run.verdict["counts"]["attempts"] += 1
    run.verdict["counts"]["effects"] += 1


def add_event(run, type_name, event, agent=0, time_s=0, cell=None):
    sequence = len(run.bundle.records)
    run.bundle.records[agent, sequence] = EvidenceRecord(agent, sequence, time_s * 10**9, type_name, event, cell=cell)


def add_cell_call(run, call, refusal=None, is_stored=True, time_s=0):
    run.cell_calls.setdefault(0, []).append(call)
    header = 0, len(run.bundle.records), time_s * 10**9
    if refusal:
        record = EvidenceRecord(*header, "AttemptRefused", call.body | {"refusal": refusal}, cell=0)
    elif is_stored:
        record = EvidenceRecord(*header, "Attempt", {}, call.to_attempt(), cell=0)
    else:
        record = EvidenceRecord(*header, "CellStarted", {}, cell=0)
    run.bundle.records[header[:2]] = record


def list_applied_events(injection_count):
    return [
        (name, {"injection": index}) for index in range(injection_count) for name in ("PointReached", "ActionApplied")
    ]


def add_experiment_attempt(run, experiment, events, agent=0, cell=1):
    for type_name, event in [("ExperimentStarted", {"experiment": experiment}), *events, ("ExperimentEnded", {})]:
        add_event(run, type_name, event, agent, cell=cell)


def add_scenario_attempt(run, scenario, result, events):
    """Adds an attempt that has `events`, and counts it in the verdict as `result`."""
    add_experiment_attempt(run, scenario["experiment"], events)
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


def build_fault(*nodes):
    return Fault("pause", list(nodes), EFFECT_TIME - 2, EFFECT_TIME - 1, EFFECT_TIME + 1, EFFECT_TIME + 2)


def build_history(directory):
    subprocess.run(["openssl", "genpkey", "-algorithm", "ed25519", "-out", "key.pem"], cwd=directory, check=True)
    subprocess.run(["openssl", "pkey", "-in", "key.pem", "-pubout", "-out", "public.pem"], cwd=directory, check=True)
    passed = build_run(directory, Variant.CORRECT, "pass", STEP_COUNT, MINIMUM_PROVEN_RACES)
    failed = build_run(directory, Variant.DUPLICATE, "fail", 1, 0)
    add_stored_effect(failed, build_effect_call(0, "second"))
    failed.verdict["requirements"] = [build_requirement("single-effect", "unmet", "repeated-effect")]
    blocked = build_run(directory, Variant.SERIALIZED, "blocked", 1, 0)
    blocked.agents = ["a2"]
    runs = [passed, failed, blocked]
    history = History([["w0", "w1", "w2"], ["w3", "w4", "w5"]], ["a0", "a1", "a2"], directory / "public.pem", runs)
    history.rounds -= {Round.CELLS, Round.CELL_AGENTS, Round.CANCELLATIONS}
    history.faults = [build_fault("w0", "w3", "coordinator"), build_fault("a2")]
    history.accepted_run_ids = {run.submission.name: {run.run_id} for run in runs}
    history.probes = [Probe(topic, "GET /runs", [200], 200, "") for topic in ProbeTopic]
    history.planned_scenarios = {"schedule-1": [SLOW_STEP_SCENARIO]}
    return history


def build_run(directory, variant, outcome, step_count, race_count):
    verdict = {
        "rulesVersion": 5,
        "outcome": outcome,
        "summary": outcome,
        "certifying": False,
        "seed": 1,
        "scheduleDigest": "schedule-1",
        "evidenceDigest": compute_digest(b"index"),
        "requirements": [],
        "counts": {"attempts": 0, "effects": 0},
        "coverage": {"provenRacesByWidth": {"2": race_count}, "explainedRepeatCount": 0, "scenarios": []},
    }
    bundle = Bundle(
        {SEAL_ID: EvidenceRecord(*SEAL_ID, QUIET_WINDOW_S * 10**9, "Sealed", {})}, schedule_digest="schedule-1"
    )
    submission = Submission(variant, Workload(variant, step_count=STEP_COUNT), 1)
    run = Run(outcome, submission, ["a0"], 1, None, 0.0, SEALED_TIME, SEALED_TIME, directory / outcome, verdict, bundle)
    for step in range(race_count):
        body = {"logicalId": f"w/{step}"}
        run.calls += [GatewayCall(host, 1, "/v1/claim-entries", dict(body), 1.0 + host, 3.0, 204) for host in (0, 1)]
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
