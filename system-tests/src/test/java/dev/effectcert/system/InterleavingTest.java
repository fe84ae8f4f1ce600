package dev.effectcert.system;

import static dev.effectcert.system.CommandProcess.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.Phase;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import dev.effectcert.evidence.event.WorkflowEvent;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Scenario;
import java.nio.file.Path;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Checks in the evidence of one run that each scenario forced its interleaving, and that the load kept its limits. */
class InterleavingTest {
    private static RunEvidence evidence;

    @BeforeAll
    static void runReferenceEngine(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        runCommand(directory, "run --engine reference --profile quick --seed 5 --output out", 0);
        evidence = new RunEvidence(directory.resolve("out"));
    }

    @Test
    void shouldLandEveryStagedFault() {
        assertThat(streamFaultScenarios(Fault.Kind.values()))
                .isNotEmpty()
                .allSatisfy(scenario -> assertThat(getLandingNs(scenario)).isLessThanOrEqualTo(getHealingNs(scenario)));
    }

    @Test
    void shouldKeepOwnerDownUntilAnotherHostHasDeliveredTheNextStep() {
        assertThat(streamFaultScenarios(Fault.Kind.CRASH, Fault.Kind.PAUSE))
                .hasSize(6)
                .allSatisfy(scenario -> {
                    var next = evidence.listEvents(Attempt.class, attempt -> attempt.step() == scenario.step() + 1)
                            .getFirst();

                    assertThat(next.event().sender().host()).isNotEqualTo(scenario.owner());
                    assertThat(next.timeNs()).isBetween(getLandingNs(scenario), getHealingNs(scenario));
                });
    }

    @Test
    void shouldEndNoProcessOfAPairAfterItsOwnerWasDisplaced() {
        assertThat(streamFaultScenarios(Fault.Kind.PAUSE, Fault.Kind.PARTITION))
                .isNotEmpty()
                .allSatisfy(displacement -> assertThat(streamFaultScenarios(Fault.Kind.CRASH, Fault.Kind.STOP))
                        .filteredOn(
                                exit -> exit.owner() == displacement.owner() || exit.rival() == displacement.owner())
                        .allMatch(exit -> getLandingNs(exit) < getLandingNs(displacement)));
    }

    @Test
    void shouldResumeStaleOwnerBetweenItsSuccessorsEffectAndTheNextStep() {
        Scenario scenario = getScenario(Scenario.Kind.STALE_OWNER);
        var delivery = evidence.listEvents(Attempt.class, attempt -> attempt.step() == scenario.step())
                .getFirst();

        assertThat(delivery.event().sender().host()).isNotEqualTo(scenario.owner());
        assertThat(getHealingNs(scenario))
                .isBetween(
                        delivery.timeNs(),
                        evidence.getFirstTimeNs(Attempt.class, attempt -> attempt.step() == scenario.step() + 1));
    }

    @Test
    void shouldMakeOwnerRetryAfterAWithheldAck() {
        Scenario scenario =
                streamFaultScenarios(Fault.Kind.WITHHELD_ACK).findFirst().orElseThrow();

        assertThat(evidence.listEvents(
                        Attempt.class,
                        attempt -> attempt.step() == scenario.step()
                                && attempt.sender().host() == scenario.owner()))
                .hasSizeGreaterThan(1);
    }

    @Test
    void shouldHoldSlowStepUntilTheRecoveryDeadlineWhileTheRivalContends() {
        Scenario scenario = getScenario(Scenario.Kind.SLOW_STEP);
        long entryNs = evidence.getFirstTimeNs(GateEntered.class, entry -> entry.step() == scenario.step());

        assertThat(getOpeningNs(scenario) - entryNs)
                .isGreaterThanOrEqualTo(
                        evidence.plan.getManifest().timings().recoveryDeadline().toNanos());
        assertThat(evidence.getFirstTimeNs(
                        ClaimReported.class,
                        result -> result.step() == scenario.step()
                                && result.sender().host() == scenario.rival()))
                .isBetween(entryNs, getOpeningNs(scenario));
    }

    @Test
    void shouldHoldOwnerAtTheGateForTheStartupRecoveryTimeAfterARestart() {
        assertThat(Stream.of(Scenario.Kind.RIVAL_RESTART, Scenario.Kind.SERVICE_RESTART)
                        .map(InterleavingTest::getScenario))
                .allSatisfy(scenario -> assertThat(getOpeningNs(scenario) - getHealingNs(scenario))
                        .isGreaterThanOrEqualTo(
                                evidence.plan.getStartupRecoveryTime().toNanos()));
    }

    @Test
    void shouldSubmitOnBothHostsBeforeDuringAndAfterTheStep() {
        Scenario scenario = getScenario(Scenario.Kind.REPEATED_SUBMISSION);
        long entryNs = evidence.getFirstTimeNs(GateEntered.class, entry -> entry.step() == scenario.step());
        long completionNs =
                evidence.getFirstTimeNs(WorkflowCompleted.class, event -> event.workflow() == scenario.workflow());

        assertThat(evidence.listEvents(WorkflowSubmitted.class, event -> event.workflow() == scenario.workflow()))
                .extracting(record ->
                        record.timeNs() < entryNs ? "before" : record.timeNs() < completionNs ? "during" : "after")
                .containsExactly("before", "before", "during", "during", "after", "after");
    }

    @Test
    void shouldCrashOwnerAndServicesAndThenSuccessorAtTheirDeliveries() {
        Scenario scenario = getScenario(Scenario.Kind.SUCCESSOR_CRASH);
        var attempts = evidence.listEvents(Attempt.class, attempt -> attempt.step() == scenario.step());
        long successorCrashNs = evidence.getFirstTimeNs(
                FaultLanded.class,
                event -> event.fault() == scenario.successorFault().id());

        assertThat(List.of(getLandingNs(scenario), getLandingNs(getScenario(Scenario.Kind.SERVICE_RESTART))))
                .allSatisfy(crashNs ->
                        assertThat(crashNs).isBetween(attempts.getFirst().timeNs(), successorCrashNs));
        assertThat(attempts.stream().map(attempt -> attempt.event().sender()).distinct())
                .hasSizeGreaterThanOrEqualTo(3);
        assertThat(attempts.getLast().timeNs()).isGreaterThan(successorCrashNs);
    }

    @Test
    void shouldCrashEachBranchBetweenItsSiblingsEffectAndItsOwn() {
        assertThat(evidence.plan.getScenarios())
                .filteredOn(scenario -> scenario.kind() == Scenario.Kind.BRANCH_CRASH)
                .hasSize(2)
                .allSatisfy(scenario -> {
                    int firstBranch =
                            evidence.plan.getWorkflowOfStep(scenario.step()).firstStep() + 1;
                    int sibling = scenario.step() == firstBranch ? firstBranch + 1 : firstBranch;

                    assertThat(getLandingNs(scenario))
                            .isBetween(
                                    evidence.getFirstTimeNs(Attempt.class, attempt -> attempt.step() == sibling),
                                    evidence.getFirstTimeNs(
                                            Attempt.class, attempt -> attempt.step() == scenario.step()));
                });
    }

    @Test
    void shouldDispatchCompletedWorkflowBeforeAndAfterItsResubmissionToRestartedServices() {
        Scenario scenario = getScenario(Scenario.Kind.RESUBMISSION_AFTER_RESTART);
        Scenario restart = getScenario(Scenario.Kind.SERVICE_RESTART);
        long resubmissionNs = evidence.listEvents(
                        WorkflowSubmitted.class, event -> event.workflow() == scenario.workflow())
                .getLast()
                .timeNs();

        assertThat(evidence.getFirstTimeNs(WorkflowCompleted.class, event -> event.workflow() == scenario.workflow()))
                .isLessThan(getLandingNs(restart));
        assertThat(evidence.listEvents(Dispatched.class, event -> event.step() == scenario.step()))
                .anyMatch(dispatch -> dispatch.timeNs() > getHealingNs(restart) && dispatch.timeNs() < resubmissionNs)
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
        var submittedLengths = new IntSummaryStatistics();
        for (var record : evidence.listEvents(
                WorkflowEvent.class,
                event -> event.workflow() >= first.index() && !(event instanceof WorkflowEvent.WorkflowNamed))) {
            if (!(record.event() instanceof WorkflowSubmitted)) {
                inFlightCount--;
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

    private static Stream<Scenario> streamFaultScenarios(Fault.Kind... kinds) {
        return evidence.plan.getScenarios().stream()
                .filter(scenario -> scenario.kind() == Scenario.Kind.FAULT
                        && List.of(kinds).contains(scenario.fault().kind()));
    }

    private static Scenario getScenario(Scenario.Kind kind) {
        return evidence.plan.getScenarios().stream()
                .filter(scenario -> scenario.kind() == kind)
                .findFirst()
                .orElseThrow();
    }

    private static long getLandingNs(Scenario scenario) {
        return evidence.getFirstTimeNs(
                FaultLanded.class, event -> event.fault() == scenario.fault().id());
    }

    private static long getHealingNs(Scenario scenario) {
        return evidence.getFirstTimeNs(
                FaultHealed.class, event -> event.fault() == scenario.fault().id());
    }

    private static long getOpeningNs(Scenario scenario) {
        return evidence.getFirstTimeNs(GateOpened.class, event -> event.step() == scenario.step());
    }
}
