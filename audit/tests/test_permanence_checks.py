"""Tests the check of the runs with one commanded repeat."""

from audit.checker.checks import find_violations
from audit.checker.history import Round
from audit.checker.permanence import FINALITY_S, check_single_repeat_outcome
from audit.checker.vacuity import check_history_not_vacuous
from audit.engine.settings import COMMANDED_EXECUTION_ID, Guarantee, Variant
from audit.tests.fixtures import HistoryTestCase, add_stored_call, build_effect_call, build_fault, change_workload

REPEAT_TIME = 50.0


class PermanenceTest(HistoryTestCase):
    def setUp(self):
        super().setUp()
        self.history.faults = []
        change_workload(self.passed, variant=Variant.SINGLE_REPEAT, guarantee=Guarantee.EFFECTIVELY_ONCE)

    def add_repeat(self):
        add_stored_call(self.passed.main_task, build_effect_call(0, COMMANDED_EXECUTION_ID, REPEAT_TIME))

    def list_allowed_outcomes(self):
        allowed = []
        for outcome in ("pass", "fail", "blocked", "runner_blocked"):
            self.passed.verdict["outcome"] = outcome
            if not list(check_single_repeat_outcome(self.history, self.passed)):
                allowed.append(outcome)
        return allowed

    def test_expects_pass_without_repeat(self):
        self.assertEqual(self.list_allowed_outcomes(), ["pass"])

    def test_expects_failure_despite_later_fault_limit_and_cancellation(self):
        self.add_repeat()
        later_time = REPEAT_TIME + FINALITY_S + 3
        self.history.faults.append(build_fault("a0", time=later_time))
        self.passed.limit_time = self.passed.cancel_time = later_time
        self.assertEqual(self.list_allowed_outcomes(), ["fail"])

    def test_allows_no_pass_if_agent_fails_just_after_repeat(self):
        self.add_repeat()
        self.history.faults.append(build_fault("a0", time=REPEAT_TIME + 3))
        self.assertEqual(self.list_allowed_outcomes(), ["fail", "runner_blocked"])

    def test_reports_pass_after_repeat(self):
        self.add_repeat()
        self.assertIn("check_single_repeat_outcome", [entry.check_name for entry in find_violations(self.history)])

    def test_reports_passing_rerun_that_omits_repeat(self):
        add_stored_call(self.failed.main_task, build_effect_call(0, COMMANDED_EXECUTION_ID, REPEAT_TIME))
        self.failed.rerun_id = self.passed.run_id
        names = [entry.check_name for entry in find_violations(self.history)]
        self.assertIn("check_rerun_names_undecided_finding", names)

    def test_reports_round_without_proven_repeat(self):
        self.history.rounds = {Round.REPEATS}
        self.assertEqual(len(list(check_history_not_vacuous(self.history))), 3)
