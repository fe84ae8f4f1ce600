"""Configures and starts a lab, as docs/lab.md describes, and reads its nodes' health."""

import itertools
import json
import re
import ssl
import subprocess
from pathlib import Path

from audit.client.lab_api import HttpClient
from audit.client.prober import OTHER_TEAM
from audit.client.submission import OWNER_TEAM
from audit.engine.settings import JsonObject
from audit.lab import disk, network
from audit.lab.node import NODE_PORT, Node

RECORDER_SOCKET = Path("/run/audit/recorder")
LEASE_TIMEOUT_S = 4
OUTAGE_TIMEOUT_S = 20
RECOVERED_STATES = ("current", "ready", "active", "standby")


class LocalLab:
    def __init__(self, launcher: Path, directory: Path) -> None:
        directory.mkdir(parents=True)
        network.create_bridge()
        RECORDER_SOCKET.parent.mkdir()
        host_numbers = itertools.count(10)
        self.witnesses, agents, self.coordinators = (
            [Node(role, index, next(host_numbers), launcher, directory) for index in range(count)]
            for role, count in (("witness", 6), ("agent", 8), ("coordinator", 2))
        )
        self.shards = [self.witnesses[:3], self.witnesses[3:]]
        self.agents, self.cell_agents, self.late_agent = agents[:4], agents[4:7], agents[7]
        self.nodes = self.witnesses + self.agents + self.cell_agents + self.coordinators
        # Only these disks can be filled. The others keep a real fsync, so every majority waits for one.
        self.tmpfs_nodes = [shard[0] for shard in self.shards]
        for node in self.tmpfs_nodes:
            disk.mount_tmpfs(node.disk_directory)
        self._launcher = launcher
        self._config_path = directory / "lab.yaml"
        self._write_config()
        self.credentials_directory = directory / "credentials"
        token = (self.credentials_directory / "internal.token").read_text().strip()
        context = ssl.create_default_context(cafile=self.credentials_directory / "ca.crt")
        certificate_path = self.credentials_directory / "nodes" / f"{self.coordinators[0].name}.crt"
        context.load_cert_chain(certificate_path, certificate_path.with_suffix(".key"))
        self._http = HttpClient(token, context)

    def add_late_agent(self) -> None:
        """Adds `late_agent` to the config and starts it. No other node is restarted."""
        self.cell_agents.append(self.late_agent)
        self.nodes.append(self.late_agent)
        self._write_config()
        self.late_agent.start_process()

    def find_active_coordinator(self) -> Node:
        return max(self.coordinators, key=lambda node: self.read_state(node) == "active")

    def set_partitioned(self, node: Node, peers: list[Node], is_partitioned: bool) -> None:
        """Separates `node` from `peers` in both directions. The client can still reach it."""
        others = [other for other in peers if other is not node]
        network.set_blocked(node.name, [other.address for other in others], node.host_number, is_partitioned)
        for other in others:
            network.set_blocked(other.name, [node.address], node.host_number, is_partitioned)

    def read_state(self, node: Node) -> str | None:
        content = self._read_endpoint(node, "/health")
        return json.loads(content)["state"] if content else None

    def is_recovered(self, node: Node) -> bool:
        """Returns whether docs/lab.md allows an operator to take down the next node, and the archive counts agree."""
        if self.read_state(node) not in RECOVERED_STATES:
            return False
        if node not in self.shards[0]:
            return True
        counts = {self._read_metric(peer, "effectcert_witness_archives") for peer in self.shards[0]}
        is_repaired = any(
            self.read_state(coordinator) == "active"
            and self._read_metric(coordinator, "effectcert_archives_under_replicated") == 0
            for coordinator in self.coordinators
        )
        return is_repaired and len(counts) == 1 and None not in counts

    def _read_metric(self, node: Node, name: str) -> float | None:
        match = re.search(rf"^{name}\S* (\S+)$", self._read_endpoint(node, "/metrics"), re.MULTILINE)
        return float(match[1]) if match else None

    def _read_endpoint(self, node: Node, path: str) -> str:
        response = self._http.send_request("GET", f"https://{node.address}:{NODE_PORT}{path}")
        return response.content.decode() if response else ""

    def _write_config(self) -> None:
        self._config_path.write_text(json.dumps(self._build_config(), indent=2))
        command = [str(self._launcher), "lab", "credentials", "--config", str(self._config_path)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def _build_config(self) -> JsonObject:
        def describe_node(node: Node) -> JsonObject:
            return {
                "name": node.name,
                "address": f"{node.address}:{NODE_PORT}",
                "dataDirectory": str(node.data_directory),
            }

        return {
            "tls": True,
            "teams": [OWNER_TEAM, OTHER_TEAM],
            "isolation": {"readOnlyPaths": [str(RECORDER_SOCKET.parent)]},
            "limits": {"leaseTimeout": f"{LEASE_TIMEOUT_S}s", "outageTimeout": f"{OUTAGE_TIMEOUT_S}s"},
            "shards": [{"witnesses": [describe_node(node) for node in shard]} for shard in self.shards],
            # A run has 8 hosts, so some runs fit on one agent and others span two.
            "agents": [
                describe_node(node) | {"maxHosts": 12, "maxRuns": 3, "maxCellsPerRun": 5} for node in self.agents
            ]
            + [describe_node(node) | {"maxHosts": 0, "maxRuns": 6, "maxCellsPerRun": 2} for node in self.cell_agents],
            "coordinators": [
                describe_node(node) | {"apiAddress": f"{node.address}:7400"} for node in self.coordinators
            ],
        }
