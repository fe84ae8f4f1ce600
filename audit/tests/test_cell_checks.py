"""Tests the checks of cells and experiments, by the method of test_checks."""

from copy import deepcopy

from audit.checker.history import Probe, ProbeTopic, Round
from audit.checker.vacuity import check_history_not_vacuous
from audit.engine.settings import Guarantee, Variant
from audit.tests.fixtures import (
    EFFECT_TIME,
    QUIET_WINDOW_S,
    HistoryTestCase,
    add_cell_call,
    add_event,
    add_experiment_attempt,
    build_effect_call,
    build_fault,
    build_requirement,
    build_run,
    change_workload,
    list_applied_events,
)

BASE = {"workflow": {"stepCount": 2, "firstTestedStep": 0}, "injections": []}
GATE = {"kind": "gate", "step": 0}
REPLY = {"kind": "reply", "step": 1}
EXPERIMENT = BASE | {"injections": [{"point": GATE, "action": "crash-host"}]}
FAULT_DECLARATION = ("FaultDeclared", {"fault": {"id": 0}})
LANDED_EVENTS = [FAULT_DECLARATION, ("FaultLanded", {"fault": 0}), *list_applied_events(1)]
CELL_AGENT = 1


class CellChecksTest(HistoryTestCase):
    def require_experiment(self, experiment=EXPERIMENT):
        add_event(self.passed, "ExperimentsPlanned", {"experiments": [experiment], "required": True}, cell=1)

    def add_attempt(self, events=LANDED_EVENTS, experiment=EXPERIMENT, agent=0):
        self.require_experiment(experiment)
        add_experiment_attempt(self.passed, experiment, events, agent, cell=2 + agent)

    def add_trace(self, points, **fields):
        change_workload(self.passed, experiment_percent=100)
        add_event(self.passed, "TracesPlanned", {"bases": [BASE]}, cell=1)
        add_event(self.passed, "WorkflowTraced", {"trace": {"base": BASE, "points": points} | fields}, cell=1)

    def drop_cell_agent(self):
        add_event(self.passed, "AgentDropped", {"agent": CELL_AGENT})

    def test_reports_pass_until_required_experiment_has_landed(self):
        self.require_experiment()
        self.assert_violations("check_pass_needs_every_experiment")
        self.add_attempt()
        self.assert_violations()

    def test_reports_pass_with_attempts_that_each_lack_one_record(self):
        for omitted_event in LANDED_EVENTS[1:]:
            self.add_attempt([event for event in LANDED_EVENTS if event != omitted_event])
        self.assert_violations("check_pass_needs_every_experiment")

    def test_accepts_pass_with_inapplicable_action(self):
        self.add_attempt([("ActionInapplicable", {"injection": 0})])
        self.assert_violations()

    def test_reports_pass_with_attempt_during_stall_of_its_agent(self):
        self.add_attempt()
        add_event(self.passed, "AgentStalled", {"durationNs": 2 * 10**9}, CELL_AGENT, time_s=1)
        self.assert_violations()
        add_event(self.passed, "AgentStalled", {"durationNs": 2 * 10**9}, time_s=1)
        self.assert_violations("check_pass_needs_every_experiment")

    def test_reports_pass_until_experiment_of_dropped_agent_is_repeated(self):
        self.add_attempt(agent=CELL_AGENT)
        self.assert_violations()
        self.drop_cell_agent()
        self.assert_violations("check_pass_needs_every_experiment")
        self.add_attempt()
        self.assert_violations()

    def test_reports_runner_blocked_after_fault_of_agent_without_hosts(self):
        run = build_run(self.directory, Variant.CELL_DUPLICATE, "runner_blocked", 1, 0)
        run.rerun_id = self.failed.run_id
        self.history.runs.append(run)
        self.history.faults.append(build_fault("a1"))
        self.assert_violations("check_expected_outcome")

    def test_reports_pass_without_trace(self):
        change_workload(self.passed, experiment_percent=100)
        self.assert_violations("check_pass_needs_every_point")

    def test_reports_pass_until_every_traced_point_has_experiment(self):
        self.add_trace([GATE, REPLY])
        self.add_attempt()
        self.assert_violations("check_pass_needs_every_point")
        self.add_attempt(experiment=BASE | {"injections": [{"point": REPLY}]})
        self.assert_violations()

    def test_reports_point_of_two_step_workflow_that_is_tested_only_with_a_precondition(self):
        self.add_trace([GATE])
        self.add_attempt(experiment=EXPERIMENT | {"precondition": "settled-step"})
        self.assert_violations("check_pass_needs_every_point")

    def test_accepts_pass_without_required_experiment_at_background_point(self):
        self.add_trace([GATE, REPLY], backgroundPoints=[REPLY])
        self.add_attempt()
        self.assert_violations()

    def test_reports_experiment_that_is_counted_twice(self):
        self.add_attempt()
        self.add_attempt()
        self.passed.verdict["coverage"]["experiments"] = {"requiredLanded": 2}
        self.assert_violations("check_experiment_counts")

    def test_reports_overlapping_experiments_of_one_cell(self):
        add_event(self.passed, "ExperimentStarted", {"experiment": EXPERIMENT}, cell=2)
        self.add_attempt()
        self.assert_violations("check_one_experiment_at_a_time")

    def test_reports_different_experiments_of_one_seed_except_at_messages(self):
        self.history.runs.append(deepcopy(self.passed))
        self.add_attempt(experiment=BASE | {"injections": [{"point": REPLY}]})
        self.assert_violations()
        self.add_attempt()
        self.assert_violations("check_seed_fixes_experiments")

    def test_reports_cell_that_exits_within_quiet_window_unless_dropped(self):
        add_event(self.passed, "CellStarted", {}, CELL_AGENT, cell=3)
        self.passed.exit_times[3, 0] = EFFECT_TIME + QUIET_WINDOW_S
        self.assert_violations()
        self.passed.exit_times[3, 0] -= 1
        self.assert_violations("check_hosts_outlive_quiet_window")
        self.drop_cell_agent()
        self.assert_violations()

    def test_reports_cell_that_is_sealed_within_quiet_window(self):
        add_cell_call(self.passed, build_effect_call(0, "late", EFFECT_TIME + 8, status=410), is_stored=False)
        self.assert_violations("check_quiet_window")

    def test_reports_seal_soon_after_refused_attempt_of_cell(self):
        add_cell_call(self.passed, build_effect_call(0, "late", EFFECT_TIME + 8, status=503), "unavailable")
        self.assert_violations("check_quiet_window")

    def test_accepts_unjustified_repeat_only_of_defective_variant(self):
        self.failed.verdict["requirements"] = [build_requirement("single-effect", "unmet", "unjustified-repeat")]
        change_workload(self.failed, guarantee=Guarantee.EFFECTIVELY_ONCE)
        self.assert_violations("check_no_invented_violation")
        change_workload(self.failed, variant=Variant.CELL_DUPLICATE)
        self.assert_violations()

    def test_reports_pass_after_provisional_violation(self):
        self.failed.provisional_violation = self.blocked.provisional_violation = "step 0 ran twice"
        self.assert_violations()
        self.passed.provisional_violation = "step 0 ran twice"
        self.assert_violations("check_provisional_violation_never_passes")

    def test_reports_finding_that_does_not_replay(self):
        self.history.probes.append(Probe(ProbeTopic.REPLAY, "replay F1", [1], 0, ""))
        self.assert_violations("check_replay")

    def test_requires_refusals_dropped_agent_and_provisional_violation_in_cells_round(self):
        self.history.rounds.add(Round.CELLS)
        self.assertEqual(3, len(list(check_history_not_vacuous(self.history))))
        for refusal in ("unavailable", "too-many-requests", "connection-closed"):
            add_cell_call(self.passed, build_effect_call(0, "refused", status=None), refusal)
        add_experiment_attempt(self.passed, EXPERIMENT, [], CELL_AGENT, cell=3)
        self.drop_cell_agent()
        self.failed.provisional_violation = "step 0 ran twice"
        self.assert_violations()

    def test_requires_dropped_agent_in_cell_agents_round(self):
        self.history.rounds.add(Round.CELL_AGENTS)
        self.assert_violations("check_history_not_vacuous")
        add_experiment_attempt(self.passed, EXPERIMENT, [], CELL_AGENT, cell=3)
        self.drop_cell_agent()
        self.assert_violations()
