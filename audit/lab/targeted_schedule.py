"""Rounds with one kind of request or fault each, in an otherwise healthy lab, so that no other fault masks it."""

import time
from functools import partial

from audit.client.lab_client import LabClient
from audit.client.prober import Prober
from audit.client.record_log import RecordLog
from audit.client.run_observer import STAGES
from audit.client.submission import LONG_STEP_COUNT, Submission, Workload
from audit.engine.settings import Variant
from audit.lab.fault_injector import FaultInjector, FaultKind
from audit.lab.local_lab import LEASE_TIMEOUT_S, LocalLab
from audit.lab.schedule import run_concurrently

# A request can miss the short stage `judging`, so two runs aim at it.
CANCEL_STAGES = [*STAGES[1:], "judging"]
CANCELLATION_BATCH_COUNT = 3
# The registry replaces its leader, which can cost the coordinator its lease.
FAILOVER_TIMEOUT_S = 3 * LEASE_TIMEOUT_S
AVAILABILITY_PROBE_DURATION_S = 8.0
AVAILABILITY_PROBE_INTERVAL_S = 0.5


class TargetedSchedule:
    def __init__(self, seed: int, lab: LocalLab, client: LabClient, prober: Prober, log: RecordLog) -> None:
        self._seed = seed
        self._lab = lab
        self._client = client
        self._prober = prober
        self._log = log
        self._injector = FaultInjector(lab, log, seed)

    def run_cancellations_round(self) -> None:
        submissions = [
            Submission(f"cancelled-{stage}-{index}", Workload(Variant.CORRECT, cancel_stage=stage), self._seed)
            for index, stage in enumerate(CANCEL_STAGES)
        ]
        self._prober.record_plans(submissions)
        for index in range(CANCELLATION_BATCH_COUNT):
            self._client.run_submissions(submissions[index::CANCELLATION_BATCH_COUNT])

    def run_slow_disk_round(self) -> None:
        """No interface names the registry's leader, but it leads until its own disk is slow, so each has a turn."""
        submission = Submission("slow-disk", Workload(Variant.CORRECT, step_count=LONG_STEP_COUNT), self._seed)
        self._prober.record_plans([submission])
        run_id = self._client.submit_run(submission)
        for node in self._lab.shards[0]:
            duration_s = FAILOVER_TIMEOUT_S + AVAILABILITY_PROBE_DURATION_S
            run_concurrently(
                partial(self._injector.inject_fault, FaultKind.SLOW_DISK, [node], duration_s),
                partial(self._probe_after_failover, submission, run_id),
            )
        self._client.download_runs()

    def _probe_after_failover(self, submission: Submission, run_id: str) -> None:
        time.sleep(FAILOVER_TIMEOUT_S)
        deadline = time.monotonic() + AVAILABILITY_PROBE_DURATION_S
        while time.monotonic() < deadline:
            self._prober.probe_availability(submission, run_id)
            time.sleep(AVAILABILITY_PROBE_INTERVAL_S)
