"""Builds a History from a records directory, whose layout audit/README.md gives."""

import json
import multiprocessing
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime
from pathlib import Path

from audit.checker.bundle import read_bundle
from audit.checker.history import Fault, History, Probe, ResourceRead, Round, Run
from audit.checker.task import GatewayCall
from audit.client.run_observer import get_stage
from audit.client.submission import Submission, Workload
from audit.engine.settings import Guarantee, JsonObject, Variant

RecordsByType = dict[str, list[JsonObject]]


def read_records(records_directory: Path, is_partial: bool = False) -> RecordsByType:
    records: RecordsByType = defaultdict(list)
    for path in sorted(records_directory.glob("*.jsonl")):
        lines = path.read_bytes().splitlines(keepends=True)
        # An audit that is still running can be in the middle of a line.
        for record in (json.loads(line) for line in lines if line.endswith(b"\n") or not is_partial):
            records[record["type"]].append(record)
    return _select_until_checkpoint(records) if is_partial else records


def _select_until_checkpoint(records: RecordsByType) -> RecordsByType:
    """At a checkpoint every run has been downloaded, and every fault has ended. A later timeout still counts."""
    end_time = max((record["time"] for record in records["checkpoint"]), default=0)
    for record_type in records.keys() - {"topology", "timeout"}:
        records[record_type] = [record for record in records[record_type] if record["time"] <= end_time]
    records["rounds"] = [{"names": record["completed_rounds"]} for record in records["checkpoint"]] or [{"names": []}]
    return records


def load_history(records_directory: Path, is_partial: bool = False) -> History:
    """With `is_partial`, the history ends at the last checkpoint, and has only the rounds that were complete then."""
    public_key_path = (records_directory / "public-key.pem").resolve(strict=True)
    records = read_records(records_directory, is_partial)
    if len(records["topology"]) != 1:
        raise ValueError(f"{records_directory}: expected one topology record, but found {len(records['topology'])}")
    topology = records["topology"][0]
    history = History(topology["shards"], topology["agents"], public_key_path)
    if records["rounds"]:
        history.rounds = {Round(name) for record in records["rounds"] for name in record["names"]}
    history.faults = [Fault(**record["fault"]) for record in records["fault"]]
    history.timeouts = [record["condition"] for record in records["timeout"]]
    history.api_errors = {f"{record['path']}: {record['status']} {record['body']}" for record in records["api-error"]}
    history.probes = [Probe(**record["probe"]) for record in records["probe"]]
    history.planned_scenarios = {record["schedule_digest"]: record["scenarios"] for record in records["plan"]}
    history.dequeued_run_ids = {
        record["run_id"] for record in records["status"] if record["body"].get("state") == "cancelled"
    }
    for record in records["status"]:
        if record["body"].get("cancelRequested") or record["body"].get("cancelledBy"):
            history.cancellers_by_run.setdefault(record["run_id"], set()).add(record["body"].get("cancelledBy"))
    history.started_submissions = {record["submission"] for record in records["host-start"]}
    history.late_agents = {record["agent"] for record in records["join"]}
    history.sandbox_defects = {defect for record in records["host-start"] for defect in record["defects"]}
    history.reads = list(_load_reads(records))
    history.runs = list(_load_runs(records, records_directory / "runs"))
    for record in records["submission"]:
        history.accepted_run_ids.setdefault(record["name"], set()).add(record["run_id"])
    _attribute_hosts(history, records)
    return history


def _load_reads(records: RecordsByType) -> Iterator[ResourceRead]:
    for record in records["file"]:
        yield ResourceRead(
            f"{record['run_id']}/{record['path']}", record["digest"], record["sent_time"], record["time"]
        )
    for record in records["status"]:
        status = record["body"] | {"cancelled": record["body"].get("state") == "cancelled"}
        status["outcome"] = (status.get("completion") or status.get("progress", {})).get("outcome")
        status["ended"] = status.get("state") in ("published", "finished", "cancelled")
        keys = ["submission", "completion", "cancelled", "cancelRequested", "evidencePurged", "outcome", "ended"]
        for key in keys:
            text = json.dumps(status[key], sort_keys=True) if status.get(key) else None
            yield ResourceRead(f"{key} of {record['run_id']}", text, record["sent_time"], record["time"])


def _load_submission(record: JsonObject) -> Submission:
    fields = record["workload"]
    workload = Workload(**fields | {"variant": Variant(fields["variant"]), "guarantee": Guarantee(fields["guarantee"])})
    return Submission(record["name"], workload, record["seed"])


def _load_runs(records: RecordsByType, runs_directory: Path) -> Iterator[Run]:
    submissions = {record["run_id"]: _load_submission(record) for record in records["submission"]}
    cancel_times = {record["run_id"]: record["time"] for record in records["cancellation"]}
    limit_times = {record["run_id"]: record["time"] for record in records["limit-command"]}
    provisional_violations = {
        record["run_id"]: violation
        for record in records["status"]
        if (violation := record["body"].get("progress", {}).get("provisionalViolation"))
    }
    first_finished: dict[str, JsonObject] = {}
    sealed_times: dict[str, float] = {}
    for record in records["status"]:
        stage = get_stage(record["body"])
        if stage in ("judging", "publishing", "reporting"):
            sealed_times.setdefault(record["run_id"], record["time"])
        elif stage not in ("queued", "starting"):
            # The judge has asked for another task.
            sealed_times.pop(record["run_id"], None)
        if "completion" in record["body"]:
            first_finished.setdefault(record["run_id"], record)
    evidence_directories = list(runs_directory.glob("*/evidence"))
    with ProcessPoolExecutor(mp_context=multiprocessing.get_context("spawn")) as pool:
        bundles = dict(zip(evidence_directories, pool.map(read_bundle, evidence_directories), strict=True))
    for run_id, record in first_finished.items():
        status, output_directory = record["body"], runs_directory / run_id
        if rerun_id := status["completion"].get("rerunId"):
            submissions[rerun_id] = submissions[run_id]
        if bundle := bundles.get(output_directory / "evidence"):
            yield Run(
                run_id=run_id,
                submission=submissions[run_id],
                attempt_number=status["attempt"],
                rerun_id=rerun_id,
                start_time=datetime.fromisoformat(status["startedAt"]).timestamp(),
                sealed_time=min(record["time"], sealed_times.get(run_id, record["time"])),
                published_time=record["time"],
                output_directory=output_directory,
                verdict=json.loads((output_directory / "verdict.json").read_bytes()),
                bundle=bundle,
                cancel_time=cancel_times.get(run_id),
                limit_time=limit_times.get(run_id),
                provisional_violation=provisional_violations.get(run_id),
            )


def load_calls(records: RecordsByType) -> dict[str, list[GatewayCall]]:
    """Returns the calls grouped by store id, of which each deployment has one."""
    responses = {record["id"]: record for record in records["gateway-response"]}
    calls_by_store = defaultdict(list)
    for record in records["gateway-request"]:
        call = GatewayCall(record["host"], record["incarnation"], record["path"], record["body"], record["time"])
        if response := responses.get(record["id"]):
            call.response_time, call.status = response["time"], response["status"]
        calls_by_store[record["store_id"]].append(call)
    return calls_by_store


def load_exit_times(records: RecordsByType) -> dict[str, dict[int, float]]:
    """Returns, by store id and host, the last exit of each host whose processes have all exited."""
    process_counts = Counter((record["store_id"], record["host"]) for record in records["host-start"])
    process_counts.subtract((record["store_id"], record["host"]) for record in records["host-exit"])
    exit_times: dict[str, dict[int, float]] = defaultdict(dict)
    for record in sorted(records["host-exit"], key=lambda record: record["time"]):
        if not process_counts[record["store_id"], record["host"]]:
            exit_times[record["store_id"]][record["host"]] = record["time"]
    return exit_times


def _attribute_hosts(history: History, records: RecordsByType) -> None:
    """Hosts are not told their run's id, so a store id belongs to the task that has any of its execution ids."""
    owners = {
        record.attempt.execution_id if record.attempt else record.event["executionId"]: task
        for run in history.runs
        for task in run.tasks
        for record in task.find_records("Attempt", "AttemptRefused", "GateEntered")
    }
    exit_times = load_exit_times(records)
    agents_by_store = defaultdict(set)
    for record in records["host-agent"]:
        agents_by_store[record["store_id"]].add(record["agent"])
    for store_id, calls in load_calls(records).items():
        task = next(
            (owners[call.body["executionId"]] for call in calls if call.body.get("executionId") in owners), None
        )
        if task is None:
            history.unattributed_calls += calls
        else:
            task.calls += calls
            task.exit_times |= exit_times[store_id]
            task.agents |= agents_by_store[store_id]
