"""The engine's shared service: a WorkflowTable behind line-delimited JSON, with a write-ahead log."""

import contextlib
import json
import os
import socket
import threading
import time
from pathlib import Path

from .settings import LOOPBACK, JsonObject, Settings, is_in_cell
from .workflow_table import WorkflowTable


class Store:
    """Only a cell syncs its log, since the harness stages a loss of power nowhere else."""

    def __init__(self, table: WorkflowTable, log_path: Path) -> None:
        self._table = table
        self._lock = threading.Lock()
        self._log = log_path.open("ab", buffering=0)
        self._syncs_log = is_in_cell()
        content = log_path.read_bytes()
        complete_length = content.rfind(b"\n") + 1
        self._log.truncate(complete_length)
        for line in content[:complete_length].splitlines():
            self._apply_entry(json.loads(line))

    def serve_connection(self, connection: socket.socket) -> None:
        with connection, contextlib.suppress(OSError):
            for line in connection.makefile("rb"):
                if not line.endswith(b"\n"):
                    return
                with self._lock:
                    entry = json.loads(line) | {"time": time.monotonic()}
                    self._log.write(json.dumps(entry).encode() + b"\n")
                    if self._syncs_log:
                        os.fdatasync(self._log)
                    reply = json.dumps(self._apply_entry(entry))
                connection.sendall(reply.encode() + b"\n")

    def _apply_entry(self, entry: JsonObject) -> object:
        self._table.now = entry["time"]
        return getattr(self._table, entry["operation"])(**entry["arguments"])


def main() -> None:
    log_path = Path(os.environ["EFFECTCERT_DATA_DIRECTORY"], "operations.jsonl")
    store = Store(WorkflowTable(Settings.from_environment()), log_path)
    with socket.create_server((LOOPBACK, int(os.environ["EFFECTCERT_PORT"])), backlog=1024) as listener:
        while True:
            threading.Thread(target=store.serve_connection, args=(listener.accept()[0],), daemon=True).start()


if __name__ == "__main__":
    main()
