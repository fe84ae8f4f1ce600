import json
import socket
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from audit.checker.history_loader import load_exit_times, read_records
from audit.client.recorder import Recorder, find_agent_name
from audit.engine import network
from audit.engine.settings import LOOPBACK, Guarantee, Settings, Variant


class RecorderTest(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.socket_path = self.directory / "recorder"
        self.recorder = self.enterContext(Recorder(self.directory / "hosts.jsonl", self.socket_path))
        self.addCleanup(self.recorder.log.close)

    def test_records_exit_of_host_unless_another_incarnation_runs(self):
        start = {"type": "host-start", "store_id": "store", "host": 2}
        with socket.socket(socket.AF_UNIX) as host:
            host.connect(str(self.socket_path))
            host.sendall(json.dumps(start).encode() + b"\n")
        self.recorder.process_request_thread(*self.recorder.get_request())
        records = read_records(self.directory)
        self.assertEqual([2], list(load_exit_times(records)["store"]))
        records["host-start"].append(start)
        self.assertEqual({}, load_exit_times(records))

    def test_finds_agent_among_ancestors_of_host(self):
        script = "import subprocess; subprocess.run(['sh', '-c', 'echo $$; exec cat'])"
        command = [sys.executable, "-c", script, "agent", "--name", "agent-3"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as agent:
            self.assertEqual("agent-3", find_agent_name(int(agent.stdout.readline())))

    def test_host_without_sandbox_reports_listeners_of_recorder_and_other_run(self):
        self.recorder.publish_listener(LOOPBACK)
        settings = Settings("own", Variant.CORRECT, Guarantee.EXACTLY_ONCE, str(self.socket_path), "", 1, 1)
        with mock.patch.object(network, "RUN_LISTENER_ADDRESS", network.start_listener((LOOPBACK, 0), "other")):
            defects = network.find_network_defects(settings)
        self.assertEqual(["the listener of other is reachable", "the listener of the recorder is reachable"], defects)
