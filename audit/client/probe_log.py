"""Records the expected and the actual result of a request or command."""

import subprocess
from collections.abc import Sequence
from dataclasses import asdict
from pathlib import Path

from audit.checker.history import Probe, ProbeTopic
from audit.client.record_log import RecordLog

MAX_OUTPUT_LENGTH = 4000


class ProbeLog(RecordLog):
    def __init__(self, launcher: Path, records_directory: Path) -> None:
        super().__init__(records_directory / "probes.jsonl")
        self.launcher = launcher

    def record_probe(
        self, topic: ProbeTopic, request: str, expected: Sequence[object], actual: object, output: str = ""
    ) -> None:
        self.append_record("probe", probe=asdict(Probe(topic, request, expected, actual, output)))

    def probe_command(self, topic: ProbeTopic, arguments: Sequence[str | Path], exit_codes: list[int]) -> str:
        """Runs `effectcert` with `arguments`, and returns its standard output."""
        result = subprocess.run([self.launcher, *arguments], capture_output=True, text=True, check=False)
        output = (result.stdout + result.stderr)[:MAX_OUTPUT_LENGTH]
        self.record_probe(topic, " ".join(map(str, arguments)), exit_codes, result.returncode, output)
        return result.stdout
