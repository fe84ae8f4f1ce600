import tempfile
import unittest
from pathlib import Path

from audit.checker.bundle import compute_digest, read_bundle
from audit.checker.crc32c import compute_crc32c
from audit.checker.stream_reader import Attempt, RecordDecoder
from audit.tests.fixtures import encode_event, write_bundle

FIRST = encode_event(0, "PhaseStarted")
SEALED = encode_event(1, "Sealed")


class BundleTest(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.stream_path = self.directory / "task-7/agent0-lane0-shard0.stream"
        write_bundle(self.directory, [[FIRST, SEALED]])

    def assert_alteration(self, expected):
        self.assertIn(expected, "".join(read_bundle(self.directory).alterations))

    def assert_defect(self, expected):
        bundle = read_bundle(self.directory)
        self.assertEqual(([], [expected]), (bundle.alterations, bundle.defects))

    def test_computes_standard_crc32c_check_value(self):
        self.assertEqual(0xE3069283, compute_crc32c(b"123456789"))

    def test_decodes_both_string_encodings(self):
        record = RecordDecoder(bytes.fromhex("01 02 d804 06  08 01 02  02e9 030394 07d835dd21 0270")).read_record()
        self.assertEqual((1, 300, 3, {"step": 4}), (record.agent, record.sequence, record.time_ns, record.event))
        self.assertEqual(Attempt(-1, 1, "\u00e9", "\u0394", "\U0001d521", "p"), record.attempt)

    def test_decodes_event_of_cell(self):
        record = RecordDecoder(bytes.fromhex("12 02 04 06  0a  0241 047b7d")).read_record()
        self.assertEqual((5, "A", {}), (record.cell, record.type_name, record.event))

    def test_counts_record_in_two_shards_once(self):
        write_bundle(self.directory, [[FIRST], [SEALED + FIRST]])
        bundle = read_bundle(self.directory)
        self.assertEqual((2, [], []), (len(bundle.tasks[0].records), bundle.alterations, bundle.defects))

    def test_reads_unclosed_task_with_gap_as_lost(self):
        self.assertFalse(read_bundle(self.directory).tasks[0].is_lost)
        write_bundle(self.directory, [[SEALED]], is_closed=False)
        bundle = read_bundle(self.directory)
        self.assertEqual((True, [], []), (bundle.tasks[0].is_lost, bundle.alterations, bundle.defects))

    def test_reports_index_that_calls_lost_task_closed(self):
        write_bundle(self.directory, [[FIRST]], is_closed=False)
        index_path = self.directory / "seals.json"
        index_path.write_text(index_path.read_text().replace('"closedByWriter": false', '"closedByWriter": true'))
        self.assert_alteration("does not end where the index says")

    def test_reports_changed_byte(self):
        self.stream_path.write_bytes(self.stream_path.read_bytes().replace(b"Sealed", b"Healed"))
        self.assert_alteration("checksum")

    def test_reports_changed_schedule(self):
        (self.directory / "schedule.json").write_bytes(b"[]")
        self.assert_alteration("schedule.json does not match")
        self.assertEqual(compute_digest(b"[]"), read_bundle(self.directory).schedule_digest)

    def test_reports_removed_first_batch(self):
        self.stream_path.write_bytes(self.stream_path.read_bytes()[65 + len(FIRST) :])
        self.assert_alteration("hash chain")

    def test_reports_removed_last_batch(self):
        self.stream_path.write_bytes(self.stream_path.read_bytes()[:-65])
        self.assert_alteration("does not end where the index says")

    def test_reports_record_id_twice_in_one_stream(self):
        write_bundle(self.directory, [[FIRST, FIRST, SEALED]])
        self.assert_alteration("twice")

    def test_reports_different_records_with_one_id(self):
        write_bundle(self.directory, [[FIRST, SEALED], [encode_event(0, "PhaseStarted", time_ns=1)]])
        self.assert_alteration("differs between streams")

    def test_reports_lost_task_without_seal_as_defect(self):
        write_bundle(self.directory, [[FIRST]], is_closed=False, has_seals=False)
        self.assert_defect("task-7/agent0-lane0-shard0.stream does not end at its seal")

    def test_reports_sequence_gap_as_defect(self):
        write_bundle(self.directory, [[SEALED]])
        self.assert_defect("agent 0 of task 7 has a gap")

    def test_reports_missing_seal_record_as_defect(self):
        write_bundle(self.directory, [[FIRST]])
        self.assert_defect("agent 0 of task 7 has a gap")
