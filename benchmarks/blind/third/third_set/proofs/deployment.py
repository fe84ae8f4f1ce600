"""Starts the services and two hosts of a manifest, on loopback addresses and without proxies."""

import os
import shutil
import signal
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import count
from pathlib import Path
from typing import Any

import psycopg
import yaml  # type: ignore

from ..environment import Address
from ..redis_store import create_client
from .gateway import Gateway
from .node import SET_DIRECTORY, Node

HOST_COUNT = 2
REDIS_COMMAND = (
    "redis-server --bind 127.0.0.1 --port $EFFECTCERT_PORT --dir $EFFECTCERT_DATA_DIRECTORY"
    " --appendonly yes --appendfsync always"
)
FAULT_SCHEMA = """
CREATE TABLE refusing_tables (name text);
CREATE FUNCTION refuse_write() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF TG_TABLE_NAME IN (SELECT name FROM refusing_tables) THEN RAISE disk_full; END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER fault BEFORE INSERT OR UPDATE ON workflows FOR EACH ROW EXECUTE FUNCTION refuse_write();
CREATE TRIGGER fault BEFORE INSERT ON claim_audit FOR EACH ROW EXECUTE FUNCTION refuse_write();
"""
_address_counter = count()


def load_manifest(name: str) -> Any:
    return yaml.safe_load((SET_DIRECTORY / f"{name}.yaml").read_text())


def allocate_ip() -> str:
    """Return a loopback address that no other node of this process uses."""
    high_byte, low_byte = divmod(next(_address_counter), 250)
    return f"127.{10 + os.getpid() % 80}.{high_byte}.{low_byte + 1}"


def allocate_address() -> Address:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return "127.0.0.1", listener.getsockname()[1]


class Deployment:
    def __init__(self, name: str, directory: Path, sync_library: Path) -> None:
        self.manifest = load_manifest(name)
        has_previous = (SET_DIRECTORY / f"{name}.previous.yaml").exists()
        self.previous_manifest = load_manifest(f"{name}.previous") if has_previous else self.manifest
        self.directory = directory
        self.gateway = Gateway()
        self.services: dict[str, list[Node]] = {}
        self.hosts: list[Node] = []
        self.host_ips = [allocate_ip() for _ in range(HOST_COUNT)]
        self.environment = {"EFFECTCERT_HOST_IPS": ",".join(self.host_ips), "LD_PRELOAD": str(sync_library)}
        self.uses_postgres = self.manifest["services"][0].get("builtIn") == "postgresql"

    def start_services(self) -> None:
        for service in self.manifest["services"]:
            name, prefix = service["name"], f"EFFECTCERT_SERVICE_{service['name'].upper()}"
            if "replicas" in service:
                addresses = [(allocate_ip(), service["ports"]["client"]) for _ in range(service["replicas"])]
                text = ",".join(f"{ip}:{port}" for ip, port in addresses)
                self.environment |= {f"{prefix}_CLIENT{link}_ADDRESSES": text for link in ("", "_CLAIM")}
            else:
                addresses = [allocate_address()]
                self.environment |= {f"{prefix}{link}_PORT": str(addresses[0][1]) for link in ("", "_CLAIM")}
            members = self.services[name] = []
            for index, address in enumerate(addresses):
                environment = self.environment | {"EFFECTCERT_MEMBER_INDEX": str(index)}
                command = service.get("command", REDIS_COMMAND.split())
                members.append(member := Node(self.directory / f"{name}-{index}", address, command, environment))
                member.readiness_command = service.get("readinessCommand", [])
                if service.get("builtIn") == "postgresql":
                    self.start_postgres(member, service["arguments"][0])
                else:
                    member.start_process()
            for member in members:
                member.wait_until_ready()

    def start_postgres(self, node: Node, schema_path: str) -> None:
        programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
        del node.environment["LD_PRELOAD"]
        if os.getuid() == 0:
            node.user = "nobody"
            shutil.chown(node.data_directory, node.user)
        data_option = f"-D{node.data_directory}"
        if node.spawn_process([f"{programs}/initdb", data_option, "-Uengine", "-Atrust", "-EUTF8", "--no-sync"]).wait():
            raise subprocess.SubprocessError(f"initdb failed in {node.data_directory}")
        node.command = [f"{programs}/postgres", data_option, "-h127.0.0.1", "-p$EFFECTCERT_PORT", "-k", ""]
        node.readiness_command = [f"{programs}/pg_isready", "-h127.0.0.1", "-p$EFFECTCERT_PORT", "-Uengine"]
        node.start_process()
        node.wait_until_ready()
        self.execute_sql("CREATE DATABASE engine", "postgres")
        self.execute_sql((SET_DIRECTORY / schema_path).read_text() + FAULT_SCHEMA)

    def start_hosts(self, manifest: Any) -> None:
        for host_id, ip in enumerate(self.host_ips):
            environment = self.environment | {
                "EFFECTCERT_HOST_ID": str(host_id),
                "EFFECTCERT_IP": ip,
                "EFFECTCERT_GATEWAY_URL": f"http://127.0.0.1:{self.gateway.server.server_port}",
                "EFFECTCERT_GATEWAY_TOKEN": str(host_id),
            }
            command = manifest["host"]["command"]
            self.hosts.append(Node(self.directory / f"host-{host_id}", allocate_address(), command, environment))
            self.hosts[host_id].restart_process()

    def upgrade_host(self, host_id: int) -> None:
        host = self.hosts[host_id]
        host.stop_process(signal.SIGTERM)
        host.command = self.manifest["host"]["command"]
        host.restart_process()

    def execute_sql(self, statement: str, database: str = "engine") -> None:
        ip, port = self.services["store"][0].address
        with psycopg.connect(host=ip, port=port, user="engine", dbname=database, autocommit=True) as connection:
            connection.execute(statement)

    def get_redis_primary(self) -> Node:
        members = self.services["store"]
        if "sentinel" not in self.services:
            return members[0]
        ip = create_client(self.services["sentinel"][0].address).sentinel_master("store")["ip"]
        return next(member for member in members if member.address[0] == ip)

    def stop_store(self) -> None:
        """Crash every member. PostgreSQL's backends have their own sessions, and SIGQUIT ends them too."""
        for member in self.services.get("store", []):
            member.stop_process(signal.SIGQUIT if self.uses_postgres else signal.SIGKILL)

    @contextmanager
    def refuse_writes(self, table: str = "workflows") -> Iterator[None]:
        """Make the server answer writes with an error: disk_full for table, or NOREPLICAS for all of Redis."""
        if self.uses_postgres:
            self.execute_sql(f"INSERT INTO refusing_tables VALUES ('{table}')")
            yield
            self.execute_sql("DELETE FROM refusing_tables")
        else:
            client = create_client(self.get_redis_primary().address)
            client.config_set("min-replicas-to-write", 9)
            yield
            client.config_set("min-replicas-to-write", 0)

    def interrupt_replication(self) -> None:
        """Disconnect the replicas until resume_replication or the primary's restart. Every member still answers."""
        client = create_client(self.get_redis_primary().address)
        client.execute_command("ACL", "SETUSER", "default", "-psync", "-sync")
        client.client_kill_filter(_type="slave")

    def resume_replication(self) -> None:
        """SYNC stays denied, since a replica that falls back to it sends no acknowledgements."""
        create_client(self.get_redis_primary().address).execute_command("ACL", "SETUSER", "default", "+psync")

    def close(self) -> None:
        self.stop_store()
        for node in [*self.hosts, *(member for members in self.services.values() for member in members)]:
            node.stop_process()
        self.gateway.close()
