"""HTTP requests to a lab's coordinators, as docs/lab.md specifies them."""

import http.client
import json
import ssl
import threading
import time
from collections.abc import Callable
from http import HTTPStatus
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

from audit.client.record_log import RecordLog

SOCKET_TIMEOUT_S = 3.0
RETRY_TIMEOUT_S = 180.0


class Response(NamedTuple):
    sent_time: float
    status: int
    content: bytes


class HttpClient(threading.local):
    """Each thread keeps its connections, since a TLS handshake for each poll costs a coordinator a third of a core."""

    def __init__(self, token: str, context: ssl.SSLContext) -> None:
        self._headers = {"Authorization": f"Bearer {token}"}
        self._context = context
        self._connections: dict[str, http.client.HTTPConnection] = {}

    def send_request(self, method: str, url: str, body: bytes | None = None) -> Response | None:
        """Returns None after a timeout or a connection error, as in the first request after a server's restart."""
        parts = urlsplit(url)
        connection = self._connections.pop(parts.netloc, None) or (
            http.client.HTTPSConnection(parts.netloc, timeout=SOCKET_TIMEOUT_S, context=self._context)
            if parts.scheme == "https"
            else http.client.HTTPConnection(parts.netloc, timeout=SOCKET_TIMEOUT_S)
        )
        sent_time = time.time()
        try:
            connection.request(method, url.partition(parts.netloc)[2], body, self._headers)
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException):
            connection.close()
            return None
        self._connections[parts.netloc] = connection
        return Response(sent_time, response.status, content)


class LabApi:
    def __init__(self, client_file: Path, log: RecordLog, token: str | None = None) -> None:
        """`token` replaces the token of `client_file`."""
        client = json.loads(client_file.read_bytes())
        self.urls: list[str] = client["urls"]
        context = ssl.create_default_context(cadata=client.get("certificateAuthority"))
        self._http = HttpClient(token or client["token"], context)
        self._log = log

    def call_coordinator(self, url: str, path: str, body: bytes | None = None) -> Response | None:
        """Sends a GET, or a POST of `body`, and records an error. Returns None if the coordinator is unavailable."""
        response = self._send_request("GET" if body is None else "POST", url, path, body)
        if response and response.status >= HTTPStatus.BAD_REQUEST:
            self.record_error(path, response)
        return response

    def record_error(self, path: str, response: Response) -> None:
        self._log.append_record("api-error", path=path, status=response.status, body=response.content.decode())

    def call_until_success(self, path: str, body: bytes | None = None) -> Response:
        def call(url: str) -> Response | None:
            response = self.call_coordinator(url, path, body)
            return response if response and response.status < HTTPStatus.MULTIPLE_CHOICES else None

        return self._try_coordinators(f"a request for {path} succeeds", call)

    def call_until_response(self, method: str, path: str, body: bytes | None = None) -> Response:
        """Returns the first response other than 503. An error is not recorded, because the caller may expect it."""
        description = f"{method} {path} gets a response"
        return self._try_coordinators(description, lambda url: self._send_request(method, url, path, body))

    def _try_coordinators(self, description: str, call: Callable[[str], Response | None]) -> Response:
        return self._log.wait_until(
            description, lambda: next(filter(None, map(call, self.urls)), None), RETRY_TIMEOUT_S
        )

    def _send_request(self, method: str, url: str, path: str, body: bytes | None) -> Response | None:
        response = self._http.send_request(method, f"{url}/api/v1{path}", body)
        return response if response and response.status != HTTPStatus.SERVICE_UNAVAILABLE else None
