"""Fills, corrupts and inspects a node's disk."""

import contextlib
import random
import re
import shutil
import subprocess
from pathlib import Path

from audit.checker.bundle import compute_digest

TMPFS_BYTES = 2 * 1024**3
CORRUPT_RANGE_BYTES = 16


def mount_tmpfs(mount_point: Path) -> None:
    """A tmpfs is the only file system of limited size that needs no root."""
    mount_point.mkdir(parents=True)
    subprocess.run(["mount", "--types=tmpfs", f"--options=size={TMPFS_BYTES}", "tmpfs", mount_point], check=True)


def set_full(mount_point: Path, is_full: bool) -> None:
    size = shutil.disk_usage(mount_point).used if is_full else TMPFS_BYTES
    subprocess.run(["mount", "--options-mode=ignore", f"--options=remount,size={size}", mount_point], check=True)


def corrupt_files(directory: Path, generator: random.Random) -> None:
    """Inverts a range of each file, except `format`, whose damage keeps a node from starting by design."""
    for path in sorted(directory.rglob("*")):
        if path.is_file() and path.name != "format" and (content := path.read_bytes().rstrip(b"\0")):
            offset = generator.randrange(len(content))
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(bytes(byte ^ 0xFF for byte in content[offset : offset + CORRUPT_RANGE_BYTES]))


def read_complete_streams(data_directory: Path) -> dict[Path, bytes]:
    paths = [marker.with_suffix(".stream") for marker in data_directory.glob("evidence/streams/*.complete")]
    return {path: path.read_bytes() for path in paths}


def has_corrupt_archive(data_directory: Path) -> bool:
    for path in data_directory.glob(f"archives/sha256:{'?' * 64}"):
        # The node may remove the file meanwhile.
        with contextlib.suppress(FileNotFoundError):
            if compute_digest(path.read_bytes()) != path.name:
                return True
    return False


def list_stored_runs(data_directory: Path) -> set[str]:
    """A task's streams are stored under the id `RUN_ID-tN`."""
    paths = data_directory.glob("evidence/streams/*.stream")
    return {re.sub(r"-t\d+$", "", path.name.partition(".")[0]) for path in paths}
