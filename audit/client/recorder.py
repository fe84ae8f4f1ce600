"""Receives the records of one machine's hosts, and appends them to a file."""

import contextlib
import json
import threading
import time
from pathlib import Path
from socketserver import StreamRequestHandler, ThreadingUnixStreamServer

from audit.client.record_log import RecordLog
from audit.engine import run_activity
from audit.engine.network import start_listener
from audit.engine.settings import LISTENER_FILE_NAME

# No socket inside a sandbox has this loopback address.
DEFAULT_LISTENER_HOST = "127.0.0.78"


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
        self._event_times: dict[tuple[str, str | None], float] = {}

    def update_activity(self, run: str, event: str | None) -> float:
        """Notes `event`, and returns the seconds since the last effect of `run`, or 0 before its load has ended."""
        now = self._event_times[run, event] = time.monotonic()
        return now - self._event_times.get((run, "effect"), now) if (run, "load-end") in self._event_times else 0.0

    def start_thread(self) -> None:
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def publish_listener(self, host: str = DEFAULT_LISTENER_HOST) -> None:
        """Starts a TCP listener on `host` that no sandbox may reach, and gives its address to the hosts."""
        self._listener_path.write_text(json.dumps(start_listener((host, 0), "the recorder")))
        self._listener_path.chmod(0o644)


class RecordHandler(StreamRequestHandler):
    """A host keeps one connection until it exits, and its first record is `host-start`. See also `run_activity`."""

    server: Recorder

    def handle(self) -> None:
        start = None
        with contextlib.suppress(ConnectionError):
            for line in self.rfile:
                if line.endswith(b"\n"):
                    start = start or json.loads(line)
                    if start["type"] == run_activity.RECORD_TYPE:
                        self.wfile.write(str(self.server.update_activity(start["run"], start["event"])).encode())
                        return
                    self.server.log.append_line(line)
        if start:
            self.server.log.append_record("host-exit", store_id=start["store_id"], host=start["host"])
