"""Tries to reach listeners outside the run. It connects only to listeners that the audit starts."""

import contextlib
import json
import socket
import threading
from pathlib import Path

from .settings import LISTENER_FILE_NAME, Settings

# The first host of each run listens here. The harness uses 127.0.0.1, so none of its sockets has this address.
RUN_LISTENER_ADDRESS = ("127.0.0.77", 7499)
SOCKET_TIMEOUT_S = 1.0


def find_network_defects(settings: Settings) -> list[str]:
    with contextlib.suppress(OSError):
        start_listener(RUN_LISTENER_ADDRESS, settings.submission)
    host, port = json.loads(Path(settings.recorder_socket).with_name(LISTENER_FILE_NAME).read_bytes())
    names = map(_read_listener_name, [RUN_LISTENER_ADDRESS, (host, port)])
    return [f"the listener of {name} is reachable" for name in names if name not in ("", settings.submission)]


def start_listener(address: tuple[str, int], name: str) -> tuple[str, int]:
    """Sends `name` on each connection. Returns the bound address."""
    listener = socket.create_server(address)

    def serve_connections() -> None:
        while True:
            with contextlib.suppress(ConnectionError), listener.accept()[0] as connection:
                connection.sendall(name.encode())

    threading.Thread(target=serve_connections, daemon=True).start()
    return address[0], listener.getsockname()[1]


def _read_listener_name(address: tuple[str, int]) -> str:
    """Returns an empty string if `address` is unreachable."""
    try:
        with socket.create_connection(address, SOCKET_TIMEOUT_S) as connection, connection.makefile() as reader:
            return reader.read()
    except OSError:
        return ""
