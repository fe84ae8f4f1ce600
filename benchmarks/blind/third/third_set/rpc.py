"""Calls between a server that pushes and its hosts: JSON over HTTP, with the method's name as the path."""

import json
from collections.abc import Callable, Mapping
from contextlib import suppress
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from .environment import Address
from .pool import Pool
from .store import StoreError


class RpcClient:
    def __init__(self, address: Address) -> None:
        self._pool = Pool(lambda: HTTPConnection(*address, timeout=1))

    def call_method(self, timeout_seconds: float | None, name: str, *arguments: object) -> Any:
        """Raise StoreError if the call fails, in which case it may or may not have run."""
        try:
            with self._pool.borrow_connection() as connection:
                connection.request("POST", f"/{name}", json.dumps(arguments).encode())
                connection.sock.settimeout(timeout_seconds)
                response = connection.getresponse()
                content = response.read()
        except (OSError, HTTPException) as error:
            raise StoreError(f"{name} failed: {error!r}") from error
        if response.status != 200:
            raise StoreError(f"{name} returned {response.status}: {content!r}")
        return json.loads(content)


def serve_methods(address: Address, methods: Mapping[str, Callable[..., object]]) -> None:
    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def handle(self) -> None:
            with suppress(ConnectionError):
                super().handle()

        def do_POST(self) -> None:
            request = self.rfile.read(int(self.headers["Content-Length"]))
            try:
                status, result = 200, methods[self.path[1:]](*json.loads(request))
            except Exception as error:
                status, result = 503, repr(error)
            content = json.dumps(result).encode()
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

    class Server(ThreadingHTTPServer):
        request_queue_size = 1024

    Server(address, Handler).serve_forever()
