"""The host's side of the commands for the variant `single-repeat`."""

import contextlib
import signal
import socket
import threading
import time
from collections.abc import Callable
from pathlib import Path

from .executor import Executor
from .settings import Command, Settings, get_command_socket, is_in_cell

POLL_INTERVAL_S = 0.1
# The default limit of a run is 4,096 threads and 256 for each host on the agent.
LIMIT_THREAD_COUNT = 7000


def poll_commands(settings: Settings, executor: Executor) -> None:
    repeat_command = Command.REPEAT_IN_CELL if is_in_cell() else Command.REPEAT_IN_MAIN
    while True:
        time.sleep(POLL_INTERVAL_S)
        if executor.has_settled_step():
            _obey_command(settings, repeat_command, executor.repeat_settled_step)
        if not is_in_cell():
            _obey_command(settings, Command.EXCEED_LIMIT, _exceed_thread_limit)


def _obey_command(settings: Settings, command: Command, action: Callable[[], None]) -> None:
    """The audit answers only the first connection, and takes its close for the end of `action`."""
    path = get_command_socket(Path(settings.recorder_socket), settings.submission, command)
    with socket.socket(socket.AF_UNIX) as connection, contextlib.suppress(OSError):
        connection.connect(str(path))
        if connection.recv(1):
            action()


def _exceed_thread_limit() -> None:
    # The kernel's own limit may refuse the last threads.
    with contextlib.suppress(RuntimeError):
        for _ in range(LIMIT_THREAD_COUNT):
            threading.Thread(target=signal.pause, daemon=True).start()
