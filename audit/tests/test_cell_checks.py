"""Tests the checks of cells and experiments, by the method of test_checks."""

from copy import deepcopy

from audit.checker.history import Probe, ProbeTopic, Round
from audit.checker.scheduling import check_sealed_experiments_not_repeated
from audit.checker.vacuity import check_history_not_vacuous
from audit.engine.settings import Guarantee, Variant
from audit.tests.fixtures import (
    EFFECT_TIME,
    SILENCE_S,
    HistoryTestCase,
    add_event,
    add_experiment_attempt,
    add_lost_task,
    add_refused_call,
    add_stored_call,
    add_task,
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


class CellChecksTest(HistoryTestCase):
    def require_experiment(self, experiment=EXPERIMENT):
        add_event(self.cell, "ExperimentsPlanned", {"experiments": [experiment], "required": True})

    def add_attempt(self, events=LANDED_EVENTS, experiment=EXPERIMENT, cell=None):
        self.require_experiment(experiment)
        add_experiment_attempt(cell or self.cell, experiment, events)

    def add_trace(self, points, **fields):
        change_workload(self.passed, experiment_percent=100)
        add_event(self.cell, "TracesPlanned", {"bases": [BASE]})
        add_event(self.cell, "WorkflowTraced", {"trace": {"base": BASE, "points": points} | fields})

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
        add_event(add_task(self.passed), "AgentStalled", {"durationNs": 2 * 10**9}, time_s=1)
        self.assert_violations()
        add_event(self.cell, "AgentStalled", {"durationNs": 2 * 10**9}, time_s=1)
        self.assert_violations("check_pass_needs_every_experiment")

    def test_reports_pass_until_experiment_of_lost_cell_is_repeated(self):
        self.add_attempt(cell=add_lost_task(self.history, self.passed))
        self.assert_violations("check_pass_needs_every_experiment")
        self.add_attempt()
        self.assert_violations()

    def test_reports_pass_with_experiment_of_stopped_cell(self):
        self.add_attempt(cell=(cell := add_task(self.passed)))
        self.assert_violations()
        add_event(cell, "CellStopped", {})
        self.assert_violations("check_pass_needs_every_experiment")

    def test_reports_pass_whose_only_trace_is_in_lost_cell(self):
        self.add_trace([GATE])
        self.add_attempt()
        self.assert_violations()
        trace = self.cell.find_records("WorkflowTraced")[0]
        add_lost_task(self.history, self.passed).records[0, 0] = self.cell.records.pop((0, trace.sequence))
        self.assert_violations("check_pass_needs_every_point")

    def test_reports_experiment_that_runs_again_after_its_seal_unless_noise_disturbed_it(self):
        self.add_attempt()
        self.add_attempt(cell=(cell := add_task(self.passed)))
        self.assert_violations("check_sealed_experiments_not_repeated")
        add_event(cell, "HostStalled", {"durationNs": 2 * 10**9}, time_s=1)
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

    def add_batch(self, events):
        self.require_experiment()
        sibling = BASE | {"injections": [{"point": REPLY, "action": "crash-host"}]}
        for name, event in [("BatchStarted", {"experiments": [sibling, EXPERIMENT]}), *events, ("ExperimentEnded", {})]:
            add_event(self.cell, name, event)

    def test_reports_experiment_that_runs_again_after_its_batch_unless_the_batch_had_a_repeat(self):
        self.add_attempt(cell=add_task(self.passed))
        self.add_batch([(name, event | {"batchIndex": 1}) for name, event in list_applied_events(1)])
        self.assertEqual(1, len(list(check_sealed_experiments_not_repeated(self.history, self.passed))))
        end = self.cell.records.pop(next(reversed(self.cell.records)))
        for execution_id in ("first", "second"):
            add_stored_call(self.cell, build_effect_call(0, execution_id))
        add_event(self.cell, end.type_name, end.event)
        self.assertEqual([], list(check_sealed_experiments_not_repeated(self.history, self.passed)))

    def test_accepts_experiment_of_a_batch_only_by_its_own_records(self):
        self.add_batch([(name, event | {"batchIndex": 0}) for name, event in list_applied_events(1)])
        inapplicable = ("ActionInapplicable", {"injection": 0, "batchIndex": 1})
        self.add_batch([inapplicable])
        self.add_batch([*((name, event | {"batchIndex": 1}) for name, event in list_applied_events(1)), inapplicable])
        self.assert_violations("check_pass_needs_every_experiment")
        self.add_batch([(name, event | {"batchIndex": 1}) for name, event in list_applied_events(1)])
        self.assert_violations()

    def test_reports_overlapping_experiments_of_one_cell(self):
        add_event(self.cell, "ExperimentStarted", {"experiment": EXPERIMENT})
        self.add_attempt()
        self.assert_violations("check_one_experiment_at_a_time")

    def test_reports_different_experiments_of_one_seed_except_at_messages(self):
        self.history.runs.append(deepcopy(self.passed))
        self.add_attempt(experiment=BASE | {"injections": [{"point": REPLY}]})
        self.assert_violations()
        self.add_attempt()
        self.assert_violations("check_seed_fixes_experiments")

    def test_reports_cell_that_exits_within_quiet_window(self):
        self.cell.exit_times[0] = EFFECT_TIME + SILENCE_S
        self.assert_violations()
        self.cell.exit_times[0] -= 1
        self.assert_violations("check_hosts_outlive_quiet_window")

    def test_reports_cell_that_is_sealed_within_quiet_window(self):
        self.cell.calls.append(build_effect_call(0, "late", EFFECT_TIME + 8, status=410))
        self.assert_violations("check_quiet_window")

    def test_reports_seal_soon_after_refused_attempt_of_cell(self):
        add_refused_call(
            self.failed.tasks[-1], build_effect_call(0, "late", EFFECT_TIME + 8, status=503), "unavailable"
        )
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

    def test_requires_refusals_lost_cell_and_provisional_violation_in_cells_round(self):
        self.history.rounds.add(Round.CELLS)
        self.assertEqual(3, len(list(check_history_not_vacuous(self.history))))
        for refusal in ("unavailable", "too-many-requests", "connection-closed"):
            add_refused_call(self.cell, build_effect_call(0, "refused", status=None), refusal)
        add_experiment_attempt(add_lost_task(self.history, self.passed), EXPERIMENT, [])
        self.failed.provisional_violation = "step 0 ran twice"
        self.assert_violations()
