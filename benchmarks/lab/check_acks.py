#!/usr/bin/env python3
"""Compares a variant's ground-truth logs with the evidence of its run, without the judge.

Usage: check_acks.py EFFECTCERT OUTPUT_DIRECTORY. Exits 0 if each effect is in the evidence at least as often as it was
acked and at most as often as it was sent, and the verdict counts each delivery id once.
"""

import json
import subprocess
import sys
from collections import Counter, defaultdict
from pathlib import Path

LAUNCHER, OUTPUT_DIRECTORY = sys.argv[1], Path(sys.argv[2])
EffectCounts = Counter[tuple[str, str]]


def count_logged_events() -> dict[str, EffectCounts]:
    counts: dict[str, EffectCounts] = {"send": Counter(), "ack": Counter()}
    for path in OUTPUT_DIRECTORY.glob("logs/task-*/*/ground-truth-*.jsonl"):
        with path.open() as lines:
            # SIGKILL can truncate a host's last line.
            for entry in (json.loads(line) for line in lines if line.endswith("\n")):
                if entry["event"] in counts:
                    counts[entry["event"]][entry["deliveryId"], entry["executionId"]] += 1
    return counts


def count_recorded_attempts() -> tuple[EffectCounts, int]:
    """Also counts the delivery ids of the last main task. The harness's canaries and control racers have no host."""
    counts: EffectCounts = Counter()
    delivery_ids_by_task: dict[int, set[str]] = defaultdict(set)
    with subprocess.Popen([LAUNCHER, "export", OUTPUT_DIRECTORY], stdout=subprocess.PIPE, text=True) as export:
        for record in (json.loads(line) for line in export.stdout or [] if '"type":"Attempt"' in line):
            if (event := record["event"])["sender"]["host"] >= 0:
                counts[event["deliveryId"], event["executionId"]] += 1
                if record.get("cell") is None:
                    delivery_ids_by_task[record["task"]].add(event["deliveryId"])
    return counts, len(delivery_ids_by_task[max(delivery_ids_by_task, default=0)])


verdict = json.loads((OUTPUT_DIRECTORY / "verdict.json").read_text())
logged = count_logged_events()
recorded, delivery_id_count = count_recorded_attempts()
result = {
    "engine": verdict["engine"]["name"],
    "outcome": verdict["outcome"],
    "sends": logged["send"].total(),
    "acks": logged["ack"].total(),
    "attempts": recorded.total(),
    "lostAcks": (logged["ack"] - recorded).total(),
    "inventedAttempts": (recorded - logged["send"]).total(),
    "deliveryIds": delivery_id_count,
    "verdictEffects": verdict["counts"]["effects"],
}
print(json.dumps(result))
has_mismatch = result["lostAcks"] or result["inventedAttempts"] or result["deliveryIds"] != result["verdictEffects"]
sys.exit(1 if has_mismatch or not result["acks"] else 0)
