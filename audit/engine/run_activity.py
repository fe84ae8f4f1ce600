"""Tells a cell when its run is silent, through the recorder, since the run's deployments share nothing else."""

import json
import os
import socket
from pathlib import Path

from .settings import Settings

RECORD_TYPE = "run-activity"


def record_effect(settings: Settings) -> None:
    _exchange_activity(settings, "effect")


def record_load_end(settings: Settings) -> None:
    _exchange_activity(settings, "load-end")


def measure_silence_after_load(settings: Settings) -> float:
    """Returns the seconds since the last effect on this agent, or 0 before the load has ended."""
    return _exchange_activity(settings, None)


def _exchange_activity(settings: Settings, event: str | None) -> float:
    run_directory = str(Path(os.environ["EFFECTCERT_DATA_DIRECTORY"]).parent)
    with socket.socket(socket.AF_UNIX) as recorder, recorder.makefile() as reader:
        recorder.connect(settings.recorder_socket)
        recorder.sendall(json.dumps({"type": RECORD_TYPE, "run": run_directory, "event": event}).encode() + b"\n")
        return float(reader.read())
