package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.QUIET_MS;
import static dev.effectcert.verdict.History.SEAL_MS;
import static dev.effectcert.verdict.History.SETUP_MS;
import static dev.effectcert.verdict.Reason.ACK_TIMEOUT_NOT_OBSERVED;
import static dev.effectcert.verdict.Reason.AVOIDABLE_REPEAT;
import static dev.effectcert.verdict.Reason.BRANCHES_NOT_CONCURRENT;
import static dev.effectcert.verdict.Reason.CANARY_INFLATED;
import static dev.effectcert.verdict.Reason.CANARY_MISMATCH;
import static dev.effectcert.verdict.Reason.CAPABILITY_NOT_DECLARED;
import static dev.effectcert.verdict.Reason.CHECKER_FAILED;
import static dev.effectcert.verdict.Reason.CLAIM_NOT_OBSERVED;
import static dev.effectcert.verdict.Reason.CLAIM_NOT_PROBED;
import static dev.effectcert.verdict.Reason.CLAIM_NOT_REPORTED;
import static dev.effectcert.verdict.Reason.CONTROL_NOT_DELIVERED;
import static dev.effectcert.verdict.Reason.CONTROL_RACE_MISSED;
import static dev.effectcert.verdict.Reason.ENDLESS_REDELIVERY;
import static dev.effectcert.verdict.Reason.ENGINE_NOT_STARTED;
import static dev.effectcert.verdict.Reason.ENGINE_UNRESPONSIVE;
import static dev.effectcert.verdict.Reason.EVIDENCE_INCOMPLETE;
import static dev.effectcert.verdict.Reason.EXECUTION_ID_REUSED;
import static dev.effectcert.verdict.Reason.EXPLAINED_REPEAT;
import static dev.effectcert.verdict.Reason.FAULT_LOG_MISMATCH;
import static dev.effectcert.verdict.Reason.GATE_NOT_AWAITED;
import static dev.effectcert.verdict.Reason.HARNESS_FAILED;
import static dev.effectcert.verdict.Reason.HORIZON_EXCEEDED;
import static dev.effectcert.verdict.Reason.INVALID_REQUEST;
import static dev.effectcert.verdict.Reason.LOCKSTEP_BROKEN;
import static dev.effectcert.verdict.Reason.LOST_EFFECT;
import static dev.effectcert.verdict.Reason.LOW_DETECTION_POWER;
import static dev.effectcert.verdict.Reason.NEVER_QUIET;
import static dev.effectcert.verdict.Reason.NOTHING_DELIVERED;
import static dev.effectcert.verdict.Reason.NOT_JUDGED;
import static dev.effectcert.verdict.Reason.NO_OVERLAP;
import static dev.effectcert.verdict.Reason.PAYLOAD_ALTERED;
import static dev.effectcert.verdict.Reason.PLAN_INCOMPLETE;
import static dev.effectcert.verdict.Reason.QUIET_NOT_OBSERVED;
import static dev.effectcert.verdict.Reason.RACERS_DISAGREE;
import static dev.effectcert.verdict.Reason.RACE_NOT_DELIVERED;
import static dev.effectcert.verdict.Reason.RACE_OUTLASTED_LEASE;
import static dev.effectcert.verdict.Reason.RECORDS_MISSING;
import static dev.effectcert.verdict.Reason.RECOVERY_NOT_OBSERVED;
import static dev.effectcert.verdict.Reason.REPEATED_EFFECT;
import static dev.effectcert.verdict.Reason.REPEAT_DURING_LAB_NOISE;
import static dev.effectcert.verdict.Reason.RUN_ABANDONED;
import static dev.effectcert.verdict.Reason.SATISFIED;
import static dev.effectcert.verdict.Reason.SHARED_DELIVERY_ID;
import static dev.effectcert.verdict.Reason.SHARED_LOGICAL_ID;
import static dev.effectcert.verdict.Reason.STREAM_DEFECTIVE;
import static dev.effectcert.verdict.Reason.TOO_FEW_FAULT_HITS;
import static dev.effectcert.verdict.Reason.TOO_FEW_RACES;
import static dev.effectcert.verdict.Reason.UNDECLARED_TAKEOVER;
import static dev.effectcert.verdict.Reason.UNDETERMINED_LOSS;
import static dev.effectcert.verdict.Reason.UNDETERMINED_REPEAT;
import static dev.effectcert.verdict.Reason.UNJUSTIFIED_REPEAT;
import static dev.effectcert.verdict.Reason.UNSTABLE_LOGICAL_ID;
import static dev.effectcert.verdict.Reason.WORKFLOW_UNFINISHED;
import static dev.effectcert.verdict.Requirement.DELIVERY_WORKS;
import static dev.effectcert.verdict.Requirement.EXCLUSIVE_CLAIM;
import static dev.effectcert.verdict.Requirement.RACE_PROVEN;
import static dev.effectcert.verdict.Requirement.SINGLE_EFFECT;
import static dev.effectcert.verdict.Requirement.STABLE_IDENTITY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.ClaimEvent.LockstepRound;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.evidence.event.DeliveryEvent.InvalidRequest;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.LinkEvent.FramingLost;
import dev.effectcert.evidence.event.LinkEvent.TrafficEncrypted;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.PushEvent.HostCalled;
import dev.effectcert.evidence.event.RunEvent;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.DrainDeadlinePassed;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.evidence.event.RunEvent.PhaseAbandoned;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import dev.effectcert.evidence.event.RunEvent.RemainingWorkSkipped;
import dev.effectcert.evidence.event.RunEvent.TaskAborted;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.plan.Race;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.judge.Judge;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every reason has an example history. The exhaustive switch makes a new reason fail to compile without one. */
class ReasonTest {
    private final History history = History.create(Guarantee.EFFECTIVELY_ONCE);
    private final int stepCount = history.plan.getStepCount();

    /** A cancelled run skips its remaining work, and may be sealed before its quiet window is full. */
    @Test
    void shouldKeepAnUnjustifiedRepeatOfACancelledRun() {
        History cancelled = repeatLoadStep(20)
                .addEvents(SEAL_MS - 1, 0, new RemainingWorkSkipped())
                .removeEvents(PhaseStarted.class, start -> start.phase() == Phase.QUIET);

        assertThat(cancelled.judgeRun().outcome()).isEqualTo(Outcome.FAIL);
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {
                "SATISFIED",
                "LOW_DETECTION_POWER",
                "OWNERSHIP_IS_CONNECTION",
                "OWNERSHIP_IS_LEASE",
                "SESSION_TIMEOUT_NOT_OBSERVED",
                "CLAIMS_AHEAD_NOT_OBSERVED",
                "EXPERIMENT_DISTURBED",
                "EXPERIMENT_NOT_LANDED",
                "PROCESS_FAILED",
                "NOT_JUDGED",
                "NOT_REPLAYED",
                "EXPLAINED_REPEAT",
                "AVOIDABLE_REPEAT",
                "CAPABILITY_NOT_DECLARED",
                "CAPABILITY_NOT_TESTED",
                "EVIDENCE_INCOMPLETE",
                "RACERS_DISAGREE"
            })
    void shouldReportTheReasonAsTheCauseOfItsExample(Reason reason) {
        Verdict verdict = createExample(reason).judgeRun();

        RequirementResult cause =
                Collections.min(verdict.requirements(), Comparator.comparing(RequirementResult::reason));
        assertThat(cause.reason()).as("%s", cause).isEqualTo(reason);
        assertThat(reason.getAdvice()).isNotBlank();
        assertThat(cause.message()).endsWith(reason.getAdvice());
        assertThat(cause.findings().getFirst().reason()).isEqualTo(reason);
        assertThat(verdict.summary())
                .contains(
                        reason.getStatus() == Status.UNMET
                                ? cause.id().getCode() + " is unmet"
                                : reason.getParty().getDescription())
                .containsIgnoringCase(reason.getDescription());
        assertThat(verdict.diagnoseResults().causes().getFirst().reason()).isEqualTo(reason);
        assertThat(verdict.outcome().getExitCode())
                .isEqualTo(Map.of(Status.UNMET, 1, Status.UNOBSERVABLE, 2, Status.RUNNER_BLOCKED, 3)
                        .get(reason.getStatus()));
    }

    @Test
    void shouldDocumentEveryRequirement() throws IOException {
        String page = Files.readString(Path.of("../../docs/verdicts.md"));
        assertThat(Requirement.values())
                .allSatisfy(requirement -> assertThat(page).contains("`" + requirement.getCode() + "`"));
    }

    private History createExample(Reason reason) {
        return switch (reason) {
            case REPEATED_EFFECT ->
                History.create().scriptLoadStep().sendEffect(A, "first", 10).sendEffect(B, "second", 20).history;
            case UNJUSTIFIED_REPEAT -> repeatLoadStep(20);
            case UNDECIDED_FINDING -> repeatLoadStep(20).addEvents(30, 0, new TaskAborted());
            case SERVER_ASSIGNMENT_UNDECLARED -> history.addEvents(0, 0, new HostCalled(A, StepScript.STORE));
            case SERVER_ASSIGNMENT_NOT_OBSERVED -> PushedStepTest.createFalseDeclaration();
            case UNDETERMINED_REPEAT -> repeatLoadStep(3000).addEvents(2500, 0, new HostStalled(A, 2_000_000_000L));
            case UNDECLARED_SETTING -> RepeatScripts.skewClock(RepeatScripts.scriptRepeat(50), 20).history;
            case REPEAT_DURING_LAB_NOISE -> repeatLoadStep(3000).addEvents(2500, 0, new AgentStalled(2_000_000_000L));
            case UNSTABLE_LOGICAL_ID -> history.addEvents(0, 0, new ClaimEntered(stepCount - 1, 0, A, "other"));
            case SHARED_LOGICAL_ID -> replaceLastIds("step" + (stepCount - 2), "unique");
            case SHARED_DELIVERY_ID -> replaceLastIds("unique", "first" + (stepCount - 2));
            case LOST_EFFECT -> history.scriptLoadStep().history;
            case ENDLESS_REDELIVERY -> resendLoadStep(10, 4000, 6000, 7000, 8000);
            case HORIZON_EXCEEDED -> resendLoadStep(10, 8000);
            case HARNESS_FAILED -> history.addEvents(0, 1, new HarnessFailed("disk full"));
            case STREAM_DEFECTIVE -> history.removeStream(new StreamId(1, 0, 1));
            case RECORDS_MISSING -> history.addEvents(SEAL_MS + 1, 1, new AgentStalled(1));
            case CHECKER_FAILED -> history.addEvents(0, 0, new CanaryPlanted(0, -1, 2, 3));
            case CANARY_INFLATED -> declareCanaries(1, 3);
            case CANARY_MISMATCH -> declareCanaries(2, 4);
            case FAULT_LOG_MISMATCH ->
                history.addEvents(0, 0, new FaultHealed(history.plan.getFaults().size()));
            case PLAN_INCOMPLETE -> history.removeEvents(WorkflowSubmitted.class, event -> event.workflow() == 60);
            case CONTROL_RACE_MISSED ->
                history.removeEvents(
                        Attempt.class,
                        attempt ->
                                attempt.step() == stepCount && attempt.sender().host() == -3);
            case QUIET_NOT_OBSERVED -> resendLoadStep(SEAL_MS - 1);
            case HARNESS_STALLED ->
                history.addEvents(
                        QUIET_MS,
                        0,
                        new RunEvent.WitnessStalled(60_000_000_000L),
                        new HostExited(A, 1, false),
                        new DrainDeadlinePassed());
            case LIMIT_EXCEEDED -> history.addEvents(0, 0, new LimitExceeded("memoryMib", "the limit is 1"));
            case ENGINE_NOT_STARTED -> history.addEvents(0, 0, new PhaseAbandoned(Phase.SERVICES, "store exited"));
            case WORK_SKIPPED -> history.addEvents(0, 0, new RunEvent.RemainingWorkSkipped());
            case RUN_ABANDONED -> history.addEvents(0, 0, new PhaseAbandoned(Phase.LOAD, "no progress"));
            case INVALID_REQUEST -> history.addEvents(0, 0, new InvalidRequest(A, "/v1/effects", "no logicalId", "{}"));
            case NOTHING_DELIVERED -> stallSteps(0, stepCount);
            case CONTROL_NOT_DELIVERED -> stallSteps(1, 2);
            case RACE_NOT_DELIVERED ->
                stallSteps(history.plan.getRaces().getFirst().step(), stepCount);
            case PAYLOAD_ALTERED ->
                history.addEvents(SETUP_MS, 0, new Attempt(0, A, "step0", "first0", "first0", "other"));
            case EXECUTION_ID_REUSED,
                    GATE_NOT_AWAITED,
                    COMPLETION_PREMATURE,
                    HOST_OUTLIVED_COMMAND,
                    UNDECLARED_TAKEOVER,
                    RECOVERY_DEADLINE_EXCEEDED,
                    ACK_TIMEOUT_NOT_OBSERVED,
                    STEP_TIMEOUT_NOT_OBSERVED -> MistakeScripts.createExample(reason);
            case CLAIM_NOT_PROBED -> history.removeEvents(ClaimEntered.class, entry -> entry.step() < stepCount);
            case NO_OVERLAP ->
                history.removeEvents(ClaimEntered.class, entry -> entry.step() < stepCount && entry.dispatch() > 0);
            case CLAIM_NOT_REPORTED ->
                history.removeEvents(ClaimReported.class, result -> result.step() < stepCount && !result.won());
            case LOCKSTEP_BROKEN ->
                history.replaceEvents(
                        LockstepRound.class,
                        round -> round.step() < stepCount
                                ? new LockstepRound(round.step(), round.race(), 1, Map.of())
                                : round);
            case TRAFFIC_ENCRYPTED ->
                history.addEvents(SETUP_MS, 0, new TrafficEncrypted(A, NodeId.ofMember("store", 0)))
                        .replaceEvents(
                                ClaimReported.class,
                                result -> new ClaimReported(
                                        result.step(),
                                        result.dispatch(),
                                        result.sender(),
                                        result.won(),
                                        result.step() >= stepCount));
            case TRAFFIC_UNREADABLE ->
                history.addEvents(SETUP_MS, 0, new FramingLost(A, NodeId.ofMember("store", 0), "compression"));
            case CLAIM_NOT_OBSERVED ->
                history.replaceEvents(
                        ClaimReported.class,
                        result -> new ClaimReported(
                                result.step(),
                                result.dispatch(),
                                result.sender(),
                                result.won(),
                                result.step() >= stepCount));
            case RACE_OUTLASTED_LEASE -> repeatRacedStepsAfterHold();
            case TOO_FEW_RACES -> history.removeEvents(Dispatched.class, _ -> true);
            case NEVER_QUIET ->
                resendLoadStep(10, QUIET_MS + 15_050).addEvents(QUIET_MS + 15_100, 0, new DrainDeadlinePassed());
            case ENGINE_UNRESPONSIVE ->
                history.addEvents(QUIET_MS - 1, 0, new HostExited(A, 1, false))
                        .addEvents(QUIET_MS, 0, new DrainDeadlinePassed());
            case WORKFLOW_UNFINISHED -> history.removeEvents(WorkflowCompleted.class, event -> event.workflow() == 60);
            case UNDETERMINED_LOSS ->
                History.create(Guarantee.AT_MOST_ONCE)
                        .scriptLoadStep()
                        .abandonStep(3000)
                        .history
                        .addEvents(2500, 0, new HostStalled(A, 2_000_000_000L));
            case TOO_FEW_FAULT_HITS ->
                history.replaceEvents(FaultLanded.class, landed -> new FaultLanded(landed.fault(), false));
            case RECOVERY_NOT_OBSERVED -> deliverFromCrashedOwner();
            case BRANCHES_NOT_CONCURRENT ->
                history.removeEvents(GateOpened.class, _ -> true)
                        .scriptScenario(StagedWorkflows.Role.BRANCHES)
                        .holdAtGate(A, "first", 2 * SETUP_MS, 2 * SETUP_MS + 1)
                        .sendEffect(A, "first", 10)
                        .history;
            case SCENARIO_NOT_STAGED -> ScenarioCoverageTest.createUnstagedHistory();
            case SATISFIED,
                    LOW_DETECTION_POWER,
                    OWNERSHIP_IS_CONNECTION,
                    OWNERSHIP_IS_LEASE,
                    SESSION_TIMEOUT_NOT_OBSERVED,
                    CLAIMS_AHEAD_NOT_OBSERVED,
                    EXPERIMENT_DISTURBED,
                    PROCESS_FAILED,
                    EXPERIMENT_NOT_LANDED,
                    NOT_JUDGED,
                    NOT_REPLAYED,
                    CAPABILITY_NOT_TESTED,
                    EXPLAINED_REPEAT,
                    AVOIDABLE_REPEAT,
                    CAPABILITY_NOT_DECLARED,
                    EVIDENCE_INCOMPLETE,
                    RACERS_DISAGREE -> throw new IllegalArgumentException(reason + " is never the cause of a verdict");
        };
    }

    @Test
    void shouldReportTheReasonsThatOnlyAccompanyAnother() {
        history.replaceEvents(
                ClaimEntered.class,
                entry -> entry.step() < stepCount
                        ? new ClaimEntered(entry.step(), entry.dispatch(), entry.sender(), entry.toString())
                        : entry);
        assertThat(history.judgeReasons())
                .isEqualTo(Map.of(
                        STABLE_IDENTITY,
                        UNSTABLE_LOGICAL_ID,
                        RACE_PROVEN,
                        RACERS_DISAGREE,
                        EXCLUSIVE_CLAIM,
                        TOO_FEW_RACES));
        assertThat(createExample(HARNESS_FAILED).judgeReasons()).containsEntry(RACE_PROVEN, EVIDENCE_INCOMPLETE);
    }

    private History repeatLoadStep(long repeatMs) {
        return history.scriptLoadStep().sendEffect(A, "first", 10).sendEffect(B, "second", repeatMs).history;
    }

    private History resendLoadStep(long... timesMs) {
        return history.scriptLoadStep().completeWorkflow(100).sendEffect(A, "first", timesMs).history;
    }

    private History replaceLastIds(String logicalId, String deliveryId) {
        return history.replaceEvents(
                Attempt.class,
                attempt -> attempt.step() == stepCount - 1
                        ? new Attempt(attempt.step(), attempt.sender(), logicalId, deliveryId, "first", "")
                        : attempt);
    }

    private History declareCanaries(int effectCount, int attemptCount) {
        return history.replaceEvents(
                CanaryPlanted.class,
                canary -> new CanaryPlanted(canary.step(), canary.shard(), effectCount, attemptCount));
    }

    private History stallSteps(int firstStep, int endStep) {
        return history.removeEvents(Attempt.class, attempt -> attempt.step() >= firstStep && attempt.step() < endStep)
                .removeEvents(WorkflowCompleted.class, _ -> true);
    }

    private History repeatRacedStepsAfterHold() {
        for (Race race : history.plan.getRaces()) {
            history.removeEvents(WorkflowCompleted.class, event -> event.workflow() == race.workflow())
                    .addEvents(
                            SETUP_MS + 3000,
                            race.group(),
                            new MessageHeld(
                                    new Sender(
                                            history.plan
                                                            .getWorkflowOfStep(race.step())
                                                            .host()
                                                    ^ 1,
                                            1),
                                    "renew",
                                    true,
                                    true,
                                    0,
                                    false,
                                    2_990_000_000L),
                            new PassingRun(history)
                                    .createAttempt(
                                            race.step(), new Sender(race.hosts().getLast(), 1), "second"),
                            new WorkflowCompleted(race.workflow(), List.of()));
        }
        return history;
    }

    private History deliverFromCrashedOwner() {
        int step = StagedWorkflows.getStep(history.plan.getSchedule(), StagedWorkflows.Role.CRASH);
        Sender restartedOwner = new Sender(StagedWorkflows.OWNER.host(), StagedWorkflows.OWNER.incarnation() + 1);
        return history.removeEvents(
                        GateEntered.class,
                        entry -> entry.step() == step && entry.sender().equals(StagedWorkflows.RIVAL))
                .replaceEvents(
                        Attempt.class,
                        attempt -> attempt.step() == step
                                ? new PassingRun(history).createAttempt(step, restartedOwner, "first")
                                : attempt);
    }

    @Test
    void shouldListAnExplainedRepeatUnderSingleEffectOnly() {
        Set<Requirement> requirements = new HashSet<>();
        Judge.judgeEvidence(repeatRacedStepsAfterHold().toEvidence(), (requirement, finding) -> {
            if (finding.reason() == EXPLAINED_REPEAT) {
                requirements.add(requirement);
            }
        });
        assertThat(requirements).containsExactly(SINGLE_EFFECT);
    }

    @Test
    void shouldGiveDeliveryWorksTheRootCauseOfAStalledEngine() {
        assertThat(stallSteps(0, stepCount).judgeReasons()).containsEntry(DELIVERY_WORKS, NOTHING_DELIVERED);
    }
}
