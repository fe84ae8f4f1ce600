"""The seeded sequence of submissions and faults."""

import itertools
import random
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from enum import StrEnum
from functools import partial

from audit.checker.history import Round
from audit.client.lab_client import RUNS_TIMEOUT_S, LabClient
from audit.client.prober import Prober
from audit.client.record_log import RecordLog
from audit.client.submission import (
    CELL_WORKLOADS,
    LONG_WORKLOADS,
    VARIANT_WORKLOADS,
    Submission,
    Workload,
    plan_submissions,
)
from audit.engine.settings import Variant
from audit.lab import disk
from audit.lab.fault_injector import RECOVERY_TIMEOUT_S, FaultInjector, FaultKind
from audit.lab.local_lab import LEASE_TIMEOUT_S, OUTAGE_TIMEOUT_S, LocalLab
from audit.lab.node import Node

SHORT_OUTAGE_S = 4.0
LONG_OUTAGE_S = OUTAGE_TIMEOUT_S + 5.0
COMMON_FAULT_KINDS = [FaultKind.PAUSE, FaultKind.PARTITION, FaultKind.KILL, FaultKind.OLD_DISK, FaultKind.EMPTY_DISK]
REPLICA_FAULT_KINDS = [*COMMON_FAULT_KINDS, FaultKind.CORRUPT_DISK, FaultKind.FULL_DISK]
# Enough for a node to start, and for an election.
START_INTERVAL_S = 4.0


class StartOrder(StrEnum):
    """How the first shard and the coordinators are restarted once a newer disk is back."""

    TOGETHER = "together"
    NEWER_FIRST = "newer-first"
    NEWER_LAST = "newer-last"
    ROLLING = "rolling"


def run_concurrently(*tasks: Callable[[], None]) -> None:
    with ThreadPoolExecutor(len(tasks)) as pool:
        for future in [pool.submit(task) for task in tasks]:
            future.result()


def cycle_fault_kinds(generator: random.Random, kinds: Sequence[FaultKind] = COMMON_FAULT_KINDS) -> Iterator[FaultKind]:
    return itertools.cycle(generator.sample(kinds, len(kinds)))


class Schedule:
    """Each concurrent task has its own generator, so a seed fixes every task's draws. It does not fix their timing."""

    def __init__(self, seed: int, lab: LocalLab, client: LabClient, prober: Prober, log: RecordLog) -> None:
        self._seed = seed
        self._lab = lab
        self._client = client
        self._prober = prober
        self._log = log
        self._injector = FaultInjector(lab, log, seed)
        self._is_round_active = False
        self._coordinator_fault_lock = threading.Lock()

    def start_lab(self) -> None:
        self._injector.start_nodes(self._lab.nodes)
        for node in self._lab.nodes:
            node.save_snapshot()

    def run_tolerated_rounds(self, rounds: list[Round]) -> None:
        """Runs `cells` and `variants` together, as far as `rounds` has them, because experiments mostly wait."""
        workloads = CELL_WORKLOADS * (Round.CELLS in rounds) + VARIANT_WORKLOADS * (Round.VARIANTS in rounds)
        *lost_agents, last_agent = self._lab.cell_agents
        cell_agent_faults = (
            partial(self._lose_cell_agents, *lost_agents),
            partial(self._interrupt_cell_agent, last_agent),
        )
        self._run_round(
            plan_submissions(self._seed, workloads),
            partial(self._inject_coordinator_faults, 1),
            *(partial(self._inject_replica_faults, shard) for shard in self._lab.shards),
            *(cell_agent_faults if Round.CELLS in rounds else ()),
        )

    def run_outages_round(self) -> None:
        submissions = plan_submissions(self._seed + 1, LONG_WORKLOADS)
        self._run_round(submissions, partial(self._inject_coordinator_faults, 2), self._inject_outages)

    def run_restart_round(self) -> None:
        if not self._client.requests:
            self._run_round(plan_submissions(self._seed, [Workload(Variant.CORRECT), Workload(Variant.DUPLICATE)]))
        run_concurrently(self._purge_run, self._prober.verify_runs)
        self._restart_lab()
        self._client.download_runs()
        self._prober.probe_purged_runs()
        self._wait_until_purged()

    def run_rollback_round(self) -> None:
        """Restores all disks of the first shard to the middle of a run that has since been published."""
        submission = Submission("rolled-back", Workload(Variant.CORRECT), self._seed)
        self._prober.record_plans([submission])
        run_id = self._client.submit_run(submission)
        self._client.wait_for_stage(run_id, "races")
        for node in self._lab.shards[0]:
            node.save_snapshot()
        self._client.download_runs()
        # From here on the lab refuses valid requests, and has lost files.
        self._client.close()
        generator = self._create_generator("rollback")
        restore_shard = partial(self._injector.inject_fault, FaultKind.OLD_DISK, self._lab.shards[0], 0)
        for order in StartOrder:
            newer_node = generator.choice(self._lab.shards[0])
            self._injector.wait_until_recovered([newer_node])
            newer_node.save_snapshot("newer")
            run_concurrently(restore_shard, partial(self._return_newer_disk, newer_node, order, run_id))
        run_concurrently(restore_shard, partial(self._prober.probe_and_accept_rollback, run_id))

    def _return_newer_disk(self, newer_node: Node, order: StartOrder, run_id: str) -> None:
        """Follows the manual: the disk returns only after the restored lab has run and reported the rollback."""
        self._prober.probe_rollback(run_id)
        generator = self._create_generator("rolling-restart")
        nodes = self._lab.shards[0] + self._lab.coordinators
        other_nodes = [node for node in nodes if node is not newer_node]
        groups = {
            StartOrder.TOGETHER: [nodes],
            StartOrder.NEWER_FIRST: [[newer_node], other_nodes],
            StartOrder.NEWER_LAST: [other_nodes, [newer_node]],
            StartOrder.ROLLING: [
                *([node] for node in generator.sample(self._lab.shards[0], 3)),
                self._lab.coordinators,
            ],
        }[order]
        self._log.append_record("newer-disk", node=newer_node.name, order=order)
        if order is not StartOrder.ROLLING:
            for node in nodes:
                node.kill_process()
        for group in groups:
            for node in group:
                node.kill_process()
            if newer_node in group:
                newer_node.restore_snapshot("newer")
            for node in group:
                node.start_process()
            if group is not groups[-1]:
                time.sleep(START_INTERVAL_S)
        self._injector.wait_until_recovered(nodes)
        self._prober.probe_recovery()

    def _run_round(self, submissions: list[Submission], *fault_tasks: Callable[[], None]) -> None:
        def run_submissions() -> None:
            try:
                self._client.run_submissions(submissions)
            finally:
                self._is_round_active = False

        self._prober.record_plans(submissions)
        self._is_round_active = True
        run_concurrently(run_submissions, *fault_tasks)

    def _inject_replica_faults(self, shard: list[Node]) -> None:
        generator = self._create_generator(shard[0].name)
        kinds = cycle_fault_kinds(generator, REPLICA_FAULT_KINDS)
        while self._is_round_active:
            time.sleep(generator.uniform(0, 2))
            kind = next(kinds)
            nodes = [node for node in shard if kind is not FaultKind.FULL_DISK or node in self._lab.tmpfs_nodes]
            self._injector.inject_fault(kind, [generator.choice(nodes)], generator.uniform(1, 7))
            generator.choice(shard).save_snapshot()

    def _inject_coordinator_faults(self, round_number: int) -> None:
        generator = self._create_generator(f"coordinators-{round_number}")
        kinds = cycle_fault_kinds(generator)
        while self._is_round_active:
            # Judging is short, so a random delay alone would rarely interrupt it.
            self._poll_for_stage("judging", generator.uniform(3, 12))
            with self._coordinator_fault_lock:
                active = self._lab.find_active_coordinator()
                self._injector.inject_fault(next(kinds), [active], LEASE_TIMEOUT_S * generator.uniform(0.5, 3))
            # The successor needs this time to publish, or the next fault would interrupt the same judgment.
            time.sleep(2 * LEASE_TIMEOUT_S)

    def _inject_outages(self) -> None:
        generator = self._create_generator("outages")
        self._wait_for_stage("load")
        kind = generator.choice([FaultKind.PAUSE, FaultKind.PARTITION])
        self._injector.inject_fault(kind, self._draw_majorities(generator, self._lab.shards), SHORT_OUTAGE_S)

        self._wait_for_stage(generator.choice(["load", "quiet"]))
        time.sleep(generator.uniform(2, 5))
        kinds = cycle_fault_kinds(generator)
        agent_faults = [
            partial(self._injector.inject_fault, next(kinds), [node], generator.choice([SHORT_OUTAGE_S, LONG_OUTAGE_S]))
            for node in self._lab.agents
        ]
        run_concurrently(*agent_faults)

        self._wait_for_stage("load")
        self._injector.lose_unreplicated_writes([generator.choice(shard) for shard in self._lab.shards], SHORT_OUTAGE_S)

        self._wait_for_stage("scenarios")
        kind = generator.choice([FaultKind.PAUSE, FaultKind.PARTITION, FaultKind.KILL])
        nodes = self._draw_majorities(generator, [generator.choice(self._lab.shards)])
        self._injector.inject_fault(kind, nodes, LONG_OUTAGE_S)

    def _lose_cell_agents(self, killed_agent: Node, silent_agent: Node) -> None:
        """`silent_agent` returns with its cells after their tasks have been revoked."""
        generator = self._create_generator("lost-cell-agents")
        kill_kind = generator.choice([FaultKind.KILL, FaultKind.EMPTY_DISK])
        silence_kind = generator.choice([FaultKind.PAUSE, FaultKind.PARTITION])
        self._wait_for_stage("experiments")
        time.sleep(generator.uniform(2, 8))
        self._injector.inject_fault(kill_kind, [killed_agent], SHORT_OUTAGE_S)
        # A takeover restarts `outageTimeout`, so the agent's tasks would never be revoked.
        with self._coordinator_fault_lock:
            self._injector.inject_fault(silence_kind, [silent_agent], LONG_OUTAGE_S + LEASE_TIMEOUT_S)

    def _interrupt_cell_agent(self, agent: Node) -> None:
        """Delays the agent's orders, and kills it once a run has only its quiet windows left."""
        generator = self._create_generator(agent.name)
        kinds = cycle_fault_kinds(generator, [FaultKind.PAUSE, FaultKind.PARTITION])
        while self._is_round_active and not self._poll_for_stage("quiet", generator.uniform(8, 16)):
            self._injector.inject_fault(next(kinds), [agent], SHORT_OUTAGE_S)
        self._injector.inject_fault(FaultKind.KILL, [agent], SHORT_OUTAGE_S)

    def _purge_run(self) -> None:
        """Afterwards one disk of each shard returns from before the purge."""
        generator = self._create_generator("purge")
        nodes = [generator.choice(shard) for shard in self._lab.shards]
        for node in nodes:
            node.save_snapshot()
        self._prober.probe_and_purge_run()
        self._injector.inject_fault(FaultKind.OLD_DISK, nodes, 0)
        self._wait_until_purged()

    def _wait_until_purged(self) -> None:
        def is_purged() -> bool:
            stored_run_ids = (disk.list_stored_runs(node.data_directory) for node in self._lab.witnesses)
            return all(run_ids and run_ids.isdisjoint(self._client.purged_run_ids) for run_ids in stored_run_ids)

        self._log.wait_until("every witness node has streams, but none of a purged run", is_purged, RECOVERY_TIMEOUT_S)

    def _restart_lab(self) -> None:
        """Kills every node, and erases every disk that the lab may lose at once."""
        generator = self._create_generator("restart")
        intact_nodes = self._draw_majorities(generator, self._lab.shards)
        erased_nodes = [node for node in self._lab.nodes if node not in intact_nodes]
        run_concurrently(
            partial(self._injector.inject_fault, FaultKind.KILL, intact_nodes, 2),
            partial(self._injector.inject_fault, FaultKind.EMPTY_DISK, erased_nodes, 2),
        )

    def _wait_for_stage(self, stage: str) -> None:
        def is_reached() -> bool:
            return not self._is_round_active or self._client.observer.is_any_in_stage(stage)

        self._log.wait_until(f"a run is in the stage {stage}", is_reached, RUNS_TIMEOUT_S)

    def _poll_for_stage(self, stage: str, timeout_s: float) -> bool:
        """Returns whether a run was in `stage` within `timeout_s`."""
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            if self._client.observer.is_any_in_stage(stage):
                return True
            time.sleep(0.05)
        return False

    def _create_generator(self, task_name: str) -> random.Random:
        return random.Random(f"{self._seed}/{task_name}")

    @staticmethod
    def _draw_majorities(generator: random.Random, shards: list[list[Node]]) -> list[Node]:
        return [node for shard in shards for node in generator.sample(shard, 2)]
