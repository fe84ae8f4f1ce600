"""Usage: python3 -m third_set.redis_member store|sentinel|check-sentinel. Runs one member of a replicated Redis."""

import os
import subprocess
import sys
import time

import redis

from .environment import Address, get_addresses, get_data_directory, get_member_address
from .files import replace_file, sync_directory

# With the defaults, a former primary is demoted after over 8 s, and a paused sentinel stays passive for 30 s.
SENTINEL_PERIODS_MS = {"INFO-PERIOD": 500, "PING-PERIOD": 500, "PUBLISH-PERIOD": 300, "TILT-PERIOD": 2000}


def create_configuration(address: Address, lines: list[str]) -> str:
    """Return the path of the configuration. An existing one is kept, since it records the last failover."""
    path = get_data_directory() / "redis.conf"
    if not path.exists():
        common_lines = [f"bind {address[0]}", f"port {address[1]}", f'dir "{path.parent}"', "protected-mode no"]
        replace_file(path, "\n".join([*common_lines, *lines, ""]))
        sync_directory(path.parent)
    return str(path)


def run_store() -> None:
    address, primary = get_member_address("STORE_CLIENT"), get_addresses("STORE_CLIENT")[0]
    lines = ["appendonly yes", "appendfsync always", 'save ""', "hz 50", "repl-diskless-sync-delay 0"]
    lines += [f"replica-announce-ip {address[0]}", "shutdown-timeout 1"]
    if address != primary:
        lines.append(f"replicaof {primary[0]} {primary[1]}")
    os.execvp("redis-server", ["redis-server", create_configuration(address, lines)])


def run_sentinel() -> None:
    address, primary = get_member_address("SENTINEL_CLIENT"), get_addresses("STORE_CLIENT")[0]
    lines = [
        f"sentinel announce-ip {address[0]}",
        f"sentinel monitor store {primary[0]} {primary[1]} 2",
        "sentinel down-after-milliseconds store 2000",
        "sentinel failover-timeout store 3000",
        "sentinel parallel-syncs store 2",
    ]
    process = subprocess.Popen(["redis-server", create_configuration(address, lines), "--sentinel"])
    while process.poll() is None:
        try:
            for name, period_ms in SENTINEL_PERIODS_MS.items():
                redis.Redis(*address).execute_command("SENTINEL", "DEBUG", name, period_ms)
            break
        except redis.ConnectionError:
            time.sleep(0.02)
    sys.exit(process.wait())


def check_sentinel() -> None:
    """Exit 0 if this sentinel has discovered every replica and every other sentinel."""
    state = redis.Redis(*get_member_address("SENTINEL_CLIENT")).sentinel_master("store")
    has_replicas = state["num-slaves"] >= len(get_addresses("STORE_CLIENT")) - 1
    sys.exit(0 if has_replicas and state["num-other-sentinels"] >= len(get_addresses("SENTINEL_CLIENT")) - 1 else 1)


if __name__ == "__main__":
    {"store": run_store, "sentinel": run_sentinel, "check-sentinel": check_sentinel}[sys.argv[1]]()
