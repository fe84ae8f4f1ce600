"""Rounds with one kind of request or fault each, in an otherwise healthy lab, so that no other fault masks it."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple

from audit.client.lab_client import LabClient
from audit.client.prober import Prober
from audit.client.record_log import RecordLog
from audit.client.run_observer import STAGES
from audit.client.submission import LONG_STEP_COUNT, Submission, Workload
from audit.engine.settings import Variant
from audit.lab.fault_injector import RECOVERY_TIMEOUT_S, FaultInjector, FaultKind
from audit.lab.local_lab import LEASE_TIMEOUT_S, OUTAGE_TIMEOUT_S, LocalLab
from audit.lab.node import Node
from audit.lab.schedule import LONG_OUTAGE_S, cycle_fault_kinds, run_concurrently

# A request can miss the short stage `judging`, so two runs aim at it.
CANCEL_STAGES = [*STAGES[1:], "judging"]
CANCELLATION_BATCH_COUNT = 3
# An agent that holds only cells joins only runs with enumerated experiments.
CELL_AGENT_WORKLOAD = Workload(Variant.CORRECT, experiment_percent=1)
CELL_AGENT_FAULT_KINDS = [FaultKind.KILL, FaultKind.PAUSE, FaultKind.PARTITION, FaultKind.WITNESS_PARTITION]
# `healing` is too short to aim at, and no agent is needed after `judging`.
CELL_AGENT_FAULT_STAGES = [stage for stage in STAGES if stage not in ("healing", "publishing", "reporting")]
# The registry replaces its leader, which can cost the coordinator its lease.
FAILOVER_TIMEOUT_S = 3 * LEASE_TIMEOUT_S
AVAILABILITY_PROBE_DURATION_S = 8.0
AVAILABILITY_PROBE_INTERVAL_S = 0.5


class StageFault(NamedTuple):
    stage: str
    kind: FaultKind
    duration_s: float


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

    def run_cell_agents_round(self) -> None:
        """A run drops an agent for good, so each run has one fault for each agent that holds only cells."""
        kinds = cycle_fault_kinds(random.Random(f"{self._seed}/cell-agents"), CELL_AGENT_FAULT_KINDS)
        agents = self._lab.cell_agents
        faults = [StageFault(stage, next(kinds), LONG_OUTAGE_S) for stage in CELL_AGENT_FAULT_STAGES]
        # This agent is not dropped for its silence, but restarts its quiet window late.
        faults.insert(-1, StageFault("quiet", FaultKind.PAUSE, OUTAGE_TIMEOUT_S - 2))
        run_count = len(faults) // len(agents)
        for index in range(run_count):
            submission = Submission(f"cell-agents-{index}", CELL_AGENT_WORKLOAD, self._seed)
            self._run_with_faults(submission, dict(zip(agents, faults[index::run_count], strict=True)))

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

    def _run_with_faults(self, submission: Submission, faults_by_agent: dict[Node, StageFault]) -> None:
        def inject_fault(agent: Node, fault: StageFault) -> None:
            # A fault in `queued` just precedes the submission, so the coordinator still takes the agent for healthy.
            if fault.stage != "queued":
                self._client.wait_for_stage(run_id.result(), fault.stage)
            self._injector.inject_fault(fault.kind, [agent], fault.duration_s)

        self._prober.record_plans([submission])
        self._log.wait_until(
            "the lab lists every node as healthy", self._prober.are_all_nodes_healthy, RECOVERY_TIMEOUT_S
        )
        with ThreadPoolExecutor(1) as pool:
            run_id = pool.submit(self._client.submit_run, submission)
            run_concurrently(*(partial(inject_fault, *entry) for entry in faults_by_agent.items()))
        self._client.download_runs()
