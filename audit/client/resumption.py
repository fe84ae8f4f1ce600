"""Interrupts a local `effectcert run` in each stage, and repeats the command until it ends."""

import itertools
import json
import os
import random
import re
import signal
import subprocess
import tempfile
from collections import Counter
from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path

from audit.checker.bundle import Bundle, read_bundle
from audit.checker.history import ProbeTopic
from audit.checker.history_loader import load_calls, read_records
from audit.client.probe_log import ProbeLog
from audit.client.recorder import Recorder
from audit.client.run_observer import STAGES
from audit.client.submission import Submission, Workload
from audit.engine.settings import Variant

# Each list costs the main task three of its six attempts.
STAGE_LISTS = (["starting", "races", "quiet", "publishing"], ["hosts", "scenarios", "load", "judging", "reporting"])
FINAL_STAGES = STAGES[STAGES.index("judging") :]
EXIT_CODES = {Variant.CORRECT: 0, Variant.DUPLICATE: 1}
USAGE_EXIT_CODE = 64
SIGNALS = (signal.SIGKILL, signal.SIGINT, signal.SIGTERM)
STAGE_PATTERN = re.compile(r"\s*[\d.]+s (\S+)")


def probe_resumption(log: ProbeLog, directory: Path, seed: int) -> None:
    """The next seed swaps the stages of the correct and the broken engine."""
    for variant, stages in zip(EXIT_CODES, STAGE_LISTS[::-1] if seed % 2 else STAGE_LISTS, strict=True):
        run_directory = directory / variant
        with (
            tempfile.TemporaryDirectory() as build_directory,
            # A host sees few directories besides its build.
            Recorder(run_directory / "hosts.jsonl", socket_path := Path(build_directory, "recorder")) as recorder,
        ):
            recorder.start_thread()
            submission = Submission(variant, Workload(variant), seed)
            submission.write_build(Path(build_directory), socket_path)
            InterruptedRun(log, run_directory, submission, Path(build_directory)).probe_stages(stages)
            recorder.shutdown()


class InterruptedRun:
    def __init__(self, log: ProbeLog, directory: Path, submission: Submission, build_directory: Path) -> None:
        self._log = log
        self._directory = directory
        self._output_directory = directory / "output"
        self._submission = submission
        self._build_directory = build_directory
        self._arguments = self._build_arguments(submission)
        self._record_probe = partial(log.record_probe, ProbeTopic.RESUMPTION)

    def probe_stages(self, stages: Sequence[str]) -> None:
        signals = itertools.cycle(random.Random(self._submission.seed).sample(SIGNALS, len(SIGNALS)))
        expected_code = EXIT_CODES[self._submission.workload.variant]
        for stage in stages:
            self._interrupt_command(stage, next(signals), has_rival=stage == stages[1])
            if stage == stages[1]:
                self._probe_changed_inputs()
        # The last signal can come after the command has finished the run.
        if (self._output_directory / "lab").exists():
            self._log.probe_command(ProbeTopic.RESUMPTION, self._arguments, [expected_code])
        verdict = json.loads((self._output_directory / "verdict.json").read_bytes())
        self._record_probe("the outcome of a resumed run", [("pass", "fail")[expected_code]], verdict["outcome"])
        self._log.probe_command(
            ProbeTopic.RESUMPTION, ["verify", self._output_directory, "--allow-unauthenticated"], [0]
        )
        self._probe_evidence(read_bundle(self._output_directory / "evidence"))

    def _build_arguments(self, submission: Submission) -> list[str]:
        profile_path = self._directory / f"profile-{submission.workload.experiment_percent}.yaml"
        profile_path.write_text(json.dumps(submission.workload.build_profile()))
        inputs = [f"--engine={self._build_directory}", f"--profile={profile_path}", f"--seed={submission.seed}"]
        return ["run", *inputs, f"--output={self._output_directory}"]

    def _interrupt_command(self, stage: str, signal_number: signal.Signals, has_rival: bool) -> None:
        """With `has_rival`, a second command with the same `--output` must be refused first."""
        # A command shows a later stage until it has found its lost tasks, but skips the last stages that are complete.
        stages = STAGES[STAGES.index(stage) :] if stage in FINAL_STAGES else [stage]
        # A shell's background job inherits an ignored SIGINT.
        command = ["env", "--default-signal", str(self._log.launcher), *self._arguments]
        with (
            subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, start_new_session=True
            ) as process,
            (self._directory / "commands.log").open("ab", buffering=0) as command_log,
        ):
            for line in process.stdout or []:
                command_log.write(line)
                if (match := STAGE_PATTERN.match(line.decode())) and match[1] in stages:
                    if has_rival:
                        self._log.probe_command(ProbeTopic.RESUMPTION, self._arguments, [USAGE_EXIT_CODE])
                    command_log.write(f"{signal_number.name}\n".encode())
                    # A terminal sends SIGINT to the whole process group.
                    (os.killpg if signal_number is signal.SIGINT else os.kill)(process.pid, signal_number)
                    break
            command_log.write(process.communicate()[0])

    def _probe_changed_inputs(self) -> None:
        original = self._submission
        probe_refusal = partial(self._log.probe_command, ProbeTopic.RESUMPTION, exit_codes=[USAGE_EXIT_CODE])
        probe_refusal(self._build_arguments(replace(original, seed=original.seed + 1)))
        probe_refusal(
            self._build_arguments(replace(original, workload=replace(original.workload, experiment_percent=1)))
        )
        added_path = self._build_directory / "engine" / "added.py"
        added_path.touch()
        probe_refusal(self._arguments)
        added_path.unlink()

    def _probe_evidence(self, bundle: Bundle) -> None:
        calls = itertools.chain(*load_calls(read_records(self._directory)).values())
        acked = Counter(call.to_attempt() for call in calls if call.is_acked_effect)
        stored = Counter(attempt for task in bundle.tasks for attempt in task.find_engine_attempts())
        self._record_probe("the acknowledged attempts that a resumed run lacks", [0], (acked - stored).total())
        self._record_probe("the problems of a resumed run's bundle", [[]], bundle.alterations + bundle.defects)
        self._record_probe("whether a resumed run lost a task", [True], any(task.is_lost for task in bundle.tasks))
        sealed_count = sum(task.is_main and not task.is_lost for task in bundle.tasks)
        self._record_probe("the sealed main tasks of a resumed run", [1], sealed_count)
