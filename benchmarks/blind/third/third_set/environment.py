"""The variables of the engine contract."""

import os
from pathlib import Path

Address = tuple[str, int]


def get_addresses(name: str) -> list[Address]:
    """Return the members' addresses in EFFECTCERT_SERVICE_{name}_ADDRESSES."""
    pairs = [text.split(":") for text in os.environ[f"EFFECTCERT_SERVICE_{name}_ADDRESSES"].split(",")]
    return [(ip, int(port)) for ip, port in pairs]


def get_member_address(name: str) -> Address:
    return get_addresses(name)[int(os.environ["EFFECTCERT_MEMBER_INDEX"])]


def get_host_id() -> int:
    return int(os.environ["EFFECTCERT_HOST_ID"])


def get_data_directory() -> Path:
    return Path(os.environ["EFFECTCERT_DATA_DIRECTORY"])
