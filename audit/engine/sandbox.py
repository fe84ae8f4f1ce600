"""Compares what a host can see with docs/lab.md."""

import os
from pathlib import Path


def find_sandbox_defects(secret_path: str) -> list[str]:
    process_status = Path("/proc/self/status").read_text()
    conditions = {
        f"{secret_path} exists": os.path.exists(secret_path),
        "the build is writable": os.access(__file__, os.W_OK),
        "the host has capabilities": "CapEff:\t0000000000000000" not in process_status,
        "no_new_privs is not set": "NoNewPrivs:\t1" not in process_status,
        # `audit/run` sets this variable for the agents.
        "the agent's PYTHONPATH is inherited": "PYTHONPATH" in os.environ,
    }
    return [description for description, is_true in conditions.items() if is_true]
