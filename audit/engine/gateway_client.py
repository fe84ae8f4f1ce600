"""Calls the gateway, and sends a record to the recorder before each request and after each response."""

import http.client
import itertools
import json
import os
import queue
import socket
import threading
import time
import uuid
from http import HTTPStatus
from urllib.parse import urlsplit

from .real_clock import read_real_time
from .sandbox import find_sandbox_defects
from .settings import ACK_TIMEOUT_S, JsonObject, Settings

# The last timeouts are long so that a host makes progress when every ack is slow.
ATTEMPT_TIMEOUTS_S = (ACK_TIMEOUT_S,) * 4 + (60.0,) * 4
RETRY_DELAY_S = 0.1


class GatewayClient:
    """Records go to a socket because a host's log directory is lost with its agent's disk."""

    def __init__(self, settings: Settings, store_id: str) -> None:
        self._address = urlsplit(os.environ["EFFECTCERT_GATEWAY_URL"]).netloc
        self._headers = {
            "Authorization": f"Bearer {os.environ['EFFECTCERT_GATEWAY_TOKEN']}",
            "Content-Type": "application/json",
        }
        self._sender = {
            "submission": settings.submission,
            "store_id": store_id,
            "host": int(os.environ["EFFECTCERT_HOST_ID"]),
            "incarnation": int(os.environ["EFFECTCERT_INCARNATION"]),
        }
        self._process_id = uuid.uuid4().hex[:12]
        self._request_numbers = itertools.count()
        self._idle_connections: queue.LifoQueue[http.client.HTTPConnection] = queue.LifoQueue()
        self._recorder = socket.socket(socket.AF_UNIX)
        self._recorder.connect(settings.recorder_socket)
        self._recorder_lock = threading.Lock()
        self._send_record({"type": "host-start", "defects": find_sandbox_defects(settings)} | self._sender)

    def deliver_effect(self, effect: JsonObject) -> bool:
        """Returns whether an attempt of `effect` was acknowledged."""
        for timeout_s in ATTEMPT_TIMEOUTS_S:
            status = self.post_request("/v1/effects", effect, timeout_s)
            if status not in (None, HTTPStatus.TOO_MANY_REQUESTS, HTTPStatus.SERVICE_UNAVAILABLE):
                return status == HTTPStatus.NO_CONTENT
            time.sleep(RETRY_DELAY_S)
        return False

    def post_request(self, path: str, body: JsonObject, timeout_s: float | None = None) -> int | None:
        """Returns the response's status, or None after a timeout or a connection error."""
        request_id = f"{self._process_id}-{next(self._request_numbers)}"
        try:
            connection = self._idle_connections.get_nowait()
        except queue.Empty:
            connection = http.client.HTTPConnection(self._address)
        self._send_record({"type": "gateway-request", "id": request_id, "path": path, "body": body} | self._sender)
        status = None
        try:
            connection.request("POST", path, json.dumps(body, ensure_ascii=False).encode(), self._headers)
            connection.sock.settimeout(timeout_s)
            response = connection.getresponse()
            status = response.status
            response.read()
            self._idle_connections.put(connection)
        except (OSError, http.client.HTTPException):
            connection.close()
        self._send_record({"type": "gateway-response", "id": request_id, "status": status})
        return status

    def _send_record(self, record: JsonObject) -> None:
        line = json.dumps(record | {"time": read_real_time()}).encode() + b"\n"
        with self._recorder_lock:
            self._recorder.sendall(line)
