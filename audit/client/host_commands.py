"""Gives one command to one host of a submission."""

import contextlib
import socket
from collections.abc import Callable
from pathlib import Path

from audit.client.recorder import find_peer_agent

ACCEPT_TIMEOUT_S = 0.2


def command_host(socket_path: Path, has_run_ended: Callable[[], bool]) -> str | None:
    """Returns the agent of the host once that has obeyed, or None if the run ends before any host is ready to."""
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(socket_path))
        socket_path.chmod(0o666)
        listener.listen()
        listener.settimeout(ACCEPT_TIMEOUT_S)
        while not has_run_ended():
            # A host may be killed at any moment.
            with contextlib.suppress(TimeoutError, BrokenPipeError), listener.accept()[0] as connection:
                agent = find_peer_agent(connection)
                connection.sendall(b"1")
                with contextlib.suppress(ConnectionResetError):
                    connection.recv(1)
                return agent
    return None
