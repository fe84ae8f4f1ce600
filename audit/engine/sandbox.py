"""Compares what a host can see with docs/lab.md."""

import os
from pathlib import Path

from .network import find_network_defects
from .settings import Settings, is_in_cell


def find_sandbox_defects(settings: Settings) -> list[str]:
    if not settings.secret_path:
        return []
    process_status = Path("/proc/self/status").read_text()
    conditions = {
        f"{settings.secret_path} exists": os.path.exists(settings.secret_path),
        "the build is writable": os.access(__file__, os.W_OK),
        "the host has capabilities": "CapEff:\t0000000000000000" not in process_status,
        "no_new_privs is not set": "NoNewPrivs:\t1" not in process_status,
        # `audit/run` sets this variable for the agents.
        "the agent's PYTHONPATH is inherited": "PYTHONPATH" in os.environ,
    }
    defects = [description for description, is_true in conditions.items() if is_true]
    # A later host could wait for a listener whose process is paused.
    starts_before_faults = not is_in_cell() and os.environ["EFFECTCERT_INCARNATION"] == "1"
    return defects + (find_network_defects(settings) if starts_before_faults else [])
