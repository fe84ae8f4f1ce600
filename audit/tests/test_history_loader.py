import json
import tempfile
import unittest
from pathlib import Path

from audit.checker.finality import check_reads_never_change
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
