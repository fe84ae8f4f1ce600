package dev.effectcert.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.agent.api.Progress;
import dev.effectcert.evidence.Phase;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.event.RunEvent;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.manifest.Manifests;
import dev.effectcert.supervisor.task.Waits;
import dev.effectcert.transport.HttpStatusException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PhaseDriverTest {
    private static final Duration OUTAGE_TIMEOUT = Duration.ofSeconds(2);
    private static Plan plan;

    private final List<RunProgress> reports = new ArrayList<>();
    private final FakeAgent first = new FakeAgent(0);
    private FakeAgent second = new FakeAgent(1);
    private final List<Integer> fencedAgents = new ArrayList<>();
    private boolean isSecondCellAgent;

    @BeforeAll
    static void createPlan(@TempDir Path directory) throws IOException {
        plan = loadPlan(directory, "{drainDeadline: 1s, redeliverySlack: 500ms}");
    }

    private static Plan loadPlan(Path directory, String windows) throws IOException {
        Path profile =
                Files.writeString(directory.resolve("profile.yaml"), "{extends: quick, windows: " + windows + "}");
        Path manifest = Files.writeString(directory.resolve("engine.yaml"), """
                name: test
                guarantee: exactly-once
                timings: {recoveryDeadline: 1s, ackTimeout: 200ms, redeliveryHorizon: 200ms}
                host: {command: [host]}
                """);
        return Plan.create(1, Profiles.load(profile.toString()), Manifests.load(manifest));
    }

    @Test
    void shouldRunEveryPhaseInOrderAndSeal() throws Exception {
        assertThat(createDriver().driveToSeal()).containsExactly(first.getSeal(), second.getSeal());

        assertThat(second.enteredPhases).isEqualTo(Phase.SEQUENCE);
        assertThat(second.isDrainDeadlinePassed).isFalse();
        assertThat(second.lastMarker)
                .returns(7L, RunEvent.ClockMarker::epoch)
                .returns(42L, RunEvent.ClockMarker::agentNs);
        assertThat(reports.getLast().counts().effects()).isEqualTo(200);
    }

    @Test
    void shouldBlameTheWitnessWhenAnAgentCannotSealWithoutAMajority() {
        second = new FakeAgent(1) {
            @Override
            public boolean prepareSeal() {
                throw new HttpStatusException(503, "no majority of witness replicas answered");
            }
        };

        assertThatThrownBy(() -> createDriver().driveToSeal())
                .hasMessageContainingAll("the witness was unavailable", "no majority")
                .hasMessageNotContaining("did not answer");
    }

    @Test
    void shouldResumeWhenPredecessorAdvancedOnlyOneAgent() throws Exception {
        List<Phase> phasesThroughLoad = Phase.SEQUENCE.stream()
                .filter(phase -> phase.compareTo(Phase.LOAD) <= 0)
                .toList();
        phasesThroughLoad.forEach(first::enterPhase);
        phasesThroughLoad.forEach(second::enterPhase);
        first.enterPhase(Phase.HEALING);

        assertThat(createDriver().driveToSeal()).hasSize(2);
        assertThat(second.enteredPhases).isEqualTo(Phase.SEQUENCE);
    }

    @Test
    void shouldStopHostsOfAllAgentsWhenOneIsNotQuietByDrainDeadline() throws Exception {
        second.isQuiet = false;

        assertThat(createDriver().driveToSeal()).hasSize(2);
        assertThat(List.of(first, second)).allMatch(agent -> agent.isDrainDeadlinePassed);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void shouldContinueDrainDeadlineOfPredecessor(boolean wasQuietInTime, boolean isQuietExtended) throws Exception {
        for (FakeAgent agent : List.of(first, second)) {
            Phase.SEQUENCE.forEach(agent::enterPhase);
            agent.phaseElapsed = plan.getDrainDeadline().plusMillis(1);
        }
        second.isQuiet = wasQuietInTime;
        first.isQuietExtended = isQuietExtended;
        // The engine becomes quiet after one poll, which a restarted deadline would accept.
        ProgressReporter reporter = new ProgressReporter(plan, _ -> {}, (phase, _, _) -> {
            second.isQuiet |= phase == Phase.QUIET;
            return Optional.empty();
        });

        assertThat(new PhaseDriver(plan, createAgents(Duration.ofMinutes(5)), reporter).driveToSeal())
                .hasSize(2);
        assertThat(second.isDrainDeadlinePassed).isEqualTo(!wasQuietInTime && !isQuietExtended);
    }

    @Test
    void shouldAbortWhenQuietDoesNotAccrueWithoutHosts() {
        second = new FakeAgent(1) {
            @Override
            public void passDrainDeadline() {}
        };
        second.isQuiet = false;

        assertAborted(createDriver(), "did not accrue");
    }

    @Test
    void shouldAbortWhenWitnessMajorityIsUnavailable() {
        second.witnessUnavailable = OUTAGE_TIMEOUT.plusMillis(1);

        assertAborted(createDriver(), "no majority of witness nodes");
    }

    @Test
    void shouldAbortWithFailureOfAgent() {
        second.failure = new Progress.Failure(Progress.Failure.Kind.ENGINE_START, "host 5 exited with code 2");

        assertAborted(createDriver(), "host 5 exited with code 2");
    }

    @Test
    void shouldAbortWhenAgentDoesNotAnswer() {
        second = new FakeAgent(1) {
            @Override
            public void enterPhase(Phase phase) {
                try {
                    Thread.sleep(Long.MAX_VALUE);
                } catch (InterruptedException _) {
                    throw new CancellationException();
                }
            }
        };

        assertAborted(createDriver(), "agent 1 did not answer within 2s");
    }

    @Test
    void shouldStillAwaitQuietAfterSkippingWork() throws Exception {
        PhaseDriver driver = createDriver();
        driver.skipRemainingWork();

        assertThat(driver.driveToSeal()).hasSize(2);
        assertThat(List.of(first, second))
                .allMatch(agent -> agent.phaseOfSkip == Phase.SERVICES && agent.enteredPhases.contains(Phase.QUIET));
    }

    @Test
    void shouldAbortWhenCancelledBeforeAnyWorkflow() {
        PhaseDriver driver = createDriver();
        driver.cancelRun();

        assertAborted(driver, "cancelled");
    }

    @Test
    void shouldHealAndSealWhenASuccessorIsCancelled() throws Exception {
        for (FakeAgent agent : List.of(first, second)) {
            agent.enterPhase(Phase.CONTROLS);
        }
        // The fake agents report one hour of quiet.
        PhaseDriver driver = createDriver(Duration.ofHours(2));
        driver.cancelRun();

        assertThat(driver.driveToSeal()).hasSize(2);
        assertThat(List.of(first, second))
                .allMatch(agent -> agent.phaseOfSkip != null && agent.enteredPhases.contains(Phase.HEALING));
    }

    @Test
    void shouldEndTheQuietWindowOfACancelledRunAfterOutageTimeout() {
        for (FakeAgent agent : List.of(first, second)) {
            Phase.SEQUENCE.forEach(agent::enterPhase);
        }
        PhaseDriver driver = createDriver();
        driver.cancelRun();

        assertThatThrownBy(driver::driveToSeal)
                .isInstanceOfSatisfying(
                        RunAbortedException.class,
                        abort -> assertThat(abort.getFailure().kind()).isEqualTo(Progress.Failure.Kind.CANCELLED));
    }

    @Test
    void shouldStopWithoutAbortingWhenAgentRefusesEpoch() {
        second = new FakeAgent(1) {
            @Override
            public void enterPhase(Phase phase) {
                throw new HttpStatusException(409, "epoch 7 is lower than 8");
            }
        };

        assertThatThrownBy(createDriver()::driveToSeal).isInstanceOf(StaleEpochException.class);
    }

    private void assertAborted(PhaseDriver driver, String expectedCause) {
        assertThatThrownBy(driver::driveToSeal)
                .isInstanceOf(RunAbortedException.class)
                .hasMessageContaining(expectedCause);
        assertThat(first.isSealed).isFalse();
    }

    @Test
    void shouldSealWithoutCellAgentThatFailsInQuietPhase() throws Exception {
        isSecondCellAgent = true;
        second = new FakeAgent(1) {
            @Override
            public boolean prepareSeal() {
                throw new HttpStatusException(404, "the run was lost");
            }
        };

        assertThat(createDriver().driveToSeal()).containsExactly(first.getSeal());

        assertThat(first.droppedAgents).containsExactly(1);
        assertThat(first.enteredPhases).endsWith(Phase.QUIET);
        assertThat(fencedAgents).containsExactly(1);
    }

    @Test
    void shouldNotCallAgentThatPredecessorDropped() throws Exception {
        isSecondCellAgent = true;
        first.droppedAgents.add(1);

        assertThat(createDriver().driveToSeal()).containsExactly(first.getSeal());

        assertThat(second.enteredPhases).isEmpty();
    }

    @Test
    void shouldSealIfCellAgentFailsAfterTheDecisionToSeal() throws Exception {
        isSecondCellAgent = true;
        second = new FakeAgent(1) {
            @Override
            public Optional<List<StreamSeal>> commitSeal() {
                throw new HttpStatusException(404, "the run was lost");
            }
        };

        assertThat(createDriver().driveToSeal()).containsExactly(first.getSeal());
        assertThat(first.droppedAgents).isEmpty();
    }

    @Test
    void shouldNotDropCellAgentOnWhichTheEngineExceededLimit() {
        isSecondCellAgent = true;
        second.failure = new Progress.Failure(Progress.Failure.Kind.LIMIT_EXCEEDED, "too many threads");

        assertThatThrownBy(() -> createDriver().driveToSeal()).hasMessage("too many threads");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldStartWithoutAgentOnlyIfItHoldsOnlyCells(boolean isCellAgent) throws Exception {
        isSecondCellAgent = isCellAgent;
        CellAgents.Assigner assigner = group -> group.sendToAll(agent -> {
            if (agent.getIndex() == 1) {
                throw new HttpStatusException(500, "cannot install the build");
            }
        });

        if (isCellAgent) {
            createAgents(OUTAGE_TIMEOUT).assignAgents(assigner);
            assertThat(createDriver().driveToSeal()).containsExactly(first.getSeal());
        } else {
            assertThatThrownBy(() -> createAgents(OUTAGE_TIMEOUT).assignAgents(assigner))
                    .hasMessageContaining("cannot install the build");
        }
    }

    @Test
    void shouldSealWithoutCellAgentThatCannotReachTheWitness() throws Exception {
        isSecondCellAgent = true;
        second.witnessUnavailable = OUTAGE_TIMEOUT.plusMillis(1);

        assertThat(createDriver().driveToSeal()).containsExactly(first.getSeal());

        assertThat(first.droppedAgents).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldDropCellAgentBeforeOutageTimeoutOnlyIfTheOutageIsItsOwn(boolean isCommon) throws Exception {
        isSecondCellAgent = true;
        second.witnessUnavailable = Duration.ofSeconds(20);
        first.witnessUnavailable = isCommon ? second.witnessUnavailable : Duration.ZERO;

        assertThat(createDriver(Duration.ofMinutes(5)).driveToSeal()).hasSize(isCommon ? 2 : 1);
    }

    @Test
    void shouldDropCellAgentWhoseDiskHangsUntilTheDrainDeadline() throws Exception {
        isSecondCellAgent = true;
        second.isQuiet = false;
        second.isQuietDelayed = true;

        assertThat(createDriver().driveToSeal()).containsExactly(first.getSeal());
    }

    @Test
    void shouldDropCellAgentWhosePauseOutlastsTheDrainDeadline() throws Exception {
        isSecondCellAgent = true;
        second = new FakeAgent(1) {
            @Override
            public boolean prepareSeal() {
                if (!isDrainDeadlinePassed) {
                    Waits.sleepFor(plan.getDrainDeadline().plusMillis(100));
                    isQuiet = false;
                }
                return super.prepareSeal();
            }
        };

        assertThat(createDriver(Duration.ofMinutes(5)).driveToSeal()).containsExactly(first.getSeal());

        assertThat(first.isDrainDeadlinePassed).isFalse();
    }

    @Test
    void shouldPassDrainDeadlineIfEngineIsNotQuietOnUndisturbedCellAgent(@TempDir Path directory) throws Exception {
        isSecondCellAgent = true;
        second.isQuiet = false;
        // No pause of this test's process can be taken for one of the agent.
        Plan tolerantPlan =
                loadPlan(directory, "{drainDeadline: 1s, redeliverySlack: 500ms, canaryLapse: 10m, quietFloor: 30m}");
        ProgressReporter reporter = new ProgressReporter(plan, _ -> {}, (_, _, _) -> Optional.empty());

        assertThat(new PhaseDriver(tolerantPlan, createAgents(Duration.ofMinutes(5)), reporter).driveToSeal())
                .hasSize(2);

        assertThat(second.isDrainDeadlinePassed).isTrue();
    }

    @Test
    void shouldFinishSealOfPredecessorWithoutCellAgent() throws Exception {
        isSecondCellAgent = true;
        first.isSealed = true;
        second = new FakeAgent(1) {
            @Override
            public List<Integer> dropAgents(List<Integer> agents) {
                throw new HttpStatusException(404, "the run was lost");
            }

            @Override
            public Optional<List<StreamSeal>> commitSeal() {
                throw new HttpStatusException(404, "the run was lost");
            }
        };

        assertThat(createDriver().driveToSeal()).containsExactly(first.getSeal());
    }

    @Test
    void shouldSealWithoutCellAgentThatIsLostAfterTheDrainDeadline() throws Exception {
        isSecondCellAgent = true;
        first.isQuiet = false;
        second = new FakeAgent(1) {
            @Override
            public void passDrainDeadline() {
                failure = new Progress.Failure(Progress.Failure.Kind.HARNESS, "the disk is full");
            }
        };

        assertThat(createDriver().driveToSeal()).containsExactly(first.getSeal());
        assertThat(first.isDrainDeadlinePassed).isTrue();
        assertThat(fencedAgents).containsExactly(1);
    }

    private CellAgents createAgents(Duration timeout) {
        return new CellAgents(
                FakeAgent.createGroup(timeout, first, second),
                agent -> isSecondCellAgent && agent == 1,
                fencedAgents::addAll);
    }

    private PhaseDriver createDriver() {
        return createDriver(OUTAGE_TIMEOUT);
    }

    private PhaseDriver createDriver(Duration outageTimeout) {
        return new PhaseDriver(
                plan,
                createAgents(outageTimeout),
                new ProgressReporter(plan, reports::add, (_, _, _) -> Optional.empty()));
    }
}
