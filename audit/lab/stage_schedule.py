"""Rounds that kill, pause or partition an agent or the coordinator in each stage of a correct and a broken run."""

import itertools
import random
import threading
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import NamedTuple

from audit.client.lab_client import LabClient
from audit.client.prober import Prober
from audit.client.record_log import RecordLog
from audit.client.run_observer import STAGES, get_stage
from audit.client.submission import Submission, Workload
from audit.engine.settings import Guarantee, JsonObject, Variant
from audit.lab.fault_injector import RECOVERY_TIMEOUT_S, FaultInjector, FaultKind
from audit.lab.local_lab import LEASE_TIMEOUT_S, OUTAGE_TIMEOUT_S, LocalLab
from audit.lab.node import Node
from audit.lab.schedule import LONG_OUTAGE_S, cycle_fault_kinds, run_concurrently

CORRECT_WORKLOADS = [
    Workload(Variant.CORRECT, guarantee, experiment_percent=1)
    for guarantee in (Guarantee.EXACTLY_ONCE, Guarantee.EFFECTIVELY_ONCE)
]
BROKEN_WORKLOADS = [
    Workload(Variant.DUPLICATE),
    Workload(Variant.LATE_DUPLICATE),
    Workload(Variant.CELL_DUPLICATE, Guarantee.EFFECTIVELY_ONCE),
    Workload(Variant.LATE_CELL_DUPLICATE),
    Workload(Variant.IMMEDIATE_DUPLICATE, Guarantee.EFFECTIVELY_ONCE),
]
FAULT_KINDS = [FaultKind.KILL, FaultKind.PAUSE, FaultKind.PARTITION, FaultKind.WITNESS_PARTITION]
# `healing` is too short to aim at.
FAULT_STAGES = [stage for stage in STAGES if stage != "healing"]
AGENT_PAIR_COUNT = 7
COORDINATOR_PAIR_COUNT = 4


class StageFault(NamedTuple):
    stage: str
    kind: FaultKind
    duration_s: float


class StageSchedule:
    """It submits pairs of a correct and a broken run, one pair at a time, to an otherwise healthy lab."""

    def __init__(self, seed: int, lab: LocalLab, client: LabClient, prober: Prober, log: RecordLog) -> None:
        self._seed = seed
        self._lab = lab
        self._client = client
        self._prober = prober
        self._log = log
        self._injector = FaultInjector(lab, log, seed)
        self._selection_lock = threading.Lock()
        self._selected_agents: list[Node] = []

    def run_agents_round(self) -> None:
        """Each stage has a fault of an agent that holds only cells, and one of an agent of a main task.

        The latter hits the correct and the broken run in alternate stages. The next seed swaps them.
        """
        generator = random.Random(f"{self._seed}/agents")
        kinds = cycle_fault_kinds(generator, FAULT_KINDS)
        main_faults, cell_faults = (
            # The last fault revokes no task, but restarts the quiet windows late.
            [StageFault(stage, next(kinds), LONG_OUTAGE_S) for stage in FAULT_STAGES]
            + [StageFault("quiet", FaultKind.PAUSE, OUTAGE_TIMEOUT_S - 2)]
            for _ in range(2)
        )
        generator.shuffle(cell_faults)
        for index, run_ids in enumerate(self._submit_pairs("agents", AGENT_PAIR_COUNT, generator)):
            self._selected_agents.clear()
            pair = slice(2 * index, 2 * index + 2)
            targets = zip(run_ids[::-1] if self._seed % 2 else run_ids, main_faults[pair], strict=True)
            run_concurrently(
                *(partial(self._inject_fault, run_id, fault, self._select_main_agent) for run_id, fault in targets),
                *(
                    partial(self._inject_fault, run_ids[0], fault, self._select_cell_agent)
                    for fault in cell_faults[pair]
                ),
                *([partial(self._add_late_agent, run_ids[0])] if index == 0 else []),
            )

    def run_coordinators_round(self) -> None:
        generator = random.Random(f"{self._seed}/coordinators")
        kinds = cycle_fault_kinds(generator, FAULT_KINDS)
        for index, run_ids in enumerate(self._submit_pairs("coordinators", COORDINATOR_PAIR_COUNT, generator)):
            for stage in FAULT_STAGES[index::COORDINATOR_PAIR_COUNT]:
                fault = StageFault(stage, next(kinds), 2 * LEASE_TIMEOUT_S)
                run_id = run_ids[(self._seed + index) % 2]
                self._inject_fault(run_id, fault, lambda _: self._lab.find_active_coordinator())

    def _submit_pairs(self, name: str, count: int, generator: random.Random) -> Iterator[list[str]]:
        """Yields the ids of a correct and a broken run, and downloads them before it submits the next pair."""
        workload_cycles = (
            itertools.cycle(generator.sample(workloads, len(workloads)))
            for workloads in (CORRECT_WORKLOADS, BROKEN_WORKLOADS)
        )
        for index, *workloads in zip(range(count), *workload_cycles, strict=False):
            submissions = [Submission(f"{name}-{index}-{load.variant}", load, self._seed) for load in workloads]
            self._prober.record_plans(submissions)
            self._log.wait_until(
                "the lab lists every node as healthy", self._prober.are_all_nodes_healthy, RECOVERY_TIMEOUT_S
            )
            yield [self._client.submit_run(submission) for submission in submissions]
            self._client.download_runs()
            self._log.append_record("checkpoint", completed_rounds=[])

    def _inject_fault(self, run_id: str, fault: StageFault, select_node: Callable[[JsonObject], Node]) -> None:
        status = self._client.wait_for_stage(run_id, fault.stage)
        node = select_node(status)
        stages = {"planned_stage": fault.stage, "stage": "ended" if "completion" in status else get_stage(status)}
        self._log.append_record("stage-fault", run_id=run_id, node=node.name, kind=fault.kind, **stages)
        self._injector.inject_fault(fault.kind, [node], fault.duration_s)

    def _select_main_agent(self, status: JsonObject) -> Node:
        host_counts = status.get("hostsByAgent", {})
        return self._select_agent(sorted(self._lab.agents, key=lambda node: -host_counts.get(node.name, 0)))

    def _select_cell_agent(self, _status: JsonObject) -> Node:
        return self._select_agent(self._lab.cell_agents)

    def _select_agent(self, candidates: Sequence[Node]) -> Node:
        with self._selection_lock:
            self._selected_agents.append(next(node for node in candidates if node not in self._selected_agents))
            return self._selected_agents[-1]

    def _add_late_agent(self, run_id: str) -> None:
        self._client.wait_for_stage(run_id, "controls")
        self._log.append_record("join", agent=self._lab.late_agent.name)
        self._lab.add_late_agent()
        self._injector.wait_until_recovered([self._lab.late_agent])
