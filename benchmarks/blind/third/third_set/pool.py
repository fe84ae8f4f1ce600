"""A pool of connections."""

from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from threading import Semaphore
from typing import Generic, Protocol, TypeVar


class Closeable(Protocol):
    def close(self) -> None: ...


_Connection = TypeVar("_Connection", bound=Closeable)


class Pool(Generic[_Connection]):
    def __init__(self, open_connection: Callable[[], _Connection], max_size: int = 100_000) -> None:
        self._open_connection = open_connection
        self._idle_connections: deque[_Connection] = deque()
        self._permits = Semaphore(max_size)

    @contextmanager
    def borrow_connection(self) -> Iterator[_Connection]:
        """After an exception, close this connection and the idle ones, which are probably stale too."""
        with self._permits:
            try:
                connection = self._idle_connections.pop()
            except IndexError:
                connection = self._open_connection()
            try:
                yield connection
            except BaseException:
                connection.close()
                with suppress(IndexError):
                    while True:
                        self._idle_connections.pop().close()
                raise
            self._idle_connections.append(connection)
