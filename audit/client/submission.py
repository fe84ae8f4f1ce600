"""The manifest, profile and build directory of one run of the audit engine."""

import json
import shutil
from dataclasses import dataclass
from pathlib import Path

from audit.engine.settings import ACK_TIMEOUT_S, Guarantee, JsonObject, Settings, Variant

ENGINE_DIRECTORY = Path(__file__).parent.parent / "engine"
OWNER_TEAM = "audit"
LONG_STEP_COUNT = 6500
SHORT_STEP_COUNT = 1700
MINIMUM_PROVEN_RACES = 10
# These actions together have an experiment at every point, and refuse attempts in every way.
EVERY_POINT_FILTER = "submit the workflow|drop the message|answer (429|503)|close the connection"


def format_engine_name(variant: Variant) -> str:
    return f"audit-{variant}"


@dataclass(frozen=True)
class Workload:
    variant: Variant
    guarantee: Guarantee = Guarantee.EXACTLY_ONCE
    step_count: int = SHORT_STEP_COUNT
    # The stage, or `queued`, in which the client cancels the run.
    cancel_stage: str | None = None
    # The share of the enumerated experiments that runs. The scenarios always run.
    experiment_percent: int = 0
    experiment_filter: str | None = None
    # Whether the quiet window is longer than the lab's `outageTimeout`, as in every certification.
    has_long_window: bool = False

    @property
    def quiet_window_s(self) -> int:
        # Each attempt at the seal costs one window.
        if self.variant.targets_seal:
            return 1
        return 30 if self.has_long_window else 10

    @property
    def redelivery_horizon_s(self) -> float:
        return self.quiet_window_s / 2

    def build_profile(self) -> JsonObject:
        windows = {"quietFloor": f"{self.quiet_window_s}s", "barrierTimeout": "2s"}
        if self.variant.targets_seal:
            # The attempts at the seal end within this time, so they contradict no declared timing.
            windows["redeliverySlack"] = "2m"
        return {
            "extends": "quick",
            "name": "audit",
            "hosts": 8,
            "workflows": 520 if self.step_count == LONG_STEP_COUNT else 370,
            "steps": self.step_count,
            "load": {"offeredRate": 400},
            "races": {"widths": {2: 1, 4: 1}, "minimumProven": MINIMUM_PROVEN_RACES},
            "experiments": {
                "enabled": self.experiment_percent > 0,
                "samplePercent": self.experiment_percent or 100,
                "pairsPerFault": 0,
            }
            | ({"filter": self.experiment_filter} if self.experiment_filter else {}),
            "windows": windows,
        }


@dataclass(frozen=True)
class Submission:
    name: str
    workload: Workload
    seed: int

    @property
    def plan_inputs(self) -> tuple[int, Guarantee, str]:
        """Variants differ only in the manifest's name and environment, which must not change the plan."""
        return self.seed, self.workload.guarantee, str(self.workload.build_profile())

    def write_build(self, build_directory: Path, recorder_socket: Path, secret_path: Path | None = None) -> None:
        """Writes the engine and its manifest, which is JSON, a subset of YAML."""
        workload = self.workload
        settings = Settings(
            submission=self.name,
            variant=workload.variant,
            guarantee=workload.guarantee,
            recorder_socket=str(recorder_socket),
            secret_path=str(secret_path or ""),
            step_count=workload.step_count,
            quiet_window_s=workload.quiet_window_s,
        )

        def describe_process(module: str) -> JsonObject:
            return {"command": ["python3", "-B", "-m", module], "environment": settings.to_environment()}

        manifest = {
            "name": format_engine_name(workload.variant),
            "guarantee": workload.guarantee,
            "files": ["engine"],
            "timings": {
                "takeoverTimeout": "1200ms",
                "recoveryDeadline": "10s",
                "ackTimeout": f"{ACK_TIMEOUT_S}s",
                "redeliveryHorizon": f"{workload.redelivery_horizon_s}s",
            },
            "host": describe_process("engine.host"),
            "services": [{"name": "store", "claimLink": True} | describe_process("engine.store")],
        }
        shutil.copytree(ENGINE_DIRECTORY, build_directory / "engine", ignore=shutil.ignore_patterns("__pycache__"))
        (build_directory / "engine.yaml").write_text(json.dumps(manifest))


# Variants are repeated so that runs with equal seeds can be compared.
LONG_WORKLOADS = [
    Workload(variant, step_count=LONG_STEP_COUNT)
    for variant in (Variant.CORRECT, Variant.DUPLICATE, Variant.LATE_DUPLICATE, Variant.CORRECT, Variant.LATE_DUPLICATE)
]
VARIANT_WORKLOADS = [
    Workload(Variant.SERIALIZED, step_count=LONG_STEP_COUNT),
    Workload(Variant.SEAL_RETRY),
    *LONG_WORKLOADS,
    Workload(Variant.LOST_EFFECT),
    Workload(Variant.CORRECT, Guarantee.AT_MOST_ONCE),
    Workload(Variant.LOST_EFFECT, Guarantee.AT_MOST_ONCE),
    Workload(Variant.CORRECT, Guarantee.EFFECTIVELY_ONCE),
    Workload(Variant.IMMEDIATE_DUPLICATE, Guarantee.EFFECTIVELY_ONCE),
    Workload(Variant.UNSTABLE_ID, Guarantee.EFFECTIVELY_ONCE),
    Workload(Variant.CORRECT, cancel_stage="load"),
    Workload(Variant.IMMEDIATE_DUPLICATE, Guarantee.AT_MOST_ONCE, cancel_stage="scenarios"),
    Workload(Variant.ALTERED_PAYLOAD),
    Workload(Variant.EXCESS_THREADS),
    Workload(Variant.CORRECT, cancel_stage="queued"),
]
# It takes too long on a machine that holds the whole lab.
EXHAUSTIVE_WORKLOAD = Workload(Variant.CORRECT, experiment_percent=100)
CELL_WORKLOADS = [
    Workload(Variant.CORRECT, experiment_percent=100, experiment_filter=EVERY_POINT_FILTER),
    *[Workload(Variant.CORRECT, Guarantee.EFFECTIVELY_ONCE, experiment_percent=8)] * 2,
    Workload(Variant.CELL_DUPLICATE),
    # The lab of `audit/run` places the fifth and sixth run on two agents each.
    Workload(Variant.SEAL_DUPLICATE),
    Workload(Variant.LATE_CELL_DUPLICATE),
    Workload(Variant.CELL_DUPLICATE, Guarantee.EFFECTIVELY_ONCE),
]


def plan_submissions(seed: int, workloads: list[Workload]) -> list[Submission]:
    return [
        Submission(f"{workload.guarantee}-{workload.variant}-{seed}-{index}", workload, seed)
        for index, workload in enumerate(workloads)
    ]
