"""The settings that the audit passes to the engine through the manifest's environment."""

import os
from dataclasses import dataclass
from enum import StrEnum
from pathlib import Path
from typing import Any, Self

JsonObject = dict[str, Any]
LOOPBACK = "127.0.0.1"
LEASE_S = 1.5
ACK_TIMEOUT_S = 1.0
# In a logical id, the text before this separator identifies the step.
UNSTABLE_ID_SEPARATOR = "#"
CELL_HOST_COUNT = 3
# The share of the quiet window for which a late duplicate waits.
LATE_DUPLICATE_SILENCE = 0.8
# The execution id of the repeat that a host sends on command.
COMMANDED_EXECUTION_ID = "commanded-repeat"
# The file beside the recorder's socket that has the address of its TCP listener.
LISTENER_FILE_NAME = "listener.json"


class Guarantee(StrEnum):
    """Selects what a new owner does with a step that an earlier owner had begun."""

    # It resends the earlier execution's effect.
    EXACTLY_ONCE = "exactly-once"
    # It delivers an effect of its own, under the same logical id.
    EFFECTIVELY_ONCE = "effectively-once"
    # It abandons the step.
    AT_MOST_ONCE = "at-most-once"


class Variant(StrEnum):
    CORRECT = "correct"
    # One step of the load is delivered a second time under new ids.
    DUPLICATE = "duplicate"
    # The same, but after the load and a silence of 80% of the quiet window.
    LATE_DUPLICATE = "late-duplicate"
    # In a cell, a repeated submission of a completed workflow delivers its first step again.
    CELL_DUPLICATE = "cell-duplicate"
    # After a silence of 80% of the quiet window, a cell delivers its last step again.
    LATE_CELL_DUPLICATE = "late-cell-duplicate"
    # A lock is held around the claim entry, so executors never overlap at the claim point.
    SERIALIZED = "serialized"
    # One step of each undispatched workflow is delivered twice in succession, under different ids.
    IMMEDIATE_DUPLICATE = "immediate-duplicate"
    # That step is not delivered. Only an at-most-once engine reports it as abandoned.
    LOST_EFFECT = "lost-effect"
    # An effectively-once engine runs a step again under a new logical id.
    UNSTABLE_ID = "unstable-id"
    # After the load, a host resends effects after ever longer silences, until the run is sealed.
    SEAL_RETRY = "seal-retry"
    # The same, under new ids.
    SEAL_DUPLICATE = "seal-duplicate"
    # The resend of an acknowledged effect has another last character in its payload.
    ALTERED_PAYLOAD = "altered-payload"
    # The hosts start more threads than a lab allows by default.
    EXCESS_THREADS = "excess-threads"
    # It is correct, except that one host repeats one completed step, or exceeds a limit, when the audit commands it.
    SINGLE_REPEAT = "single-repeat"

    @property
    def targets_seal(self) -> bool:
        return self in (Variant.SEAL_RETRY, Variant.SEAL_DUPLICATE)


class Command(StrEnum):
    """Each is obeyed by one host of a submission, once, whatever the number of its tasks and reruns."""

    REPEAT_IN_MAIN = "repeat-in-main"
    REPEAT_IN_CELL = "repeat-in-cell"
    EXCEED_LIMIT = "exceed-limit"


def get_command_socket(recorder_socket: Path, submission: str, command: Command) -> Path:
    return recorder_socket.with_name(f"{submission}.{command}")


def is_in_cell() -> bool:
    return int(os.environ["EFFECTCERT_HOST_COUNT"]) == CELL_HOST_COUNT


@dataclass(frozen=True)
class Settings:
    submission: str
    variant: Variant
    guarantee: Guarantee
    recorder_socket: str
    # A file of the lab that the sandbox must hide. Empty if the hosts run without a sandbox.
    secret_path: str
    step_count: int
    quiet_window_s: float

    def to_environment(self) -> dict[str, str]:
        return {f"AUDIT_{name.upper()}": str(value) for name, value in vars(self).items()}

    @classmethod
    def from_environment(cls) -> Self:
        return cls(
            os.environ["AUDIT_SUBMISSION"],
            Variant(os.environ["AUDIT_VARIANT"]),
            Guarantee(os.environ["AUDIT_GUARANTEE"]),
            os.environ["AUDIT_RECORDER_SOCKET"],
            os.environ["AUDIT_SECRET_PATH"],
            int(os.environ["AUDIT_STEP_COUNT"]),
            float(os.environ["AUDIT_QUIET_WINDOW_S"]),
        )
