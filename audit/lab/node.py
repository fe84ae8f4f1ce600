"""One daemon of the lab: its process and its data directory."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

from audit.lab import disk, network

NODE_PORT = 7410
FSYNC_DELAY_S = 2
# An agent that is root needs a range of user ids, and the audit's user namespace maps only one.
UNPRIVILEGED_USER_COMMAND = ["unshare", "--user", "--map-user=1000", "--map-group=1000"]
# All nodes share one machine, and an agent keeps at least one cell of each run busy for each core that it sees.
# Nodes restart so often that the optimizing compiler takes a quarter of their processor time.
JAVA_OPTIONS = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"


class Node:
    """One thread at a time applies faults to a node."""

    def __init__(self, role: str, index: int, host_number: int, launcher: Path, lab_directory: Path) -> None:
        self.name = f"{role}-{index}"
        self.host_number = host_number
        self.address = f"{network.SUBNET_PREFIX}{host_number}"
        self.disk_directory = lab_directory / "disks" / self.name
        self.data_directory = self.disk_directory / "data"
        self._snapshots_directory = lab_directory / "snapshots" / self.name
        self._log_path = lab_directory / f"{self.name}.log"
        self._command = [*network.build_entry_command(self.name), *UNPRIVILEGED_USER_COMMAND]
        self._command += ["env", f"EFFECTCERT_JAVA_OPTIONS={JAVA_OPTIONS}"]
        self._command += [str(launcher), role, "--name", self.name, "--config", str(lab_directory / "lab.yaml")]
        self._process: subprocess.Popen[bytes]
        self._tracer: subprocess.Popen[bytes]
        network.create_namespace(self.name, self.address)

    def start_process(self) -> None:
        with self._log_path.open("ab") as log:
            # Linux shares processor time between sessions, so a busy agent's hosts cannot starve the other nodes.
            self._process = subprocess.Popen(
                self._command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )

    def kill_process(self) -> None:
        self._process.kill()
        self._process.wait()

    def pause_process(self) -> None:
        self._process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self._process.pid, os.WSTOPPED)

    def resume_process(self) -> None:
        self._process.send_signal(signal.SIGCONT)

    def save_snapshot(self, name: str = "backup") -> None:
        """Copies the data directory while the process is paused, so the copy is what a crash would have left."""
        shutil.rmtree(self._snapshots_directory / name, ignore_errors=True)
        self.pause_process()
        shutil.copytree(self.data_directory, self._snapshots_directory / name, symlinks=True)
        self.resume_process()

    def restore_snapshot(self, name: str = "backup") -> None:
        self.erase_disk()
        shutil.copytree(self._snapshots_directory / name, self.data_directory, symlinks=True)

    def set_disk_full(self, is_full: bool) -> None:
        """`disk_directory` must be a tmpfs. The pause keeps its usage constant while it is resized."""
        self.pause_process()
        disk.set_full(self.disk_directory, is_full)
        self.resume_process()

    def start_fsync_delay(self) -> None:
        calls = "fsync,fdatasync"
        command = ["strace", "--follow-forks", f"--attach={self._process.pid}", f"--output={os.devnull}"]
        command += [f"--trace={calls}", f"--inject={calls}:delay_enter={FSYNC_DELAY_S}s", "--quiet=attach"]
        self._tracer = subprocess.Popen(command)

    def stop_fsync_delay(self) -> None:
        if self._tracer.poll() is not None:
            raise RuntimeError(f"strace of {self.name} exited early with code {self._tracer.returncode}")
        self._tracer.terminate()
        self._tracer.wait()

    def erase_disk(self) -> None:
        shutil.rmtree(self.data_directory)
