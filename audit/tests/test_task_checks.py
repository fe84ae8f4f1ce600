"""Tests the checks of lost and repeated tasks, by the method of test_checks."""

from audit.checker.history import Probe, ProbeTopic, Round
from audit.checker.vacuity import check_history_not_vacuous
from audit.tests.fixtures import (
    EFFECT_TIME,
    QUIET_WINDOW_S,
    SLOW_STEP_SCENARIO,
    HistoryTestCase,
    add_event,
    add_experiment_attempt,
    add_lost_task,
    add_stored_call,
    add_task,
    build_effect_call,
    build_fault,
)


class TaskChecksTest(HistoryTestCase):
    def add_lost_main_task(self, run):
        task = add_lost_task(self.history, run, is_main=True)
        add_stored_call(task, build_effect_call(0, "lost"))
        task.exit_times[0] = EFFECT_TIME + 1
        return task

    def test_accepts_lost_main_task_without_quiet_window_that_is_repeated(self):
        self.add_lost_main_task(self.passed)
        self.assert_violations()

    def test_reports_acked_effect_that_lost_task_lacks(self):
        self.add_lost_main_task(self.passed).calls.append(build_effect_call(1, "acked"))
        self.assert_violations("check_acked_attempts_stored")

    def test_reports_pass_after_duplicate_in_lost_task(self):
        add_stored_call(self.add_lost_main_task(self.passed), build_effect_call(0, "second"))
        self.assert_violations("check_no_missed_duplicate", "check_every_repeat_reported")

    def test_reports_duplicate_of_lost_task_that_failing_verdict_omits(self):
        add_stored_call(self.add_lost_main_task(self.failed), build_effect_call(0, "second"))
        self.assert_violations("check_every_repeat_reported")

    def test_reports_pass_whose_last_main_task_is_lost(self):
        self.history.faults.append(build_fault("a0"))
        self.passed.main_task.is_closed = False
        self.passed.verdict["coverage"]["tasks"]["discarded"] += 1
        self.assert_violations("check_pass_needs_sealed_main_task")

    def test_reports_pass_whose_scenario_ran_in_lost_cell(self):
        self.history.faults.append(build_fault("a0", time=EFFECT_TIME + QUIET_WINDOW_S))
        add_event(self.cell, "HarnessFailed", {})
        self.passed.verdict["coverage"]["tasks"]["discarded"] += 1
        self.assert_violations("check_pass_needs_every_scenario", "check_scenario_counts")

    def test_reports_task_lost_after_faults_of_other_nodes(self):
        self.add_lost_main_task(self.passed).agents = {"a2"}
        self.assert_violations("check_lost_task_has_cause")

    def test_reports_task_lost_before_fault_of_its_agent(self):
        self.add_lost_main_task(self.passed).exit_times[0] = EFFECT_TIME - 3
        self.assert_violations("check_lost_task_has_cause")

    def test_reports_repeat_of_sealed_main_task_unless_noise_disturbed_it(self):
        task = add_task(self.passed, is_main=True)
        add_event(task, "HostStalled", {"durationNs": 10**9})
        self.assert_violations("check_sealed_main_task_not_repeated")
        add_event(task, "AgentStalled", {"durationNs": 10**9})
        self.assert_violations()

    def test_accepts_uncounted_scenario_only_of_cell_whose_agent_stalled(self):
        add_experiment_attempt(cell := add_task(self.passed), SLOW_STEP_SCENARIO["experiment"], [])
        self.assert_violations("check_scenario_counts")
        add_event(cell, "AgentStalled", {"durationNs": 10**9}, time_s=QUIET_WINDOW_S)
        self.assert_violations()

    def test_reports_quiet_cell_that_misses_drain_deadline_and_gives_coverage(self):
        add_event(self.cell, "DrainDeadlinePassed", {})
        coverage_checks = ("check_pass_needs_every_scenario", "check_scenario_counts")
        self.assert_violations("check_drain_deadline_excludes_outages", *coverage_checks)

    def test_reports_task_that_verdict_does_not_count(self):
        self.passed.verdict["coverage"]["tasks"]["total"] -= 1
        self.assert_violations("check_task_counts")

    def test_reports_lost_task_that_verdict_does_not_discard(self):
        self.add_lost_main_task(self.passed)
        self.passed.verdict["coverage"]["tasks"]["discarded"] = 0
        self.assert_violations("check_task_counts")

    def test_reports_late_agent_until_it_has_sealed_task(self):
        self.history.late_agents.add("a1")
        add_lost_task(self.history, self.passed)
        self.assert_violations("check_late_agents_get_work")
        add_task(self.passed, agent_name="a1")
        self.assert_violations()

    def test_reports_resumption_with_another_build(self):
        self.history.probes.append(Probe(ProbeTopic.RESUMPTION, "run --engine=other", [64], 0, ""))
        self.assert_violations("check_resumption")

    def test_requires_lost_tasks_and_late_agent_in_agents_round(self):
        self.history.rounds.add(Round.AGENTS)
        self.assertEqual(4, len(list(check_history_not_vacuous(self.history))))
        self.history.late_agents.add("a0")
        add_experiment_attempt(add_lost_task(self.history, self.passed), SLOW_STEP_SCENARIO["experiment"], [])
        for run in (self.passed, self.failed):
            self.add_lost_main_task(run)
        self.assert_violations()
