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
        self.stream_path = self.directory / "agent0-lane0-shard0.stream"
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
        self.assertEqual((2, [], []), (len(bundle.records), bundle.alterations, bundle.defects))

    def test_accepts_unclosed_stream_only_of_dropped_cell_agent(self):
        drop = encode_event(0, "AgentDropped", fields=b'{"agent": 1}')
        for first_record, cell_agent_count, defect_count in ((drop, 1, 0), (drop, 0, 2), (FIRST, 1, 2)):
            write_bundle(self.directory, [[first_record, SEALED]], agent_count=2, cell_agent_count=cell_agent_count)
            self.assertEqual(defect_count, len(read_bundle(self.directory).defects))

    def test_accepts_final_confirmation_only_of_cell_agent_without_gap(self):
        confirmation = encode_event(1, "SealConfirmed")
        for first_record, cell_agent_count, defect_count in ((FIRST, 1, 0), (FIRST, 0, 2), (b"", 1, 2)):
            batches = [[first_record + confirmation]]
            write_bundle(self.directory, batches, is_closed=False, cell_agent_count=cell_agent_count)
            self.assertEqual(defect_count, len(read_bundle(self.directory).defects))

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

    def test_reports_unclosed_stream_as_defect(self):
        write_bundle(self.directory, [[FIRST, SEALED]], is_closed=False)
        self.assert_defect("agent0-lane0-shard0 is not closed at its seal")

    def test_reports_sequence_gap_as_defect(self):
        write_bundle(self.directory, [[SEALED]])
        self.assert_defect("agent 0 has a gap")

    def test_reports_missing_seal_record_as_defect(self):
        write_bundle(self.directory, [[FIRST]])
        self.assert_defect("agent 0 has a gap")
