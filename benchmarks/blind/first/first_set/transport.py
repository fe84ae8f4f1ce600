"""JSON over HTTP/1.1 on loopback, and background tasks."""

import asyncio
import json
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import closing, suppress
from http import HTTPStatus
from typing import Any, TypeVar

JsonObject = dict[str, Any]
Response = tuple[int, Any]
Router = Callable[[str, JsonObject], Awaitable[Response]]
Result = TypeVar("Result")

LOOPBACK_ADDRESS = "127.0.0.1"

# The event loop holds only weak references to tasks.
background_tasks: set[asyncio.Task[Any]] = set()


class RetryableStatusError(OSError):
    """The response had status 429 or 5xx."""


class RefusalError(Exception):
    """The response had an error status that forbids a retry."""


def start_task(coroutine: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
    task = asyncio.create_task(coroutine)
    background_tasks.add(task)
    task.add_done_callback(background_tasks.discard)
    return task


async def wait_for_first(*coroutines: Coroutine[Any, Any, Result]) -> Result:
    """Return the result of the first of coroutines to finish, and cancel the others."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    finished_tasks, pending_tasks = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    for task in pending_tasks:
        task.cancel()
    return finished_tasks.pop().result()


async def read_message(reader: asyncio.StreamReader) -> tuple[str, dict[str, str], bytes]:
    """Return the path or status of the start line, the lower-case headers and the body."""
    try:
        start_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode("latin-1").strip().split("\r\n")
        headers = {name: value.strip() for name, _, value in (line.lower().partition(":") for line in lines)}
        body = await reader.readexactly(int(headers.get("content-length", 0)))
        if headers.get("transfer-encoding") == "chunked":
            while chunk_size := int(await reader.readuntil(b"\r\n"), 16):
                body += (await reader.readexactly(chunk_size + 2))[:-2]
            await reader.readexactly(2)
    except asyncio.IncompleteReadError as error:
        raise ConnectionResetError("the connection closed before the end of the HTTP message") from error
    return start_line.split()[1], headers, body


def encode_message(head: str, body: object) -> bytes:
    if body is None:
        return f"{head}\r\n\r\n".encode()
    content = json.dumps(body)
    return f"{head}\r\nContent-Type: application/json\r\nContent-Length: {len(content)}\r\n\r\n{content}".encode()


async def start_server(port: int, route_request: Router) -> asyncio.Server:
    """Serve route_request(path, body). An OSError from it closes the connection without a response."""

    async def serve_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError, asyncio.CancelledError):
            headers: dict[str, str] = {}
            while headers.get("connection") != "close":
                path, headers, content = await read_message(reader)
                status, body = await route_request(path, json.loads(content or b"{}"))
                writer.write(encode_message(f"HTTP/1.1 {status} {HTTPStatus(status).phrase}", body))
                await writer.drain()

    def accept_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        start_task(serve_connection(reader, writer))

    return await asyncio.start_server(accept_connection, LOOPBACK_ADDRESS, port, backlog=1024)


class HttpClient:
    """A connection pool in which each request has exclusive use of a connection."""

    max_idle_connections = 16

    def __init__(self, port: int, bearer_token: str = "") -> None:
        self.port = port
        self.headers = f"Host: {LOOPBACK_ADDRESS}:{port}"
        if bearer_token:
            self.headers += f"\r\nAuthorization: Bearer {bearer_token}"
        self.idle_connections: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []

    async def acquire_connection(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        while self.idle_connections:
            reader, writer = self.idle_connections.pop()
            if not reader.at_eof() and not writer.is_closing():
                return reader, writer
            writer.close()
        return await asyncio.open_connection(LOOPBACK_ADDRESS, self.port)

    async def send_request(self, path: str, body: JsonObject | None = None, timeout: float | None = None) -> Any:
        """POST body, or GET if it is None. An OSError, which includes TimeoutError, leaves the outcome unknown."""
        method = "GET" if body is None else "POST"
        async with asyncio.timeout(timeout):
            reader, writer = await self.acquire_connection()
            try:
                writer.write(encode_message(f"{method} {path} HTTP/1.1\r\n{self.headers}", body))
                status, headers, content = await read_message(reader)
            except BaseException:
                writer.close()
                raise
        if headers.get("connection") == "close" or len(self.idle_connections) >= self.max_idle_connections:
            writer.close()
        else:
            self.idle_connections.append((reader, writer))
        if not status.startswith("2"):
            error_class = RetryableStatusError if status.startswith(("429", "5")) else RefusalError
            raise error_class(f"{method} {path} returned {status}: {content!r}")
        return json.loads(content or b"null")

    async def retry_request(self, path: str, body: JsonObject | None = None, timeout: float | None = None) -> Any:
        """Repeat an idempotent request until it succeeds or is refused."""
        while True:
            with suppress(OSError):
                return await self.send_request(path, body, timeout)
            await asyncio.sleep(0.1)
