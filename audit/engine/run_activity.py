"""Tells a cell when its run is silent, through the /tmp that the run's deployments on one agent share."""

import time
from pathlib import Path

LAST_EFFECT_PATH = Path("/tmp/audit-last-effect")
LOAD_END_PATH = Path("/tmp/audit-load-end")


def record_effect() -> None:
    LAST_EFFECT_PATH.touch()


def record_load_end() -> None:
    LOAD_END_PATH.touch()


def measure_silence_after_load() -> float:
    """Returns the seconds since the last effect, or 0 before the load has ended."""
    return time.time() - LAST_EFFECT_PATH.stat().st_mtime if LOAD_END_PATH.exists() else 0.0
