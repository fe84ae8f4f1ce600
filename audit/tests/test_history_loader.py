import json
import tempfile
import unittest
from pathlib import Path

from audit.checker.finality import check_reads_never_change
from audit.checker.history import Round
from audit.checker.history_loader import load_history


class HistoryLoaderTest(unittest.TestCase):
    def test_missing_public_key_raises_error(self):
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (directory / "faults.jsonl").write_text(json.dumps({"type": "topology", "shards": [], "agents": []}))
        with self.assertRaisesRegex(FileNotFoundError, r"public-key\.pem"):
            load_history(directory)

    def test_reports_published_run_that_is_running_again(self):
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (directory / "public-key.pem").touch()
        bodies = [{"state": "published", "progress": {"outcome": "pass"}}, {"state": "running"}]
        records = [{"type": "topology", "shards": [], "agents": []}] + [
            {"type": "status", "run_id": "run", "body": body, "sent_time": index, "time": index}
            for index, body in enumerate(bodies)
        ]
        (directory / "client.jsonl").write_text("\n".join(map(json.dumps, records)))
        violations = check_reads_never_change(load_history(directory))
        self.assertEqual(["outcome", "ended"], [violation.split()[0] for violation in violations])

    def test_partial_history_ends_at_last_checkpoint_but_keeps_timeouts(self):
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (directory / "public-key.pem").touch()
        cancelled = {"type": "status", "body": {"cancelRequested": True, "cancelledBy": "audit"}, "sent_time": 0}
        records = [
            {"type": "topology", "shards": [], "agents": [], "time": 0},
            {"type": "rounds", "names": ["slow-disk", "cancellations"], "time": 0},
            cancelled | {"run_id": "early", "time": 1},
            {"type": "checkpoint", "completed_rounds": ["slow-disk"], "time": 2},
            cancelled | {"run_id": "late", "time": 3},
            {"type": "timeout", "condition": "every run has ended", "time": 4},
        ]
        (directory / "client.jsonl").write_text("\n".join(map(json.dumps, records)) + '\n{"type": "sta')
        history = load_history(directory, is_partial=True)
        self.assertEqual({Round.SLOW_DISK}, history.rounds)
        self.assertEqual({"early": {"audit"}}, history.cancellers_by_run)
        self.assertEqual(["every run has ended"], history.timeouts)
