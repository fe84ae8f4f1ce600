"""Each test changes one fact of a clean history, and expects exactly the checks that the change violates."""

from copy import deepcopy
from dataclasses import replace
from pathlib import Path

from audit.checker.checks import HISTORY_CHECKS, RUN_CHECKS, TASK_CHECKS, find_violations
from audit.checker.history import Probe, ProbeTopic, ResourceRead, Round
from audit.engine.settings import Guarantee, Variant
from audit.tests.fixtures import (
    CLOSING_STEP,
    EFFECT_TIME,
    QUIET_WINDOW_S,
    SEAL_ID,
    SILENCE_S,
    HistoryTestCase,
    add_event,
    add_refused_call,
    add_scenario_attempt,
    add_stored_call,
    add_stored_effect,
    build_closing_call,
    build_effect_call,
    build_fault,
    build_requirement,
    build_run,
    change_workload,
    list_applied_events,
)

QUIET_WINDOW_CHECKS = ("check_quiet_window", "check_recorded_quiet_window")
# A closing workflow must follow the last attempt of a pass.
LATE_ATTEMPT_CHECKS = (*QUIET_WINDOW_CHECKS, "check_closing_workflow_follows_window")
OUTCOME_CHECKS = ("check_expected_outcome", "check_seed_fixes_outcome")


class ChecksTest(HistoryTestCase):
    def add_runner_blocked_run(self):
        run = build_run(self.directory, Variant.CORRECT, "runner_blocked", 1, 0)
        run.rerun_id = self.passed.run_id
        self.history.runs.append(run)
        return run

    def add_attempt_at_seal(self, run, agent, silence_s=SILENCE_S, type_name="Sealed"):
        """Adds two retries that are `silence_s` apart, and a seal of `agent` at the time of the second."""
        for time_s in (0, silence_s):
            add_stored_effect(run, build_effect_call(0, "first-0", EFFECT_TIME + time_s), agent, time_s)
            run.verdict["counts"]["effects"] -= 1
        add_event(run.main_task, type_name, {}, agent, silence_s)

    def add_repeat(self, guarantee, logical_id="w/0"):
        change_workload(self.passed, guarantee=guarantee)
        call = build_effect_call(0, "second")
        call.body["logicalId"] = logical_id
        add_stored_effect(self.passed, call)
        self.passed.verdict["coverage"]["explainedRepeatCount"] = 1

    def add_altered_retry(self, run):
        call = build_effect_call(0, "first-0")
        call.body["payload"] = "altered"
        add_stored_effect(run, call)
        run.verdict["counts"]["effects"] -= 1

    def abort_at_limit(self, run):
        add_event(run.main_task, "LimitExceeded", {"limit": "threads"})
        run.main_task.records[SEAL_ID] = replace(run.main_task.records[SEAL_ID], time_ns=10**9)

    def abandon_step(self, guarantee):
        change_workload(self.passed, guarantee=guarantee)
        self.passed.main_task.calls[-1].status = None
        add_event(self.passed.main_task, "WorkflowCompleted", {"abandonedSteps": [0]})

    def add_probe(self, topic, expected, actual, output=""):
        self.history.probes.append(Probe(topic, "GET /runs/fail", [expected], actual, output))

    def plan_scenario(self, *actions):
        experiment = {"injections": [{"action": action} for action in actions]}
        scenario = {"name": actions[0], "experiment": experiment, "required": True}
        if scenario not in (scenarios := self.history.get_planned_scenarios(self.passed)):
            scenarios.append(scenario)
        return scenario

    def add_fault_attempt(self, fault_kind, result, *events, fault_count=1):
        """Adds an attempt in which every action was applied, and the first declared a fault."""
        applications = list_applied_events(fault_count)
        declaration = ("FaultDeclared", {"fault": {"id": 0, "kind": fault_kind}})
        scenario = self.plan_scenario(*[fault_kind] * fault_count)
        add_scenario_attempt(self.passed, scenario, result, [declaration, *applications, *events])

    def add_inapplicable_scenario(self, *events, fault_kind="partition", is_started=True, skip_reason="not-confirmed"):
        starts = [("FaultStarted", {"fault": 0})] if is_started else []
        skip = ("FaultSkipped", {"fault": 0, "reason": skip_reason})
        self.add_fault_attempt(fault_kind, "inapplicable", *starts, *events, skip)

    def test_accepts_clean_history(self):
        self.assert_violations()

    def test_covers_every_check(self):
        source = "".join(path.read_text() for path in Path(__file__).parent.glob("test_*checks.py"))
        self.assertEqual(
            [],
            [check for check in TASK_CHECKS + RUN_CHECKS + HISTORY_CHECKS if f'"{check.__name__}"' not in source],
        )

    def test_reports_lost_acked_retry(self):
        self.passed.main_task.calls.append(self.passed.main_task.calls[-1])
        self.assert_violations("check_acked_attempts_stored")

    def test_accepts_unacknowledged_attempt_whether_stored_or_not(self):
        self.blocked.main_task.calls.append(build_effect_call(1, "lost", status=None))
        add_stored_effect(self.blocked, build_effect_call(2, "stored", status=None))
        self.assert_violations()

    def test_reports_stored_attempt_that_was_never_sent(self):
        self.blocked.main_task.calls.clear()
        self.assert_violations("check_stored_attempts_sent")

    def test_reports_ack_while_no_shard_has_majority(self):
        self.history.faults.append(build_fault("w0", "w1", "w3", "w5"))
        self.assert_violations("check_ack_needs_majority")

    def test_accepts_ack_while_another_shard_has_majority(self):
        self.history.faults.append(build_fault("w0", "w1"))
        self.assert_violations()

    def test_reports_retry_counted_as_effect(self):
        add_stored_effect(self.passed, self.passed.main_task.calls[-1])
        self.assert_violations("check_effect_counts")

    def test_reports_refused_valid_request(self):
        self.blocked.main_task.calls.append(build_effect_call(1, "refused", status=401))
        self.assert_violations("check_valid_requests_accepted")

    def test_reports_pass_with_sequential_claims(self):
        self.passed.main_task.calls[1].response_time = 1.5
        self.assert_violations("check_pass_needs_overlap", "check_proven_races_observed")

    def test_reports_pass_with_different_logical_ids(self):
        self.passed.main_task.calls[1].body["logicalId"] = "other"
        self.assert_violations("check_pass_needs_overlap", "check_proven_races_observed")

    def test_reports_overstated_race_width(self):
        self.passed.verdict["coverage"]["provenRacesByWidth"] = {"3": 1}
        self.assert_violations("check_proven_races_observed")

    def test_reports_seal_within_quiet_window(self):
        self.failed.sealed_time -= 2
        self.assert_violations("check_quiet_window")

    def test_reports_refusal_within_quiet_window(self):
        self.passed.main_task.calls.append(build_effect_call(0, "late", EFFECT_TIME + 8, status=410))
        self.assert_violations("check_quiet_window")

    def test_reports_seal_record_within_quiet_window(self):
        seal = self.passed.main_task.records[SEAL_ID]
        self.passed.main_task.records[SEAL_ID] = replace(seal, time_ns=seal.time_ns - 1000)
        self.assert_violations("check_recorded_quiet_window")

    def test_reports_seal_right_after_attempt_of_closing_workflow(self):
        add_stored_effect(self.passed, build_closing_call(delay_s=2), time_s=QUIET_WINDOW_S + 2, step=CLOSING_STEP)
        self.passed.verdict["counts"]["effects"] -= 1
        self.assert_violations(*QUIET_WINDOW_CHECKS)

    def test_reports_pass_whose_closing_workflow_precedes_end_of_window(self):
        self.passed.main_task.calls[0].sent_time -= 1
        self.assert_violations("check_closing_workflow_follows_window")

    def test_accepts_seal_within_quiet_window_after_exceeded_limit(self):
        self.abort_at_limit(self.failed)
        self.assert_violations()

    def test_reports_pass_within_quiet_window_after_exceeded_limit(self):
        self.abort_at_limit(self.passed)
        self.assert_violations("check_pass_needs_sealed_main_task")

    def test_reports_changed_verdict(self):
        self.history.reads = [ResourceRead("verdict", "a", 1, 2), ResourceRead("verdict", "b", 3, 4)]
        self.assert_violations("check_reads_never_change")

    def test_reports_verdict_absent_after_publication(self):
        self.history.reads = [ResourceRead("verdict", "a", 1, 2), ResourceRead("verdict", None, 3, 4)]
        self.assert_violations("check_reads_never_change")

    def test_accepts_absent_verdict_in_concurrent_read(self):
        self.history.reads = [ResourceRead("verdict", "a", 1, 3), ResourceRead("verdict", None, 2, 4)]
        self.assert_violations()

    def test_reports_two_schedules_of_one_seed(self):
        self.history.planned_scenarios["schedule-2"] = self.history.get_planned_scenarios(self.passed)
        self.passed.verdict["scheduleDigest"] = self.passed.bundle.schedule_digest = "schedule-2"
        self.assert_violations("check_seed_fixes_schedule")

    def test_reports_one_schedule_of_two_seeds(self):
        self.passed.submission = replace(self.passed.submission, seed=2)
        self.assert_violations("check_seed_fixes_schedule")

    def test_reports_different_races_of_one_seed(self):
        self.history.runs.append(deepcopy(self.passed))
        add_event(self.passed.main_task, "Dispatched", {"race": 0, "step": 0, "host": 3})
        self.assert_violations("check_seed_fixes_execution")

    def test_reports_runner_blocked_after_tolerated_faults(self):
        self.add_runner_blocked_run()
        self.history.faults.append(build_fault("a1"))
        self.assert_violations("check_expected_outcome", "check_seed_fixes_outcome")

    def test_reports_runner_blocked_after_fault_of_own_agent(self):
        self.add_runner_blocked_run()
        self.history.faults.append(build_fault("a0"))
        self.assert_violations(*OUTCOME_CHECKS)

    def test_accepts_runner_blocked_after_loss_of_witness_majority(self):
        self.add_runner_blocked_run()
        self.history.faults.append(build_fault("w0", "w1"))
        self.assert_violations()

    def test_reports_missing_rerun(self):
        self.add_runner_blocked_run().rerun_id = None
        self.history.faults.append(build_fault("w0", "w1"))
        self.assert_violations("check_runner_blocked_is_rerun")

    def test_reports_missed_duplicate(self):
        add_stored_effect(self.passed, build_effect_call(0, "second"))
        self.assert_violations("check_no_missed_duplicate", "check_every_repeat_reported")

    def test_reports_invented_duplicate(self):
        self.failed.main_task.calls.pop()
        self.assert_violations("check_no_invented_violation", "check_stored_attempts_sent")

    def test_reports_refused_attempt_judged_as_duplicate(self):
        self.failed.main_task.calls[-1].status = 410
        self.failed.main_task.calls[-1].response_time += SILENCE_S
        self.assert_violations("check_no_invented_violation", "check_stored_attempts_sent")

    def test_reports_invented_lost_effect(self):
        self.failed.verdict["requirements"].append(build_requirement("no-lost-effect", "unmet", "lost-effect"))
        self.assert_violations("check_no_invented_violation")

    def test_reports_pass_with_unacknowledged_step(self):
        self.passed.main_task.calls[-1].status = None
        self.assert_violations("check_pass_needs_every_effect")

    def test_reports_schedule_that_plan_did_not_print(self):
        self.history.planned_scenarios.clear()
        self.assert_violations("check_run_follows_printed_plan", "check_scenario_counts")

    def test_reports_pass_with_scenario_that_never_ran(self):
        self.plan_scenario("pause")
        self.assert_violations("check_pass_needs_every_scenario")

    def test_reports_pass_without_scenario_that_plan_calls_optional(self):
        self.plan_scenario("successor-crash")["required"] = False
        self.assert_violations("check_pass_needs_every_scenario")
        change_workload(self.passed, guarantee=Guarantee.AT_MOST_ONCE)
        self.assert_violations()

    def test_reports_pass_with_scenario_that_missed_its_point(self):
        add_scenario_attempt(self.passed, self.plan_scenario("pause"), None, [])
        self.assert_violations("check_pass_needs_every_scenario")

    def test_accepts_pass_with_staged_retry(self):
        add_scenario_attempt(self.passed, self.plan_scenario("pause"), None, [])
        self.add_fault_attempt("pause", "staged", ("FaultLanded", {"fault": 0}))
        self.assert_violations()

    def test_reports_staged_scenario_with_unconfirmed_crash(self):
        self.add_fault_attempt("crash", "staged")
        self.assert_violations("check_pass_needs_every_scenario", "check_scenario_counts")

    def test_reports_staged_scenario_with_unconfirmed_lost_reply(self):
        self.add_fault_attempt("lost-reply", "staged")
        self.assert_violations("check_pass_needs_every_scenario", "check_scenario_counts")

    def test_reports_staged_scenario_without_its_second_crash(self):
        self.add_fault_attempt("crash", "staged", ("FaultLanded", {"fault": 0}), fault_count=2)
        self.assert_violations("check_pass_needs_every_scenario", "check_scenario_counts")

    def test_accepts_pass_only_after_second_inapplicable_run(self):
        self.add_inapplicable_scenario()
        self.assert_violations("check_pass_needs_every_scenario")
        self.add_inapplicable_scenario()
        self.assert_violations()

    def test_reports_pass_with_inapplicable_fault_that_landed(self):
        self.add_inapplicable_scenario()
        self.add_inapplicable_scenario(("FaultLanded", {"fault": 0}))
        self.assert_violations("check_pass_needs_every_scenario", "check_scenario_counts")

    def test_reports_pass_with_inapplicable_fault_that_never_started(self):
        self.add_inapplicable_scenario()
        self.add_inapplicable_scenario(is_started=False)
        self.assert_violations("check_pass_needs_every_scenario", "check_scenario_counts")

    def test_reports_pass_with_inapplicable_fault_without_target(self):
        self.add_inapplicable_scenario()
        self.add_inapplicable_scenario(skip_reason="target-unavailable")
        self.assert_violations("check_pass_needs_every_scenario", "check_scenario_counts")

    def test_reports_pass_with_inapplicable_crash(self):
        self.add_inapplicable_scenario(fault_kind="crash")
        self.add_inapplicable_scenario(fault_kind="crash")
        self.assert_violations("check_pass_needs_every_scenario", "check_scenario_counts")

    def test_reports_overstated_inapplicable_count(self):
        self.passed.verdict["coverage"]["scenarios"][0]["inapplicable"] += 1
        self.assert_violations("check_scenario_counts")

    def test_reports_stored_schedule_with_another_digest(self):
        self.passed.bundle.schedule_digest = "schedule-2"
        self.assert_violations("check_stored_schedule")

    def test_reports_verdict_without_rules_version(self):
        del self.passed.verdict["rulesVersion"]
        self.assert_violations("check_rules_version", "check_certificate")

    def test_reports_overstated_scenario_count(self):
        self.passed.verdict["coverage"]["scenarios"][0]["staged"] += 1
        self.assert_violations("check_scenario_counts")

    def test_reports_pass_with_altered_payload(self):
        self.add_altered_retry(self.passed)
        self.assert_violations("check_altered_payload_blocks")

    def test_accepts_payload_altered_only_with_altered_payload(self):
        self.blocked.verdict["requirements"] = [build_requirement("delivery-works", "unobservable", "payload-altered")]
        self.assert_violations("check_altered_payload_blocks")
        self.add_altered_retry(self.blocked)
        self.assert_violations()

    def test_reports_pass_on_incomplete_evidence(self):
        self.passed.bundle.defects.append("agent 0 has a gap")
        self.assert_violations("check_incomplete_evidence_blocks")

    def test_accepts_proven_duplicate_in_incomplete_evidence(self):
        self.failed.bundle.defects.append("agent 0 has a gap")
        self.assert_violations()

    def test_reports_altered_bundle(self):
        self.passed.bundle.alterations.append("run.json does not match runDigest")
        self.assert_violations("check_bundle_format")

    def test_reports_wrong_signature(self):
        (self.passed.output_directory / "certificate.sig").write_bytes(bytes(64))
        self.assert_violations("check_certificate", "check_signed_certificate")

    def test_reports_signed_certificate_of_another_run_and_missing_one(self):
        (self.failed.output_directory / "certificate.signed").replace(
            self.passed.output_directory / "certificate.signed"
        )
        violations = [violation.check_name for violation in find_violations(self.history)]
        self.assertEqual(["check_signed_certificate"] * 2, violations)

    def test_reports_cancellation_that_names_no_team_or_another(self):
        self.history.cancellers_by_run["run"] = {"audit"}
        self.assert_violations()
        for canceller in (None, "admin"):
            self.history.cancellers_by_run["run"] = {"audit", canceller}
            self.assert_violations("check_canceller_named")

    def test_reports_accepted_run_beyond_team_limit(self):
        self.add_probe(ProbeTopic.TEAM_LIMIT, 422, 201)
        self.assert_violations("check_team_limit")

    def test_reports_altered_signed_file(self):
        (self.passed.output_directory / "verdict.json").write_bytes(b"other")
        self.assert_violations("check_certificate")

    def test_reports_two_runs_of_one_idempotency_key(self):
        self.history.accepted_run_ids["correct"].add(self.failed.run_id)
        self.assert_violations("check_submissions_run_once")

    def test_reports_lost_submission(self):
        self.history.accepted_run_ids["other"] = {"lost"}
        self.assert_violations("check_submissions_run_once")

    def test_reports_ack_outside_every_run(self):
        self.history.unattributed_calls.append(build_effect_call(0, "other"))
        self.assert_violations("check_acks_belong_to_runs")

    def test_reports_pass_with_attempt_between_commits(self):
        self.add_attempt_at_seal(self.passed, agent=1)
        self.assert_violations(*LATE_ATTEMPT_CHECKS)

    def test_reports_runner_blocked_after_attempt_between_commits(self):
        self.add_attempt_at_seal(self.add_runner_blocked_run(), agent=1)
        self.assert_violations(*QUIET_WINDOW_CHECKS, *OUTCOME_CHECKS)

    def test_reports_fail_after_attempt_between_commits(self):
        self.add_attempt_at_seal(self.failed, agent=1)
        self.assert_violations(*QUIET_WINDOW_CHECKS)

    def test_reports_final_confirmation_without_quiet_window(self):
        self.add_attempt_at_seal(self.passed, agent=1, type_name="SealConfirmed")
        self.assert_violations(*LATE_ATTEMPT_CHECKS)

    def test_reports_early_confirmation_before_timely_seal(self):
        self.add_attempt_at_seal(self.passed, agent=1, silence_s=0, type_name="SealConfirmed")
        add_event(self.passed.main_task, "Sealed", {}, 1, SILENCE_S)
        self.assert_violations("check_recorded_quiet_window")

    def test_reports_blocked_after_attempt_between_commits(self):
        self.add_attempt_at_seal(self.blocked, agent=1)
        self.assert_violations(*QUIET_WINDOW_CHECKS)

    def test_reports_seal_of_agent_0_that_attempt_did_not_abort(self):
        self.add_attempt_at_seal(self.failed, agent=0)
        self.assert_violations("check_quiet_window", "check_recorded_quiet_window")

    def test_reports_seal_of_agent_1_without_any_quiet_window(self):
        self.add_attempt_at_seal(self.failed, agent=1, silence_s=SILENCE_S - 1)
        self.assert_violations("check_quiet_window", "check_recorded_quiet_window")

    def test_accepts_pass_with_duplicate_refused_after_seal(self):
        self.passed.main_task.calls.append(build_effect_call(0, "late", EFFECT_TIME + SILENCE_S, status=410))
        self.assert_violations()

    def test_reports_stored_attempt_that_was_refused(self):
        add_stored_effect(self.blocked, build_effect_call(1, "late", EFFECT_TIME + SILENCE_S, status=410))
        self.assert_violations("check_stored_attempts_sent")

    def test_reports_unreported_second_duplicate(self):
        for execution_id in ("third", "fourth"):
            add_stored_effect(self.failed, build_effect_call(1, execution_id))
        self.assert_violations("check_every_repeat_reported")

    def test_accepts_explained_repeat_under_effectively_once(self):
        self.add_repeat(Guarantee.EFFECTIVELY_ONCE)
        self.assert_violations()

    def test_reports_unlisted_repeat_under_effectively_once(self):
        self.add_repeat(Guarantee.EFFECTIVELY_ONCE)
        self.passed.verdict["coverage"]["explainedRepeatCount"] = 0
        self.assert_violations("check_every_repeat_reported")

    def test_reports_repeat_with_new_logical_id_under_effectively_once(self):
        self.add_repeat(Guarantee.EFFECTIVELY_ONCE, "w/0#second")
        self.assert_violations("check_no_missed_duplicate", "check_pass_needs_every_effect")

    def test_reports_repeat_under_at_most_once(self):
        self.add_repeat(Guarantee.AT_MOST_ONCE)
        self.assert_violations("check_no_missed_duplicate", "check_every_repeat_reported")

    def test_reports_exactly_once_rule_applied_to_effectively_once(self):
        change_workload(self.failed, guarantee=Guarantee.EFFECTIVELY_ONCE)
        self.assert_violations("check_no_invented_violation")

    def test_accepts_abandoned_step_under_at_most_once(self):
        self.abandon_step(Guarantee.AT_MOST_ONCE)
        self.assert_violations()

    def test_reports_abandoned_step_under_exactly_once(self):
        self.abandon_step(Guarantee.EXACTLY_ONCE)
        self.assert_violations("check_pass_needs_every_effect")

    def test_reports_pass_of_cancelled_run(self):
        self.passed.cancel_time = EFFECT_TIME
        self.assert_violations("check_cancelled_run_aborted")

    def test_reports_pass_of_run_cancelled_at_its_seal(self):
        self.passed.cancel_time = EFFECT_TIME + QUIET_WINDOW_S
        self.assert_violations("check_cancelled_run_aborted")

    def test_requires_cancellation_after_seal_in_cancellations_round(self):
        self.history.rounds.add(Round.CANCELLATIONS)
        run = self.add_runner_blocked_run()
        run.cancel_time = EFFECT_TIME + QUIET_WINDOW_S
        self.assert_violations()
        add_event(run.main_task, "RemainingWorkSkipped", {})
        self.assert_violations("check_history_not_vacuous")

    def test_reports_unavailable_api(self):
        self.add_probe(ProbeTopic.AVAILABILITY, 200, "503 or a timeout")
        self.assert_violations("check_api_available")

    def test_reports_rerun_of_cancelled_run(self):
        self.add_runner_blocked_run().cancel_time = EFFECT_TIME
        self.passed.start_time = EFFECT_TIME + 1
        self.assert_violations("check_cancelled_run_aborted")

    def test_reports_dequeued_run_that_started(self):
        self.history.accepted_run_ids["other"] = self.history.dequeued_run_ids = {"dequeued"}
        self.assert_violations()
        self.history.started_submissions.add("other")
        self.assert_violations("check_dequeued_runs_never_start")

    def test_reports_run_served_to_other_team(self):
        self.add_probe(ProbeTopic.ACCESS, 404, 200)
        self.assert_violations("check_team_isolation")

    def test_reports_run_listed_for_other_team(self):
        self.add_probe(ProbeTopic.ACCESS, 200, 200, self.passed.run_id)
        self.assert_violations("check_team_isolation")

    def test_accepts_error_that_repeats_requested_run_id(self):
        self.add_probe(ProbeTopic.ACCESS, 404, 404, self.failed.run_id)
        self.assert_violations()

    def test_reports_accepted_invalid_request(self):
        self.add_probe(ProbeTopic.INVALID_REQUEST, 422, 200)
        self.assert_violations("check_invalid_requests_refused")

    def test_reports_evidence_served_after_purge(self):
        self.add_probe(ProbeTopic.PURGE, 410, 200)
        self.assert_violations("check_purge")

    def test_accepts_cell_with_refusals_and_the_ids_of_the_main_deployment(self):
        add_refused_call(self.cell, build_effect_call(0, "refused", status=503), "unavailable")
        add_refused_call(self.cell, build_effect_call(0, "refused", status=None), "too-many-requests")
        add_stored_call(self.cell, build_effect_call(0, "cell"))
        self.assert_violations()

    def test_reports_missed_duplicate_in_cell(self):
        for execution_id in ("first", "second"):
            add_stored_call(self.cell, build_effect_call(0, execution_id))
        self.assert_violations("check_no_missed_duplicate", "check_every_repeat_reported")

    def test_reports_lost_attempt_of_cell(self):
        self.cell.calls.append(build_effect_call(0, "cell"))
        self.assert_violations("check_acked_attempts_stored")

    def test_reports_refusal_without_record(self):
        self.cell.calls.append(build_effect_call(0, "cell", status=429))
        self.assert_violations("check_refusals_stored")

    def test_reports_acked_attempt_stored_as_refused(self):
        add_refused_call(self.cell, build_effect_call(0, "cell"), "connection-closed")
        self.assert_violations("check_acked_attempts_stored", "check_refusals_stored")

    def test_reports_refused_attempt_of_cell_within_quiet_window(self):
        add_refused_call(self.cell, build_effect_call(0, "cell", status=503), "unavailable", time_s=1)
        self.assert_violations("check_recorded_quiet_window")

    def test_reports_other_outcome_after_rollback(self):
        self.add_probe(ProbeTopic.ROLLBACK, "pass", "runner_blocked")
        self.assert_violations("check_rollback")

    def test_reports_released_data_that_does_not_open(self):
        self.add_probe(ProbeTopic.UPGRADE, 0, 3)
        self.assert_violations("check_released_data")

    def test_reports_verified_damaged_copy(self):
        self.add_probe(ProbeTopic.VERIFICATION, 1, 0)
        self.assert_violations("check_offline_verification")

    def test_reports_sandbox_defect(self):
        self.history.sandbox_defects.add("the build is writable")
        self.assert_violations("check_sandbox")

    def test_reports_unenforced_resource_limit(self):
        change_workload(self.blocked, variant=Variant.EXCESS_THREADS)
        self.assert_violations("check_resource_limit")

    def test_reports_invented_resource_violation(self):
        self.blocked.verdict["requirements"] = [build_requirement("delivery-works", "unobservable", "limit-exceeded")]
        self.assert_violations("check_resource_limit")

    def test_reports_history_without_probes(self):
        self.history.probes.pop()
        self.assert_violations("check_history_not_vacuous")

    def test_reports_api_error(self):
        self.history.api_errors.add("/runs: 500")
        self.assert_violations("check_no_api_errors")

    def test_reports_timeout(self):
        self.history.timeouts.append("w0 recovered")
        self.assert_violations("check_no_timeouts")

    def test_reports_history_without_faults(self):
        self.history.faults.clear()
        self.assert_violations("check_history_not_vacuous")
