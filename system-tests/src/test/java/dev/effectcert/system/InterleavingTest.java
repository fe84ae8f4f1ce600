package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.CellEvent.WorkflowDeclared;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.PointReached;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import dev.effectcert.evidence.event.WorkflowEvent;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.Profile;
import dev.effectcert.verdict.experiment.ExperimentJudge;
import dev.effectcert.verdict.result.ExperimentResult;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks in the evidence of one run that each scenario forced its interleaving, and that the load kept its limits. */
class InterleavingTest {
    private static RunEvidence evidence;

    @BeforeAll
    static void readReferenceRun() throws Exception {
        evidence = new RunEvidence(ReferenceRun.getSharedRun().outputDirectory());
    }

    @Test
    void shouldStageEveryScenario() {
        assertThat(ExperimentJudge.judgeCells(evidence.bundle).experiments().values())
                .hasSameSizeAs(evidence.plan.getScenarios())
                .allMatch(ExperimentResult::hasLanded);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "crash/after-claim",
                "crash/effect-stored",
                "crash/after-ack",
                "pause/after-claim",
                "pause/effect-stored",
                "pause/after-ack"
            })
    void shouldKeepOwnerDownUntilAnotherHostHasDeliveredTheNextStep(String name) {
        StagedScenario scenario = new StagedScenario(name);
        Recorded<Attempt> next = scenario.listAttempts(1).getFirst();

        assertThat(next.event().sender().host()).isNotEqualTo(scenario.getOwner());
        assertThat(next.timeNs())
                .isBetween(scenario.getTimeNs(FaultLanded.class), scenario.getTimeNs(FaultHealed.class));
    }

    @Test
    void shouldResumeStaleOwnerBetweenItsSuccessorsEffectAndTheNextStep() {
        StagedScenario scenario = new StagedScenario("stale-owner");
        Recorded<Attempt> delivery = scenario.listAttempts(0).getFirst();

        assertThat(delivery.event().sender().host()).isNotEqualTo(scenario.getOwner());
        assertThat(scenario.getTimeNs(FaultHealed.class))
                .isBetween(
                        delivery.timeNs(), scenario.listAttempts(1).getFirst().timeNs());
    }

    @Test
    void shouldMakeOwnerRetryAfterAWithheldAck() {
        StagedScenario scenario = new StagedScenario("withheld-ack/effect-stored");

        assertThat(scenario.listAttempts(0))
                .filteredOn(attempt -> attempt.event().sender().host() == scenario.getOwner())
                .hasSizeGreaterThan(1);
    }

    @Test
    void shouldHoldSlowStepUntilTheRecoveryDeadlineWhileRivalsContend() {
        StagedScenario scenario = new StagedScenario("slow-step");
        long entryNs = scenario.getTimeNs(GateEntered.class);
        long openingNs = scenario.getTimeNs(GateOpened.class);

        assertThat(openingNs - entryNs)
                .isGreaterThanOrEqualTo(
                        evidence.plan.getManifest().timings().recoveryDeadline().toNanos());
        assertThat(scenario.listEvents(ClaimReported.class))
                .anyMatch(result -> result.event().sender().host() != scenario.getOwner()
                        && result.timeNs() > (entryNs + openingNs) / 2
                        && result.timeNs() < openingNs);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rival-restart", "service-restart"})
    void shouldHoldOwnerAtTheGateForTheOverrunTimeAfterARestart(String name) {
        StagedScenario scenario = new StagedScenario(name);

        assertThat(scenario.getTimeNs(GateOpened.class) - scenario.getTimeNs(FaultHealed.class))
                .isGreaterThanOrEqualTo(evidence.plan.getOverrunTime().toNanos());
    }

    @Test
    void shouldSubmitToEveryHostBeforeDuringAndAfterTheStep() {
        StagedScenario scenario = new StagedScenario("repeated-submission");
        long entryNs = scenario.getTimeNs(GateEntered.class);
        long completionNs = scenario.getTimeNs(WorkflowCompleted.class);

        Map<String, Set<Integer>> hostsByPeriod = scenario.listEvents(WorkflowSubmitted.class).stream()
                .collect(Collectors.groupingBy(
                        record -> record.timeNs() < entryNs
                                ? "before"
                                : record.timeNs() < completionNs ? "during" : "after",
                        Collectors.mapping(record -> record.event().host(), Collectors.toSet())));
        assertThat(hostsByPeriod.values()).hasSize(3).containsOnly(Set.of(0, 1, 2));
    }

    @Test
    void shouldCrashOwnerAndServicesAndThenSuccessorAtTheirDeliveries() {
        StagedScenario scenario = new StagedScenario("successor-crash");
        List<Recorded<Attempt>> attempts = scenario.listAttempts(0);

        assertThat(scenario.listEvents(FaultLanded.class))
                .hasSize(3)
                .allSatisfy(crash -> assertThat(crash.timeNs())
                        .isBetween(
                                attempts.getFirst().timeNs(), attempts.getLast().timeNs()));
        assertThat(attempts.stream().map(attempt -> attempt.event().sender()).distinct())
                .hasSizeGreaterThanOrEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "2, 1"})
    void shouldCrashEachBranchBetweenItsSiblingsEffectAndItsOwn(int branch, int sibling) {
        StagedScenario scenario = new StagedScenario("branch-crash/" + branch);

        assertThat(scenario.getTimeNs(FaultLanded.class))
                .isBetween(
                        scenario.listAttempts(sibling).getFirst().timeNs(),
                        scenario.listAttempts(branch).getFirst().timeNs());
    }

    @Test
    void shouldDispatchCompletedWorkflowBeforeAndAfterItsResubmissionToRestartedServices() {
        StagedScenario scenario = new StagedScenario("resubmission-after-restart");
        long resubmissionNs =
                scenario.listEvents(WorkflowSubmitted.class).getLast().timeNs();

        assertThat(scenario.getTimeNs(WorkflowCompleted.class)).isLessThan(scenario.getTimeNs(FaultLanded.class));
        assertThat(scenario.listEvents(Dispatched.class))
                .anyMatch(dispatch ->
                        dispatch.timeNs() > scenario.getTimeNs(FaultHealed.class) && dispatch.timeNs() < resubmissionNs)
                .anyMatch(dispatch -> dispatch.timeNs() > resubmissionNs);
    }

    @Test
    void shouldExceedNeitherOfferedRateNorInFlightLimit() {
        Profile profile = evidence.plan.getProfile();
        List<PlannedWorkflow> workflows = evidence.plan.getWorkflows();
        PlannedWorkflow first = workflows.stream()
                .filter(workflow -> workflow.purpose() == PlannedWorkflow.Purpose.LOAD)
                .findFirst()
                .orElseThrow();
        long startNs = evidence.getFirstTimeNs(PhaseStarted.class, event -> event.phase() == Phase.LOAD);
        int inFlightCount = 0;
        var submittedWorkflows = new HashSet<Integer>();
        var submittedLengths = new IntSummaryStatistics();
        for (var record : evidence.listEvents(
                WorkflowEvent.class,
                event -> event.workflow() >= first.index() && !(event instanceof WorkflowEvent.WorkflowNamed))) {
            if (!(record.event() instanceof WorkflowSubmitted)) {
                inFlightCount--;
                continue;
            }
            // The oldest workflows are submitted again after the load, and have no second completion.
            if (!submittedWorkflows.add(record.event().workflow())) {
                assertThat(inFlightCount)
                        .as("workflows in flight at a resubmission")
                        .isZero();
                continue;
            }
            inFlightCount++;
            submittedLengths.accept(workflows.get(record.event().workflow()).stepCount());
            // Concurrent submissions are recorded in any order, so any one of them may be the last that was due.
            long earlierStepCount = submittedLengths.getSum() - submittedLengths.getMax();

            assertThat(inFlightCount)
                    .isLessThanOrEqualTo(profile.hosts() * profile.load().workflowsInFlightPerHost());
            assertThat(record.timeNs() - startNs)
                    .isGreaterThanOrEqualTo(TimeUnit.SECONDS.toNanos(earlierStepCount)
                            / profile.load().offeredRate());
        }
        assertThat(inFlightCount).isZero();
    }

    private record StagedScenario(RunEvidence records) {
        StagedScenario(String name) {
            this(evidence.readScenario(name));
        }

        <E extends Event> List<Recorded<E>> listEvents(Class<E> type) {
            return records.listEvents(type, _ -> true);
        }

        long getTimeNs(Class<? extends Event> type) {
            return records.getFirstTimeNs(type, _ -> true);
        }

        int getOwner() {
            return listEvents(PointReached.class).getFirst().event().host();
        }

        List<Recorded<Attempt>> listAttempts(int stepIndex) {
            int firstStep = listEvents(WorkflowDeclared.class)
                    .getFirst()
                    .event()
                    .workflow()
                    .firstStep();
            return records.listEvents(Attempt.class, attempt -> attempt.step() == firstStep + stepIndex);
        }
    }
}
