"""Receives the records of one machine's hosts, and appends them to a file."""

import contextlib
import json
import re
import socket
import struct
import threading
from pathlib import Path
from socketserver import StreamRequestHandler, ThreadingUnixStreamServer

from audit.client.record_log import RecordLog
from audit.engine.network import start_listener
from audit.engine.settings import LISTENER_FILE_NAME

# No socket inside a sandbox has this loopback address.
DEFAULT_LISTENER_HOST = "127.0.0.78"
PEER_CREDENTIALS = struct.Struct("iII")
AGENT_COMMAND_PATTERN = re.compile(rb"\0agent\0(?:.*\0)?--name[\0=]([^\0]+)")


class Recorder(ThreadingUnixStreamServer):
    """Sandboxed hosts can reach `socket_path` if its directory is in the lab's `isolation.readOnlyPaths`."""

    daemon_threads = True
    request_queue_size = 1024

    def __init__(self, path: Path, socket_path: Path) -> None:
        socket_path.parent.mkdir(parents=True, exist_ok=True)
        super().__init__(str(socket_path), RecordHandler)
        # Under a root agent, each run's hosts have a user id of their own.
        socket_path.chmod(0o666)
        self._listener_path = socket_path.with_name(LISTENER_FILE_NAME)
        self.log = RecordLog(path)

    def start_thread(self) -> None:
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def publish_listener(self, host: str = DEFAULT_LISTENER_HOST) -> None:
        """Starts a TCP listener on `host` that no sandbox may reach, and gives its address to the hosts."""
        self._listener_path.write_text(json.dumps(start_listener((host, 0), "the recorder")))
        self._listener_path.chmod(0o644)


class RecordHandler(StreamRequestHandler):
    """A host keeps one connection until it exits, and its first record is `host-start`."""

    server: Recorder

    def handle(self) -> None:
        start = None
        with contextlib.suppress(ConnectionError):
            for line in self.rfile:
                if line.endswith(b"\n"):
                    self.server.log.append_line(line)
                    if start is None:
                        start = json.loads(line)
                        self._record_agent(start["store_id"])
        if start:
            self.server.log.append_record("host-exit", store_id=start["store_id"], host=start["host"])

    def _record_agent(self, store_id: str) -> None:
        if agent := find_peer_agent(self.connection):
            self.server.log.append_record("host-agent", store_id=store_id, agent=agent)


def find_peer_agent(connection: socket.socket) -> str | None:
    credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, PEER_CREDENTIALS.size)
    return find_agent_name(PEER_CREDENTIALS.unpack(credentials)[0])


def find_agent_name(pid: int) -> str | None:
    """Returns the `--name` of the agent from which process `pid` descends. No bundle names a task's agents."""
    # The host may have been killed meanwhile.
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        while pid > 1:
            if match := AGENT_COMMAND_PATTERN.search(Path(f"/proc/{pid}/cmdline").read_bytes()):
                return match[1].decode()
            pid = int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[1])
    return None
