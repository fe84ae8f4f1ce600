"""Opens the output directories and witness disks of released versions with today's commands and daemons."""

import contextlib
import io
import json
import shutil
import subprocess
import zipfile
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from audit.checker.bundle import compute_digest
from audit.checker.history import ProbeTopic
from audit.checker.stream_reader import Attempt, decode_stream
from audit.client.lab_api import LabApi
from audit.client.lab_client import compute_file_digests
from audit.client.probe_log import ProbeLog
from audit.engine.settings import JsonObject

RELEASED_VERSIONS = ("0.1.0", "0.2.0")
OUTPUT_FIXTURES_DIRECTORY = Path(__file__).parents[2] / "harness/cli/src/test/fixtures"
LAB_FIXTURES_DIRECTORY = Path(__file__).parents[2] / "system-tests/src/test/fixtures"
# Without an agent, the queued runs of a fixture stay queued.
NODE_NAMES = ("witness-0", "witness-1", "witness-2", "coordinator-0")


def probe_released_data(log: ProbeLog, directory: Path) -> None:
    def extract_fixture(fixtures_directory: Path, name: str) -> Path:
        shutil.unpack_archive(fixtures_directory / f"{name}.tar.gz", directory / name)
        return directory / name

    for version in RELEASED_VERSIONS:
        for outcome in ("pass", "fail"):
            _probe_output(log, extract_fixture(OUTPUT_FIXTURES_DIRECTORY, f"{version}-{outcome}"))
        _probe_lab(log, extract_fixture(LAB_FIXTURES_DIRECTORY, f"{version}-lab"))


def _probe_output(log: ProbeLog, directory: Path) -> None:
    def list_files() -> set[object]:
        return {(path, compute_digest(path.read_bytes())) for path in directory.rglob("*") if path.is_file()}

    probe_command = partial(log.probe_command, ProbeTopic.UPGRADE)
    original_files = list_files()
    probe_command(["verify", directory, "--public-key", directory / "public-key.pem"], [0])
    probe_command(["explain", directory, "0"], [0])
    exported = {_summarize_record(json.loads(line)) for line in probe_command(["export", directory], [0]).splitlines()}
    run_id = _read_run_id(directory)
    stored: set[object] = {
        (record.agent, record.sequence, record.time_ns, record.type_name, record.attempt)
        for path in directory.glob("evidence/*.stream")
        for record in decode_stream(path.read_bytes(), run_id, path.stem).records
    }
    _compare_sets(log, f"the records that export prints for {directory.name}", stored, exported)
    _compare_sets(log, f"the files of {directory.name} after they were read", original_files, list_files())


def _summarize_record(record: JsonObject) -> object:
    event = record["event"]
    attempt = Attempt.from_request(**event["sender"], body=event) if record["type"] == "Attempt" else None
    return record["agent"], record["sequence"], record["timeNs"], record["type"], attempt


def _probe_lab(log: ProbeLog, directory: Path) -> None:
    stored = _read_finished_run(directory)
    served: dict[str, str] = {}
    with _start_lab(log, directory) as api:
        for name in ("reports.zip", "evidence.zip"):
            content = api.call_until_success(f"/runs/{_read_run_id(directory)}/{name}").content
            served |= compute_file_digests(zipfile.ZipFile(io.BytesIO(content)))
    _compare_sets(log, f"the files of the finished run of {directory.name}", set(stored.items()), set(served.items()))


def _read_finished_run(directory: Path) -> dict[str, str]:
    """Returns the digests of the run's files, from the streams and archives on the first witness's disk."""
    run_id, verdict_content = _read_run_id(directory), (directory / "verdict.json").read_bytes()
    identifying_digests = {compute_digest(verdict_content), json.loads(verdict_content)["evidenceDigest"]}
    digests = {
        f"evidence/{path.name.partition('.')[2]}": compute_digest(path.read_bytes())
        for path in directory.glob(f"witness-0/evidence/streams/{run_id}.*.stream")
    }
    for path in directory.glob("witness-0/archives/sha256:*"):
        archive_digests = compute_file_digests(zipfile.ZipFile(path))
        if not identifying_digests.isdisjoint(archive_digests.values()):
            digests |= archive_digests
    return digests


@contextlib.contextmanager
def _start_lab(log: ProbeLog, directory: Path) -> Iterator[LabApi]:
    config_option = f"--config={directory}/lab.yaml"
    log.probe_command(ProbeTopic.UPGRADE, ["lab", "credentials", config_option], [0])
    with contextlib.ExitStack() as stack:
        for name in NODE_NAMES:
            output = stack.enter_context((directory / f"{name}.log").open("wb"))
            command = [str(log.launcher), name.partition("-")[0], f"--name={name}", config_option]
            process = stack.enter_context(subprocess.Popen(command, stdout=output, stderr=output))
            stack.callback(process.kill)
        yield LabApi(directory / "credentials/clients/admin.yaml", log)


def _read_run_id(directory: Path) -> str:
    return str(json.loads((directory / "verdict.json").read_bytes())["runId"])


def _compare_sets(log: ProbeLog, description: str, expected: set[object], actual: set[object]) -> None:
    differences = sorted(map(str, expected ^ actual))
    log.record_probe(
        ProbeTopic.UPGRADE, f"the differences in {description}", [0], len(differences), str(differences[:5])
    )
