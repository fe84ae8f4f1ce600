"""Replays the findings of cells on the defective build and on the correct one."""

import json
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit.checker.history import ProbeTopic, find_repeated_steps
from audit.checker.history_loader import load_calls, read_records
from audit.client.probe_log import ProbeLog
from audit.client.recorder import Recorder
from audit.client.submission import Submission, Workload, format_engine_name
from audit.engine.settings import Guarantee, JsonObject, Variant


def replay_findings(log: ProbeLog, records_directory: Path) -> None:
    """Replays one finding of `cell-duplicate` for each guarantee under which a downloaded run has one."""
    findings = {
        verdict["guarantee"]: (path.parent, finding)
        for path in sorted(records_directory.glob("runs/*/verdict.json"))
        if (verdict := json.loads(path.read_bytes()))["engine"]["name"] == format_engine_name(Variant.CELL_DUPLICATE)
        for finding in _list_experiment_violations(verdict)
    }
    with ThreadPoolExecutor() as pool:
        replays = [
            pool.submit(_replay_finding, log, *finding, Workload(variant, Guarantee(guarantee)), records_directory)
            for guarantee, finding in findings.items()
            for variant in (Variant.CELL_DUPLICATE, Variant.CORRECT)
        ]
        for replay in replays:
            replay.result()


def _list_experiment_violations(verdict: JsonObject) -> list[JsonObject]:
    rows = (row for row in verdict.get("requirements", []) if row["status"] == "unmet")
    return [
        finding
        for row in rows
        for finding in row["findings"]
        if finding["reason"] == row["reason"] and "experiment" in finding
    ]


def _replay_finding(
    log: ProbeLog, run_directory: Path, finding: JsonObject, workload: Workload, records_directory: Path
) -> None:
    name = f"{workload.guarantee}-{workload.variant}"
    directory = records_directory / "replays" / name
    is_defective = workload.variant is not Variant.CORRECT
    with (
        tempfile.TemporaryDirectory() as build_directory,
        Recorder(directory / "hosts.jsonl", socket_path := Path(build_directory, "recorder")) as recorder,
    ):
        recorder.start_thread()
        Submission(name, workload, seed=0).write_build(Path(build_directory), socket_path)
        options = [f"--engine={build_directory}", f"--output={directory}/output"]
        log.probe_command(ProbeTopic.REPLAY, ["replay", run_directory, finding["id"], *options], [int(is_defective)])
        recorder.shutdown()

    attempts = [
        call.to_attempt()
        for calls in load_calls(read_records(directory)).values()
        for call in calls
        if call.is_acked_effect
    ]
    has_repeat = bool(find_repeated_steps(attempts)) if attempts else None
    log.record_probe(ProbeTopic.REPLAY, f"whether the hosts of replay {name} repeat a step", [is_defective], has_repeat)

    verdict_path = directory / "output" / "verdict.json"
    verdict = json.loads(verdict_path.read_bytes()) if verdict_path.exists() else {}
    expected = [finding["reason"]] if is_defective else []
    actual = sorted({other["reason"] for other in _list_experiment_violations(verdict)})
    log.record_probe(ProbeTopic.REPLAY, f"the violations of replay {name}", [expected], actual)
    log.record_probe(ProbeTopic.REPLAY, f"certifying of replay {name}", [False], verdict.get("certifying"))
