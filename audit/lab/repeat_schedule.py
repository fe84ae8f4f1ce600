"""The round in which each fault, a cancellation and a limit come before or after the only repeat of a run."""

import itertools
import random
import time
from collections.abc import Callable
from functools import partial

from audit.checker.permanence import FINALITY_S
from audit.client.host_commands import command_host
from audit.client.lab_client import LabClient
from audit.client.prober import Prober
from audit.client.record_log import RecordLog
from audit.client.run_observer import has_ended
from audit.client.submission import Submission, Workload
from audit.engine.settings import Command, Guarantee, Variant, get_command_socket
from audit.lab.fault_injector import RECOVERY_TIMEOUT_S, FaultInjector, FaultKind
from audit.lab.local_lab import LEASE_TIMEOUT_S, RECORDER_SOCKET, LocalLab
from audit.lab.node import Node
from audit.lab.schedule import LONG_OUTAGE_S, SHORT_OUTAGE_S, run_concurrently

# No workflow is complete before the controls have ended.
REPEAT_TARGETS = [
    *((stage, Command.REPEAT_IN_MAIN) for stage in ("races", "scenarios", "load", "quiet")),
    ("scenarios", Command.REPEAT_IN_CELL),
]


class RepeatSchedule:
    """Each disturbance hits a pair of runs: the first after its repeat, and the second before it.

    The stage of the repeat changes with each pair, and five consecutive seeds give each disturbance every stage.
    """

    def __init__(self, seed: int, lab: LocalLab, client: LabClient, prober: Prober, log: RecordLog) -> None:
        self._seed = seed
        self._lab = lab
        self._client = client
        self._prober = prober
        self._log = log
        self._injector = FaultInjector(lab, log, seed)
        self._generator = random.Random(f"{seed}/repeats")
        self._names_by_run: dict[str, str] = {}

    def run_repeats_round(self) -> None:
        disturbances: dict[str, Callable[[list[str], list[Node]], None]] = {
            "kill": partial(self._disturb_agents, FaultKind.KILL, SHORT_OUTAGE_S),
            "cancel": self._cancel_runs,
            "limit": self._exceed_limits,
            "stall": partial(self._disturb_agents, FaultKind.PAUSE, SHORT_OUTAGE_S),
            "majority": partial(self._pause_majorities, LONG_OUTAGE_S),
            "pause": partial(self._disturb_agents, FaultKind.PAUSE, LONG_OUTAGE_S),
            "partition": partial(self._disturb_agents, FaultKind.WITNESS_PARTITION, LONG_OUTAGE_S),
            "witness-stall": partial(self._pause_majorities, SHORT_OUTAGE_S),
            "failover": self._kill_coordinator,
        }
        targets = itertools.islice(itertools.cycle(REPEAT_TARGETS), self._seed % len(REPEAT_TARGETS), None)
        for (name, disturb), (stage, command) in zip(disturbances.items(), targets, strict=False):
            run_ids = self._submit_pair(name)
            self._client.wait_for_stage(run_ids[0], stage)
            repeating_agent = self._command_host(run_ids[0], command)
            time.sleep(FINALITY_S + 1)
            statuses = [self._client.observer.get_statuses()[run_id] for run_id in run_ids]
            agent_names = {agent for status in statuses for agent in status.get("hostsByAgent", {})}
            self._log.append_record("disturbance", name=name, stage=stage, command=command, run_ids=run_ids)
            disturb(run_ids, [node for node in self._lab.nodes if node.name in {*agent_names, repeating_agent}])
            self._command_host(run_ids[1], Command.REPEAT_IN_MAIN)
            self._client.download_runs()
            self._log.append_record("checkpoint", completed_rounds=[])

    def _submit_pair(self, name: str) -> list[str]:
        # A cancelled run waits for at most `outageTimeout` of quiet, so only a longer window is cut short.
        workload = Workload(Variant.SINGLE_REPEAT, Guarantee.EFFECTIVELY_ONCE, has_long_window=name == "cancel")
        submissions = [Submission(f"repeat-{order}-{name}", workload, self._seed) for order in ("before", "after")]
        self._prober.record_plans(submissions)
        self._log.wait_until(
            "the lab lists every node as healthy", self._prober.are_all_nodes_healthy, RECOVERY_TIMEOUT_S
        )
        run_ids = [self._client.submit_run(submission) for submission in submissions]
        self._names_by_run |= {run_id: entry.name for run_id, entry in zip(run_ids, submissions, strict=True)}
        return run_ids

    def _command_host(self, run_id: str, command: Command) -> str | None:
        path = get_command_socket(RECORDER_SOCKET, self._names_by_run[run_id], command)
        return command_host(path, lambda: has_ended(self._client.observer.get_statuses()[run_id]))

    def _disturb_agents(self, kind: FaultKind, duration_s: float, _run_ids: list[str], agents: list[Node]) -> None:
        self._injector.inject_fault(kind, agents, duration_s)

    def _pause_majorities(self, duration_s: float, _run_ids: list[str], _agents: list[Node]) -> None:
        nodes = [node for shard in self._lab.shards for node in self._generator.sample(shard, 2)]
        self._injector.inject_fault(FaultKind.PAUSE, nodes, duration_s)

    def _kill_coordinator(self, _run_ids: list[str], _agents: list[Node]) -> None:
        self._injector.inject_fault(FaultKind.KILL, [self._lab.find_active_coordinator()], 2 * LEASE_TIMEOUT_S)

    def _cancel_runs(self, run_ids: list[str], _agents: list[Node]) -> None:
        run_concurrently(*(partial(self._client.cancel_run, run_id, "queued") for run_id in run_ids))

    def _exceed_limits(self, run_ids: list[str], _agents: list[Node]) -> None:
        def exceed_limit(run_id: str) -> None:
            self._log.append_record("limit-command", run_id=run_id)
            self._command_host(run_id, Command.EXCEED_LIMIT)

        run_concurrently(*(partial(exceed_limit, run_id) for run_id in run_ids))
