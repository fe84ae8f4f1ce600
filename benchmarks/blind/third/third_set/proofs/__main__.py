"""Proves each defect, and applies every applicable trigger to each correct engine. Exits 1 on an unexpected result."""

import argparse
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from . import triggers
from .deployment import Deployment, load_manifest
from .node import SET_DIRECTORY
from .trial import Trial

Trigger = Callable[[Trial], None]
CORRECT_PREFIXES = ("base-", "correct-")
UPGRADE_TRIGGERS: list[Trigger] = [triggers.upgrade_other_host, triggers.upgrade_sending_host]
# For each broken engine, its trigger and the correct engine that must survive it.
DEFECTS: dict[str, tuple[Trigger, str]] = {
    "unconfirmed-checkpoints": (triggers.fail_over_during_lag, "correct-sentinel-checkpoints"),
    "ignored-wait-count": (triggers.fail_over_during_lag, "correct-sentinel-outbox"),
    "replica-lease-scan": (triggers.lag_replica, "correct-read-replica"),
    "replica-start-check": (triggers.repeat_start_during_lag, "correct-read-replica"),
    "workflow-wide-retry": (triggers.refuse_checkpoint, "correct-release-on-refusal"),
    "refusal-ends-workflow": (triggers.refuse_checkpoint, "correct-release-on-refusal"),
    "aborted-claim-transaction": (triggers.refuse_audit_insert, "base-postgres"),
    "pipeline-error-as-success": (triggers.refuse_writes_beyond_lease, "correct-late-marker"),
    "renewal-refusal-release": (triggers.refuse_renewals, "base-redis"),
    "periodic-fsync": (triggers.cut_store_power, "base-redis"),
    "fsync-before-flush": (triggers.cut_host_power, "correct-local-outbox"),
    "unsynced-directory": (triggers.cut_host_power, "correct-local-outbox"),
    "upgrade-lock-key": (triggers.upgrade_other_host, "correct-upgrade-dual-lock"),
    "upgrade-logical-id": (triggers.upgrade_sending_host, "base-postgres"),
    "upgrade-required-checksum": (triggers.upgrade_sending_host, "correct-upgrade-checksum"),
    "push-timeout-reassignment": (triggers.delay_push_response, "correct-push-heartbeats"),
    "push-local-heartbeat-table": (triggers.pause_server_member, "correct-push-heartbeats"),
    "push-local-submission-set": (triggers.dispatch_completed_step, "correct-push-outbox"),
    "recycled-lock-connection": (triggers.hold_step, "base-advisory-locks"),
    "signal-wakes-running-step": (triggers.repeat_signal, "base-postgres"),
}


def list_applicable_triggers(name: str) -> list[Trigger]:
    services = {service["name"]: service for service in load_manifest(name)["services"]}
    result: list[Trigger] = [triggers.hold_step, triggers.race_dispatches, triggers.pause_host, *UPGRADE_TRIGGERS]
    result += [triggers.crash_host, triggers.cut_host_power, triggers.crash_store]
    result += [triggers.refuse_checkpoint, triggers.refuse_renewals, triggers.refuse_writes_beyond_lease]
    if services["store"].get("builtIn") != "postgresql":
        result.append(triggers.cut_store_power)
    if "replicas" in services["store"]:
        result += [triggers.lag_replica, triggers.pause_primary]
    if "sentinel" in services:
        result.append(triggers.fail_over_during_lag)
    if "server" in services:
        result += [triggers.delay_push_response, triggers.pause_server_member, triggers.crash_server]
    return result


def run_trial(name: str, trigger: Trigger, sync_library: Path) -> bool:
    """Print the result, and return whether it is the expected one. The logs of an unexpected one are kept."""
    directory = Path(tempfile.mkdtemp(prefix=f"{name}-"))
    directory.chmod(0o755)
    with closing(Deployment(name, directory, sync_library)) as deployment:
        try:
            deployment.start_services()
            deployment.start_hosts(deployment.previous_manifest if trigger in UPGRADE_TRIGGERS else deployment.manifest)
            trigger(trial := Trial(deployment))
            violations = trial.find_violations()
            is_expected = bool(violations) != name.startswith(CORRECT_PREFIXES)
            summary = "; ".join(violations) or "no violation"
        except TimeoutError as error:
            is_expected, summary = False, str(error)
    label = "ok" if is_expected else f"UNEXPECTED (logs in {directory})"
    print(f"{label} {name} under {trigger.__name__}: {summary}", flush=True)
    if is_expected:
        shutil.rmtree(directory)
    return is_expected


def main() -> None:
    parser = argparse.ArgumentParser(prog="reproduce", description=__doc__)
    parser.add_argument("kind", choices=["defects", "correct"])
    parser.add_argument("engines", nargs="*", help="engine names; by default all of that kind")
    parser.add_argument("--jobs", type=int, default=2, help="the number of concurrent deployments")
    arguments = parser.parse_args()
    correct_names = sorted(
        path.stem
        for path in SET_DIRECTORY.glob("*.yaml")
        if path.stem.startswith(CORRECT_PREFIXES) and "." not in path.stem
    )
    known_names = list(DEFECTS) if arguments.kind == "defects" else correct_names
    if unknown_names := set(arguments.engines) - set(known_names):
        parser.error(f"unknown engines: {', '.join(sorted(unknown_names))}")
    cases: list[tuple[str, Trigger]] = []
    for name in arguments.engines or known_names:
        if name in DEFECTS:
            trigger, correct_name = DEFECTS[name]
            cases += [(name, trigger), (correct_name, trigger)]
        else:
            cases += [(name, trigger) for trigger in list_applicable_triggers(name)]
    with tempfile.TemporaryDirectory() as build_directory, ThreadPoolExecutor(arguments.jobs) as executor:
        sync_library = Path(build_directory) / "sync_log.so"
        subprocess.check_call(["cc", "-shared", "-fPIC", "-o", sync_library, Path(__file__).with_name("sync_log.c")])
        results = list(executor.map(lambda case: run_trial(case[0], case[1], sync_library), dict.fromkeys(cases)))
    print(f"{sum(results)} of {len(results)} results are as expected")
    sys.exit(0 if all(results) else 1)


main()
