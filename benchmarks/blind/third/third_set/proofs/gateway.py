"""A mock gateway that records effects, and holds gate entries and acks on request."""

import json
from collections import defaultdict
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

from effectcert import Effect

from .node import require_condition, wait_for_condition

GATE = "/v1/gate-entries"
EFFECT = "/v1/effects"


class Gateway:
    def __init__(self) -> None:
        self.effects: list[Effect] = []
        self.held_requests: set[tuple[str, str]] = set()
        """The path and the step token of each request whose response is withheld."""
        self.sender_ids: defaultdict[tuple[str, str], list[int]] = defaultdict(list)
        gateway = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                if self.path == EFFECT:
                    gateway.effects.append(body)
                request = (self.path, body.get("stepToken", ""))
                gateway.sender_ids[request].append(int(self.headers["Authorization"].removeprefix("Bearer ")))
                wait_for_condition(lambda: request not in gateway.held_requests, 120)
                with suppress(ConnectionError):
                    self.send_response_only(204)
                    self.send_header("Connection", "close")
                    self.end_headers()

        self.server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        Thread(target=self.server.serve_forever, daemon=True).start()

    def wait_for_request(self, path: str, step_token: str) -> int:
        """Return the id of the host that sent the first such request."""
        require_condition(f"{path} of {step_token}", lambda: self.sender_ids[path, step_token])
        return self.sender_ids[path, step_token][0]

    def close(self) -> None:
        self.held_requests.clear()
        self.server.shutdown()
        self.server.server_close()
