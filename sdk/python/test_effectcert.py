import os
import socket
import unittest
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from multiprocessing import get_context
from threading import Thread
from time import monotonic, sleep
from unittest.mock import Mock

from effectcert import GatewayClient, RefusalError, Schedule, Step, StepFailureError, find_tick_step, serve_host

STEP = Step(stepToken="token", payload="payload", dependsOn=[], gated=False)


class GatewayClientTest(unittest.TestCase):
    def start_gateway(self, *responses: int | str, http_version: str = "HTTP/1.0") -> tuple[GatewayClient, list[str]]:
        """Start a gateway that gives each of the responses in turn, and then 204."""
        requests: list[str] = []
        actions = iter(responses)
        client_ports: set[int] = set()
        self.client_ports = client_ports

        class Handler(BaseHTTPRequestHandler):
            protocol_version = http_version

            def do_POST(self) -> None:
                client_ports.add(self.client_address[1])
                requests.append(f"{self.path} {self.rfile.read(int(self.headers['Content-Length'])).decode()}")
                action = next(actions, 204)
                if isinstance(action, int):
                    self.send_response_only(action)
                    self.end_headers()
                elif action == "hold":
                    self.rfile.read()

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        Thread(target=server.serve_forever).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        os.environ.update(EFFECTCERT_GATEWAY_URL=f"http://127.0.0.1:{server.server_port}", EFFECTCERT_GATEWAY_TOKEN="t")
        return GatewayClient(1), requests

    def test_resends_the_same_bytes_after_each_kind_of_failed_attempt(self) -> None:
        gateway, requests = self.start_gateway(503, 429, "close", "hold")
        gateway.run_step(STEP, "logical")
        self.assertEqual(requests, [requests[0]] * 5)

    def test_does_not_share_an_idle_connection_with_a_forked_process(self) -> None:
        gateway, _ = self.start_gateway(http_version="HTTP/1.1")
        gateway.run_step(STEP, "parent")
        child = get_context("fork").Process(target=gateway.run_step, args=[STEP, "child"])
        child.start()
        child.join()
        self.assertEqual(child.exitcode, 0)
        self.assertGreater(len(self.client_ports), 1)

    def test_does_not_retry_a_refusal(self) -> None:
        gateway, requests = self.start_gateway(410)
        self.assertRaises(RefusalError, gateway.run_step, STEP, "logical")
        self.assertEqual(len(requests), 1)

    def test_fails_the_body_without_an_effect_when_the_gate_answers_409(self) -> None:
        gateway, requests = self.start_gateway(409)
        self.assertRaises(StepFailureError, gateway.run_step, {**STEP, "gated": True}, "logical")
        self.assertEqual(len(requests), 1)

    def test_maps_only_the_ticks_of_a_schedules_steps_to_a_step(self) -> None:
        schedule = Schedule(scheduleId="s", periodSeconds=2, timeZone="UTC", startEpochMs=4000, steps=[STEP])
        steps = [find_tick_step(schedule, due_epoch_ms) for due_epoch_ms in (3999, 4000, 5999, 6000)]
        self.assertEqual(steps, [None, STEP, STEP, None])

    def test_bounds_the_number_of_attempts(self) -> None:
        gateway, requests = self.start_gateway(*[503] * 9)
        self.assertRaises(OSError, gateway.run_step, STEP, "logical")
        self.assertEqual(len(requests), 8)

    def test_reports_a_claim_that_raises_as_lost(self) -> None:
        gateway, requests = self.start_gateway()
        self.assertRaises(ZeroDivisionError, gateway.probe_claim, "d", "logical", lambda: 1 / 0)
        self.assertEqual(requests[1], '/v1/claim-results {"dispatchId": "d", "won": false}')


class ServeHostTest(unittest.TestCase):
    def connect_to_host(self, host: Mock) -> HTTPConnection:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            port = listener.getsockname()[1]
        os.environ["EFFECTCERT_PORT"] = str(port)
        Thread(target=serve_host, args=[host], daemon=True).start()
        connection = HTTPConnection("127.0.0.1", port)
        self.addCleanup(connection.close)
        deadline = monotonic() + 60
        while connection.sock is None:
            try:
                connection.connect()
            except ConnectionRefusedError:
                self.assertLess(monotonic(), deadline)
                sleep(0.01)
        return connection

    def test_answers_a_status_that_json_cannot_encode_with_500(self) -> None:
        connection = self.connect_to_host(Mock(get_status=Mock(return_value={"abandonedSteps": set()})))

        connection.request("GET", "/v1/workflows/a")

        self.assertEqual(connection.getresponse().status, 500)

    def test_routes_the_deletion_of_a_schedule(self) -> None:
        host = Mock(create_schedule=Mock(), delete_schedule=Mock())
        connection = self.connect_to_host(host)

        connection.request("DELETE", "/v1/schedules/a%2Fb")

        self.assertEqual(connection.getresponse().status, 200)
        host.delete_schedule.assert_called_once_with("a/b")
