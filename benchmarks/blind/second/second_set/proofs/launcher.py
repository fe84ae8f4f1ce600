"""Runs an engine whose time.time is offset by the file clock-offset in its data directory."""

import os
import time
from pathlib import Path

from second_set.__main__ import main


def get_offset_time() -> float:
    return time.time_ns() / 1e9 + float(Path(os.environ["EFFECTCERT_DATA_DIRECTORY"], "clock-offset").read_text())


if __name__ == "__main__":
    time.time = get_offset_time
    main()
