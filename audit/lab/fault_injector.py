"""Applies one fault, heals it, waits until its nodes have recovered, and records its times."""

import random
import sys
import time
from collections.abc import Callable
from dataclasses import asdict
from enum import StrEnum

from audit.checker.history import Fault
from audit.client.record_log import RecordLog
from audit.lab import disk
from audit.lab.local_lab import LocalLab
from audit.lab.node import Node

RECOVERY_TIMEOUT_S = 120.0


class FaultKind(StrEnum):
    PAUSE = "pause"
    PARTITION = "partition"
    KILL = "kill"
    OLD_DISK = "old-disk"
    EMPTY_DISK = "empty-disk"
    CORRUPT_DISK = "corrupt-disk"
    FULL_DISK = "full-disk"
    SLOW_DISK = "slow-disk"
    WITNESS_PARTITION = "witness-partition"


class FaultInjector:
    def __init__(self, lab: LocalLab, log: RecordLog, seed: int) -> None:
        self._seed = seed
        self._lab = lab
        self._log = log

    def inject_fault(self, kind: FaultKind, nodes: list[Node], duration_s: float) -> None:
        def heal_nodes() -> None:
            for node in nodes:
                self._heal_fault(kind, node)

        start_time = time.time()
        for node in nodes:
            self._apply_fault(kind, node)
        self._finish_fault(kind, nodes, start_time, duration_s, heal_nodes)

    def lose_unreplicated_writes(self, survivors: list[Node], duration_s: float) -> None:
        """Destroys every record that only `survivors`, one witness node of each shard, have stored.

        The other witness nodes are paused for `duration_s`. Then all witness nodes and agents are killed, so that no
        buffer keeps a copy, and the disks of `survivors` are erased. Only one disk of each shard is lost.
        """
        paused_nodes = [node for node in self._lab.witnesses if node not in survivors]
        start_time = time.time()
        for node in paused_nodes:
            node.pause_process()

        def restart_nodes() -> None:
            kill_time = time.time()
            nodes = self._lab.agents + self._lab.cell_agents + self._lab.witnesses
            for node in nodes:
                node.kill_process()
            for node in survivors:
                node.erase_disk()
            self._finish_fault(FaultKind.KILL, nodes, kill_time, 0, lambda: self.start_nodes(nodes))

        self._finish_fault(FaultKind.PAUSE, paused_nodes, start_time, duration_s, restart_nodes)

    def start_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            node.start_process()
        self.wait_until_recovered(nodes)

    def wait_until_recovered(self, nodes: list[Node]) -> None:
        description = f"{', '.join(node.name for node in nodes)} recovered"
        self._log.wait_until(description, lambda: all(map(self._lab.is_recovered, nodes)), RECOVERY_TIMEOUT_S)

    def _finish_fault(
        self, kind: FaultKind, nodes: list[Node], start_time: float, duration_s: float, heal: Callable[[], None]
    ) -> None:
        applied_time = time.time()
        names = [node.name for node in nodes]
        sys.stderr.write(f"{time.strftime('%X')} {kind} of {', '.join(names)} for {duration_s:.1f} s\n")
        time.sleep(duration_s)
        healing_time = time.time()
        try:
            heal()
            self.wait_until_recovered(nodes)
        finally:
            fault = Fault(kind, names, start_time, applied_time, healing_time, time.time())
            self._log.append_record("fault", fault=asdict(fault))

    def _apply_fault(self, kind: FaultKind, node: Node) -> None:
        if kind is FaultKind.PAUSE:
            node.pause_process()
        elif kind is FaultKind.PARTITION:
            self._lab.set_partitioned(node, self._lab.nodes, True)
        elif kind is FaultKind.WITNESS_PARTITION:
            self._lab.set_partitioned(node, self._lab.witnesses, True)
        elif kind is FaultKind.SLOW_DISK:
            node.start_fsync_delay()
        elif kind is FaultKind.FULL_DISK:
            node.set_disk_full(True)
        else:
            node.kill_process()

    def _heal_fault(self, kind: FaultKind, node: Node) -> None:
        match kind:
            case FaultKind.PAUSE:
                node.resume_process()
                return
            case FaultKind.PARTITION:
                self._lab.set_partitioned(node, self._lab.nodes, False)
                return
            case FaultKind.WITNESS_PARTITION:
                self._lab.set_partitioned(node, self._lab.witnesses, False)
                return
            case FaultKind.SLOW_DISK:
                node.stop_fsync_delay()
                return
            case FaultKind.FULL_DISK:
                node.set_disk_full(False)
                return
            case FaultKind.CORRUPT_DISK:
                self._start_with_corrupt_disk(node)
                return
            case FaultKind.OLD_DISK:
                node.restore_snapshot()
            case FaultKind.EMPTY_DISK:
                node.erase_disk()
        node.start_process()

    def _start_with_corrupt_disk(self, node: Node) -> None:
        streams = disk.read_complete_streams(node.data_directory)
        disk.corrupt_files(node.data_directory, random.Random(f"{self._seed}/{node.name}"))
        node.start_process()
        self._log.wait_until(
            f"{node.name} has repaired its {len(streams)} corrupt complete streams",
            lambda: all(path.read_bytes() == content for path, content in streams.items()),
            RECOVERY_TIMEOUT_S,
        )
        description = f"{node.name} has no corrupt archive"
        self._log.wait_until(description, lambda: not disk.has_corrupt_archive(node.data_directory), RECOVERY_TIMEOUT_S)
