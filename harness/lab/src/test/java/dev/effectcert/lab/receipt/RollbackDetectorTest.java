package dev.effectcert.lab.receipt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.effectcert.lab.api.Completion;
import dev.effectcert.lab.api.LostWrite;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.queue.Allocation;
import dev.effectcert.lab.queue.RegistryFixture;
import dev.effectcert.lab.queue.RegistrySession;
import dev.effectcert.lab.queue.RunArchives;
import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.lab.queue.RunStore;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.JsonServer;
import dev.effectcert.transport.PortReservation;
import dev.effectcert.verdict.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RollbackDetectorTest extends RegistryFixture {
    private final List<Address> nodes = new ArrayList<>();
    private final List<RunRecord> purgedRuns = new ArrayList<>();
    private RegistrySession session;
    private RunStore runs;
    private RollbackDetector detector;

    @TempDir(cleanup = CleanupMode.NEVER)
    Path directory;

    @BeforeEach
    void startLab() throws IOException {
        Stream.of("first", "second").forEach(this::startNode);
        startRegistry(directory.resolve("original"));
        startEpoch(nodes);
        startRun("run");
    }

    /** A node may still be storing a periodic copy after its server has closed, which fails a single attempt to delete its directory. */
    @AfterEach
    @Override
    protected void closeResources() throws Exception {
        super.closeResources();
        await().atMost(Duration.ofMinutes(1))
                .pollDelay(Duration.ZERO)
                .ignoreExceptions()
                .untilAsserted(() -> PathUtils.deleteDirectory(directory));
    }

    @Test
    void shouldRestoreEachLostFactOnlyOnceTheOperatorAccepts() throws IOException {
        startRun("cancelled");
        runs.cancelRun("cancelled", "admin");
        finishRun(Outcome.RUNNER_BLOCKED);
        runs.addRerun("run");
        await().atMost(Duration.ofMinutes(1))
                .until(() -> Files.exists(directory.resolve("second/receipts/run-attempt2.queued"))
                        && Files.exists(directory.resolve("second/receipts/cancelled.cancelled")));
        rollBackTo("run", "cancelled");

        startEpoch(nodes.subList(1, 2));
        assertThat(detector.findProblem()).isPresent();
        assertThatThrownBy(() -> detector.confirmRun("run", _ -> true)).hasMessageContaining("rolled back");
        assertThat(detector.getRecovery().acceptRollback(purgedRuns::add))
                .containsExactly(
                        new LostWrite("run-attempt2", "red", LostWrite.Kind.QUEUED, null),
                        new LostWrite("cancelled", "red", LostWrite.Kind.CANCELLED, null),
                        new LostWrite("run", "red", LostWrite.Kind.PUBLISHED, Outcome.RUNNER_BLOCKED));
        assertThat(session.isOpen()).isFalse();

        startEpoch(nodes);
        assertThat(detector.findProblem()).isEmpty();
        assertThat(runs.getRun("run"))
                .returns(RunState.FINISHED, RunRecord::getState)
                .returns(true, RunRecord::hasLostResults);
        assertThat(runs.getRun("run").completion().rerunId()).isEqualTo("run-attempt2");
        assertThat(runs.getRun("run-attempt2").rejection()).contains("submit it again");
        assertThat(runs.getRun("cancelled"))
                .returns(true, RunRecord::cancelRequested)
                .returns("admin", RunRecord::cancelledBy);
    }

    @Test
    void shouldRequireNoArchiveOfARunWithLostResults() throws IOException {
        finishRun(Outcome.PASS);
        rollBackTo("run");
        runs.updateRun("run", run -> run.withSchedule(new RunArchives.Archive("schedule", 1)));
        startEpoch(nodes);

        detector.getRecovery().acceptRollback(purgedRuns::add);

        assertThat(runs.getRun("run").listRequiredArchives()).isEmpty();
    }

    @Test
    void shouldNotTakeTheReceiptsOfASuccessorForARollback() throws IOException {
        RollbackDetector predecessor = detector;
        startEpoch(nodes);
        finishRun(Outcome.PASS);

        assertThatThrownBy(() -> predecessor.confirmRun("run", _ -> true)).hasMessageContaining("epoch has ended");
        assertThat(predecessor.findProblem()).isEmpty();
    }

    @Test
    void shouldRefuseToConfirmARunThatNoNodeRemembers() {
        assertThatThrownBy(() -> detector.confirmRun("run", _ -> false)).hasMessageContaining("no node");
    }

    @Test
    void shouldReadACorruptReceiptFromAnotherNode() throws IOException {
        finishRun(Outcome.FAIL);
        rollBackTo("run");
        Path file = directory.resolve("first/receipts/run.published.fail.sha256:0");
        byte[] content = Files.readAllBytes(file);
        content[content.length / 2] ^= 1;
        Files.write(file, content);

        startEpoch(nodes.subList(0, 1));
        assertThatThrownBy(() -> detector.getRecovery().acceptRollback(purgedRuns::add))
                .hasMessageContaining(file.getFileName().toString());
        startEpoch(nodes);
        assertThat(detector.getRecovery().acceptRollback(purgedRuns::add))
                .extracting(LostWrite::outcome)
                .containsExactly(Outcome.FAIL);
    }

    @Test
    void shouldNameTheOtherVerdictWhenItsOnlyHolderReturnsTooLate() throws IOException {
        finishRun(Outcome.FAIL);
        rollBackTo("run");
        storeCompletion(Outcome.RUNNER_BLOCKED);

        startEpoch(nodes);
        detector.getRecovery().acceptRollback(purgedRuns::add);
        startEpoch(nodes);
        assertThat(detector.findProblem()).isEmpty();
        assertThat(runs.getRun("run").completion().warnings())
                .singleElement()
                .asString()
                .contains("another verdict too: fail");
    }

    @Test
    void shouldStopForAnotherVerdictOfARunThatWasRestoredBefore() throws IOException {
        finishRun(Outcome.FAIL);
        rollBackTo("run");
        PathUtils.deleteDirectory(directory.resolve("second"));
        startEpoch(nodes.subList(1, 2));
        finishRun(Outcome.PASS);
        rollBackTo("run");
        startEpoch(nodes.subList(1, 2));
        detector.getRecovery().acceptRollback(purgedRuns::add);

        startEpoch(nodes);
        assertThat(detector.getRecovery().acceptRollback(purgedRuns::add))
                .extracting(LostWrite::outcome)
                .containsExactly(Outcome.FAIL);
    }

    @Test
    void shouldRememberAStartThatTheRegistryHasLostWithoutStopping() throws IOException {
        ReceiptQuorum unrestored = new ReceiptQuorum(nodes, List.of(nodes.getLast()), Set::of);
        ReceiptQuorum restored = new ReceiptQuorum(nodes, nodes, () -> detector.listInstanceIds(nodes));
        assertThat(detector.countStarts("run", _ -> true, unrestored)).isZero();
        detector.recordStart("run", 0, nodes.getLast()::equals, unrestored);

        rollBackTo("run");
        startEpoch(nodes);

        assertThat(detector.countStarts("run", _ -> true, restored)).isOne();
        detector.recordStart("run", 2, _ -> true, restored);
        assertThat(detector.countStarts("run", _ -> true, restored)).isEqualTo(3);
        startRun("run-attempt2");
        assertThat(detector.countStarts("run-attempt2", _ -> true, restored)).isZero();
        assertThat(detector.findProblem()).isEmpty();
        assertThat(detector.listInstanceIds(nodes)).hasSize(2);
        assertThatThrownBy(() -> detector.countStarts("run", nodes.getFirst()::equals, restored))
                .hasMessageContaining("needs receipts");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldListAndEndARunThatTheBackupHoldsAsPublished(boolean isPurged) throws IOException {
        finishRun(Outcome.PASS);
        runs.updateRun("run", run -> isPurged ? run.withPurgedEvidence() : run);
        detector.confirmRun("run", _ -> true);
        rollBackTo("run");
        runs.updateRun("run", run -> run.withPublication(createCompletion(Outcome.PASS)));
        startEpoch(nodes);

        assertThat(detector.getRecovery().acceptRollback(purgedRuns::add))
                .extracting(LostWrite::kind)
                .contains(LostWrite.Kind.FINISHED);

        startEpoch(nodes);
        assertThat(detector.findProblem()).isEmpty();

        assertThat(runs.getRun("run"))
                .returns(RunState.FINISHED, RunRecord::getState)
                .returns(Outcome.PASS, RunRecord::getOutcome);
    }

    @Test
    void shouldListAndRestoreALostPurge() throws IOException {
        finishRun(Outcome.PASS);
        runs.updateRun("run", RunRecord::withPurgedEvidence);
        detector.confirmRun("run", _ -> true);
        rollBackTo("run");
        storeCompletion(Outcome.PASS);
        startEpoch(nodes);

        assertThat(detector.getRecovery().acceptRollback(purgedRuns::add))
                .containsExactly(new LostWrite("run", "red", LostWrite.Kind.PURGED, null));
        assertThat(runs.getRun("run").archives().evidencePurged()).isTrue();
        assertThat(purgedRuns).containsExactly(runs.getRun("run"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldRestoreOnlyTheTeamsCancellationOfAPublishedRunThatTheBackupLacks(boolean isCancelled)
            throws IOException {
        Completion completion = createCompletion(Outcome.FAIL);
        runs.updateRun("run", run -> run.withPublication(completion));
        detector.confirmRun("run", _ -> true);
        if (isCancelled) {
            runs.cancelRun("run", "admin");
            detector.confirmRun("run", _ -> true);
        }
        rollBackTo();
        startEpoch(nodes);

        detector.getRecovery().acceptRollback(purgedRuns::add);

        assertThat(runs.getRun("run"))
                .returns(Outcome.FAIL, RunRecord::getOutcome)
                .returns(isCancelled, RunRecord::cancelRequested);
        startEpoch(nodes);
        assertThat(detector.findProblem()).isEmpty();
    }

    @Test
    void shouldHaveAPendingComparisonWhileANodeIsDown() {
        assertThat(detector.isComparisonPending(Duration.ofDays(1))).isFalse();

        startEpoch(List.of(
                nodes.getFirst(),
                Address.ofLoopback(addResource(PortReservation.reserve()).getPort())));

        assertThat(detector.isComparisonPending(Duration.ofDays(1))).isTrue();
        assertThat(detector.isComparisonPending(Duration.ZERO)).isFalse();
    }

    /** No node then holds any trace of the verdict. */
    @Test
    void limitRollbackOfEveryNodeGoesUndetected() throws IOException {
        finishRun(Outcome.PASS);
        rollBackTo("run");
        for (String name : List.of("first", "second")) {
            Files.delete(directory.resolve(name).resolve("receipts/run.published.pass.sha256:0"));
            Files.delete(directory.resolve(name).resolve("receipts/run.finished"));
        }
        startEpoch(nodes);

        assertThatThrownBy(() ->
                        assertThat(detector.findProblem()).as("the rollback").isPresent())
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("the rollback");
    }

    @Test
    void shouldSurviveTheLossOfAMachineOnceEveryNodeWasHeardAfterTheRestart() throws IOException {
        Stream.of("third", "fourth").forEach(this::startNode);
        Predicate<Address> isSurvivor = Set.of(nodes.get(1), nodes.get(3))::contains;
        AtomicReference<Set<String>> instanceIds = new AtomicReference<>(Set.of("original"));
        ReceiptQuorum quorum = new ReceiptQuorum(nodes, nodes.subList(2, 4), instanceIds::get);
        startEpoch(nodes);
        detector.checkEarlierRuns(_ -> true, quorum);
        detector.recordStart("run", 0, isSurvivor.negate(), quorum);
        instanceIds.set(Set.of("restarted"));

        detector.checkEarlierRuns(isSurvivor, quorum);
        assertThatThrownBy(() -> detector.confirmQuorum("run", isSurvivor, quorum))
                .hasMessageContaining("last restart");

        detector.checkEarlierRuns(_ -> true, quorum);
        startEpoch(nodes);
        detector.confirmQuorum("run", isSurvivor, quorum);
        assertThat(detector.countStarts("run", isSurvivor, quorum)).isOne();

        instanceIds.set(Set.of("restored"));
        assertThatThrownBy(() -> detector.confirmQuorum("run", isSurvivor, quorum))
                .hasMessageContaining("last restart");
    }

    @Test
    void shouldRuleOutARestoreOfANewRunOnlyWhileAMemberProcessSurvives() throws IOException {
        Stream.of("third", "fourth").forEach(this::startNode);
        Predicate<Address> isSurvivor = Set.of(nodes.get(1), nodes.get(3))::contains;
        List<Address> members = new ArrayList<>(nodes.subList(0, 1));
        ReceiptQuorum quorum = new ReceiptQuorum(nodes, nodes.subList(2, 4), () -> detector.listInstanceIds(members));
        startEpoch(nodes);
        detector.checkEarlierRuns(isSurvivor, quorum);
        detector.checkNewRun("new", members);
        startRun("new");
        startEpoch(nodes);

        detector.confirmQuorum("new", isSurvivor, quorum);

        members.set(0, nodes.get(1));
        detector.checkNewRun("new", members);
        assertThatThrownBy(() -> detector.confirmQuorum("new", isSurvivor, quorum))
                .hasMessageContaining("last restart");
    }

    @Test
    void shouldCopyAStartToANodeThatLacksIt() throws IOException {
        Address address =
                Address.ofLoopback(addResource(PortReservation.reserve()).getPort());
        List<Address> holders = List.of(nodes.getFirst(), address);
        startEpoch(holders);
        detector.recordStart("run", 0, _ -> true, new ReceiptQuorum(holders, holders.subList(0, 1), Set::of));

        startNode("erased", address);

        await().atMost(Duration.ofMinutes(1))
                .until(() -> Files.exists(directory.resolve("erased/receipts/run.started")));
    }

    @Test
    void shouldNeedNoOtherCoordinatorAfterARollingRestartOfTheMembers() throws IOException {
        startNode("third");
        Predicate<Address> isSurvivor = nodes.subList(0, 2)::contains;
        AtomicReference<Set<String>> instanceIds = new AtomicReference<>(Set.of("a1", "b1"));
        ReceiptQuorum quorum = new ReceiptQuorum(nodes, nodes.subList(1, 3), instanceIds::get);
        startEpoch(nodes);
        detector.checkEarlierRuns(_ -> true, quorum);

        instanceIds.set(Set.of("a2", "b1"));
        detector.checkEarlierRuns(isSurvivor, quorum);
        instanceIds.set(Set.of("a2", "b2"));

        detector.confirmQuorum("run", isSurvivor, quorum);
        instanceIds.set(Set.of("a3", "b3"));
        detector.checkEarlierRuns(isSurvivor, quorum);
        assertThatThrownBy(() -> detector.confirmQuorum("run", isSurvivor, quorum))
                .hasMessageContaining("last restart");
    }

    @Test
    void shouldEndTheEpochIfRestartedMembersHoldAnotherRegistryWithTheSameEpoch() throws Exception {
        AtomicReference<Set<String>> instanceIds = new AtomicReference<>(Set.of("current"));
        ReceiptQuorum quorum = new ReceiptQuorum(nodes, nodes, instanceIds::get);
        restartRegistry(directory.resolve("original"), directory.resolve("current"));
        finishRun(Outcome.FAIL);
        detector.checkEarlierRuns(_ -> true, quorum);
        assertThat(session.isOpen()).isTrue();

        restartRegistry(directory.resolve("original"), directory.resolve("other"));
        instanceIds.set(Set.of("other"));

        assertThatThrownBy(() -> detector.checkEarlierRuns(_ -> true, quorum)).hasMessageContaining("other records");
        assertThatThrownBy(detector.getRecovery()::listLostWrites).hasMessageContaining("other records");
        assertThat(session.isOpen()).isFalse();
    }

    @Test
    void shouldNotEndTheEpochForARecordWithAnUnpairedSurrogate() {
        runs.updateRun("run", run -> run.withRejection("cause" + Character.MIN_HIGH_SURROGATE));

        assertThat(detector.getRecovery().listLostWrites()).isEmpty();
        assertThat(session.isOpen()).isTrue();
    }

    private void startEpoch(List<Address> reachableNodes) {
        session = openSession();
        runs = new RunStore(session);
        detector = addResource(new RollbackDetector(
                new JsonClient(vertx, credentials), reachableNodes, session, runs, Duration.ofMinutes(1)));
    }

    private void rollBackTo(String... runningIds) throws IOException {
        detector.close();
        startRegistry(Files.createTempDirectory(directory, "restored"));
        startEpoch(List.of());
        Stream.of(runningIds).forEach(this::startRun);
    }

    private void startRun(String runId) {
        runs.addRun(createSpec(runId, "red", "", ""));
        runs.updateRun(runId, run -> run.withAllocation(new Allocation(Instant.EPOCH, List.of(), 1)));
    }

    private void finishRun(Outcome outcome) throws IOException {
        storeCompletion(outcome);
        detector.confirmRun("run", _ -> true);
    }

    private static Completion createCompletion(Outcome outcome) {
        return new Completion(Instant.EPOCH, outcome, false, "", "sha256:0", null, null, List.of());
    }

    private void storeCompletion(Outcome outcome) {
        Completion completion = createCompletion(outcome);
        runs.updateRun("run", run -> run.withCompletion(new RunArchives.Archive("reports", 1), completion));
    }

    private void startNode(String name) {
        startNode(name, Address.ofLoopback(0));
    }

    private void startNode(String name, Address address) {
        JsonServer server = addResource(new JsonServer(vertx, credentials, address));
        ReceiptDirectory.addRoutes(server, directory.resolve(name));
        nodes.add(server.start());
    }
}
