"""JSON over HTTP on loopback."""

import json
import sys
from collections import deque
from collections.abc import Callable
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler
from socketserver import ThreadingTCPServer
from threading import Thread
from typing import Any

JsonObject = dict[str, Any]
Response = tuple[int, object]
Router = Callable[[str, JsonObject], Response]

LOOPBACK_ADDRESS = "127.0.0.1"


class RefusedError(Exception):
    """The response has a status that must not be retried."""


class JsonClient:
    """A thread-safe client. Without keep_alive, each request opens a connection."""

    def __init__(self, port: int, headers: dict[str, str] | None = None, keep_alive: bool = False) -> None:
        self.port = port
        self.headers = {"Content-Type": "application/json", **(headers or {})}
        self.pool_size = 4 if keep_alive else 0
        self.pool: deque[HTTPConnection] = deque()

    def acquire_connection(self, timeout: float | None) -> HTTPConnection:
        try:
            connection = self.pool.pop()
        except IndexError:
            return HTTPConnection(LOOPBACK_ADDRESS, self.port, timeout=timeout)
        connection.sock.settimeout(timeout)
        return connection

    def post_json(self, path: str, body: JsonObject, timeout: float | None = None) -> Any:
        """Return the response body. OSError means that the outcome is unknown."""
        connection = self.acquire_connection(timeout)
        try:
            connection.request("POST", path, json.dumps(body).encode(), self.headers)
            response = connection.getresponse()
            content = response.read()
        except (OSError, HTTPException) as error:
            connection.close()
            self.pool.clear()
            if isinstance(error, OSError):
                raise
            raise ConnectionError(f"POST {path} returned an incomplete response") from error
        if len(self.pool) < self.pool_size and not response.will_close:
            self.pool.append(connection)
        else:
            connection.close()
        if response.status >= 300:
            error_type = OSError if response.status == 429 or response.status >= 500 else RefusedError
            raise error_type(f"POST {path} returned {response.status}: {content!r}")
        return json.loads(content or b"null")


class JsonServer(ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 1024

    def handle_error(self, request: Any, client_address: Any) -> None:
        """Log every exception except a connection failure."""
        if not isinstance(sys.exception(), ConnectionError):
            super().handle_error(request, client_address)


def create_server(port: int, route_request: Router) -> JsonServer:
    """Bind port. An exception from route_request closes the connection without a response."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True
        wbufsize = -1

        def do_POST(self) -> None:
            length = int(self.headers.get("Content-Length", 0))
            request = self.rfile.read(length)
            if len(request) < length:
                raise ConnectionError(f"expected {length} bytes, but read {len(request)}")
            status, body = route_request(self.path, json.loads(request or b"{}"))
            content = b"" if status == 204 else json.dumps(body).encode()
            self.send_response_only(status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST

    return JsonServer((LOOPBACK_ADDRESS, port), Handler)


def start_thread(target: Callable[..., object], *arguments: object) -> None:
    Thread(target=target, args=arguments, daemon=True).start()
