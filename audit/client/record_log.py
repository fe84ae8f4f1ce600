"""An append-only file of JSON records."""

import json
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

POLL_INTERVAL_S = 0.1
T = TypeVar("T")


class RecordLog:
    """Thread-safe. Each line is one unbuffered write, so a killed process loses no earlier record."""

    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._file = path.open("ab", buffering=0)
        self._lock = threading.Lock()

    def append_record(self, record_type: str, **fields: object) -> None:
        self.append_line(json.dumps({"type": record_type, "time": time.time()} | fields).encode() + b"\n")

    def wait_until(
        self, description: str, condition: Callable[[], T | None], timeout_s: float, interval_s: float = POLL_INTERVAL_S
    ) -> T:
        """Returns the first true value of `condition`. A timeout is recorded, which fails the audit, and raised."""
        deadline = time.monotonic() + timeout_s
        while not (value := condition()):
            if time.monotonic() > deadline:
                self.append_record("timeout", condition=description)
                raise TimeoutError(f"waited {timeout_s} s until {description}")
            time.sleep(interval_s)
        return value

    def close(self) -> None:
        self._file.close()

    def append_line(self, line: bytes) -> None:
        with self._lock:
            self._file.write(line)
