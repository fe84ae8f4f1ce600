"""One host or member, as a process group."""

import os
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from string import Template

from ..environment import Address

SET_DIRECTORY = Path(__file__).resolve().parents[2]


def wait_for_condition(condition: Callable[[], object], timeout_seconds: float) -> bool:
    """Return whether condition became true in time. An OSError counts as false."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        with suppress(OSError):
            if condition():
                return True
        time.sleep(0.02)
    return False


def require_condition(description: str, condition: Callable[[], object], timeout_seconds: float = 40) -> None:
    if not wait_for_condition(condition, timeout_seconds):
        raise TimeoutError(f"timed out after {timeout_seconds} s waiting for {description}")


class Node:
    def __init__(self, directory: Path, address: Address, command: list[str], environment: dict[str, str]) -> None:
        self.address = address
        self.command = command
        self.readiness_command: list[str] = []
        self.user: str | None = None
        self.data_directory = directory
        self.sync_log = directory.with_suffix(".syncs")
        self.environment = environment | {
            "EFFECTCERT_PORT": str(address[1]),
            "EFFECTCERT_DATA_DIRECTORY": str(directory),
            "SYNC_LOG": str(self.sync_log),
        }
        self.process: subprocess.Popen[bytes] | None = None
        directory.mkdir(mode=0o700)
        self.sync_log.touch()

    def spawn_process(self, command: list[str]) -> subprocess.Popen[bytes]:
        with self.data_directory.with_suffix(".log").open("a") as log:
            return subprocess.Popen(
                [Template(argument).substitute(self.environment) for argument in command],
                cwd="/" if self.user else SET_DIRECTORY,
                env={"PATH": os.environ["PATH"], **self.environment},
                stdout=log,
                stderr=log,
                user=self.user,
                start_new_session=True,
            )

    def start_process(self) -> None:
        self.process = self.spawn_process(self.command)

    def is_ready(self) -> bool:
        if self.process and self.process.poll() is not None:
            # PostgreSQL refuses to start until the backends of its killed predecessor have exited.
            self.start_process()
        socket.create_connection(self.address).close()
        return not self.readiness_command or self.spawn_process(self.readiness_command).wait() == 0

    def wait_until_ready(self) -> None:
        require_condition(f"{self.data_directory.name} to be ready", self.is_ready)

    def send_signal(self, signal_number: int) -> None:
        if self.process:
            with suppress(ProcessLookupError):
                os.killpg(self.process.pid, signal_number)

    def stop_process(self, signal_number: int = signal.SIGKILL) -> None:
        self.send_signal(signal_number)
        if self.process:
            self.process.wait()
        self.process = None

    def restart_process(self) -> None:
        self.stop_process()
        self.start_process()
        self.wait_until_ready()

    def pause_process(self, duration_seconds: float) -> None:
        self.send_signal(signal.SIGSTOP)
        time.sleep(duration_seconds)
        self.send_signal(signal.SIGCONT)

    def cut_power(self) -> None:
        """Kill the process, and drop what it did not sync. This is valid only for files that are never overwritten."""
        self.stop_process()
        records = [line.split() for line in self.sync_log.read_text().splitlines()]
        synced_values = {(kind, int(inode)): int(size) for kind, inode, size in records}
        for path in [path for path in self.data_directory.rglob("*") if path.is_file()]:
            inode = path.stat().st_ino
            if ("entry", inode) in synced_values:
                os.truncate(path, synced_values.get(("size", inode), 0))
            else:
                path.unlink()
