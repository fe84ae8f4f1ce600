package dev.effectcert.registry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.effectcert.transport.Address;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.NoResponseException;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.apache.ratis.util.MD5FileUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Execution(ExecutionMode.CONCURRENT)
class RegistryFaultTest {
    private static final String RUN_ID = "run-1";
    private static final byte[] FIRST_VERDICT = "pass".getBytes(UTF_8);
    private static final byte[] SECOND_VERDICT = "fail".getBytes(UTF_8);

    private ProcessCluster cluster;
    private RegistryClient client;
    private long epoch;

    enum DiskFault {
        OLD,
        EMPTY,
        CORRUPT
    }

    @BeforeEach
    void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        cluster = new ProcessCluster(directory);
        client = cluster.client;
        epoch = client.acquireEpoch(client.getLease(), "coordinator").epoch();
        client.createRun(epoch, ProcessCluster.createRegistration(RUN_ID, 1));
        cluster.awaitLogged(RUN_ID, 0, 1, 2);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void shouldElectLeaderWhenEveryCallOutlastsTheInitialElectionTimeout() throws IOException {
        int leader = cluster.awaitLeader();
        Files.createFile(cluster.getDisk(0).resolveSibling(MemberMain.DELAY_FILE));
        cluster.killMembers(leader);

        assertThat(client.publishVerdict(epoch, RUN_ID, FIRST_VERDICT)).isEqualTo(FIRST_VERDICT);
    }

    @Test
    void shouldServeClientsThatReachDifferentMembers() throws IOException {
        cluster.awaitState(MemberState.CURRENT, 0, 1, 2);
        int leader = cluster.awaitLeader();
        try (ServerSocket silentSocket = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
                RegistryClient first = createPartitionedClient((leader + 1) % 3, silentSocket);
                RegistryClient second = createPartitionedClient((leader + 2) % 3, silentSocket)) {
            assertThat(first.publishVerdict(epoch, RUN_ID, FIRST_VERDICT)).isEqualTo(FIRST_VERDICT);
            assertThat(second.getVerdict(RUN_ID)).contains(FIRST_VERDICT);
            assertThat(second.publishVerdict(epoch, RUN_ID, SECOND_VERDICT)).isEqualTo(FIRST_VERDICT);
        }
        assertFirstVerdictIsStored();
    }

    @Test
    void shouldReplaceLeaderThatReceivesNoRequest() throws IOException {
        cluster.awaitState(MemberState.CURRENT, 0, 1, 2);
        Files.createFile(cluster.getDisk(0).resolveSibling(MemberMain.NO_INBOUND_FILE_PREFIX + cluster.awaitLeader()));

        assertThat(client.publishVerdict(epoch, RUN_ID, FIRST_VERDICT)).isEqualTo(FIRST_VERDICT);
    }

    @Test
    void shouldElectLeaderOnceTheTermFilesCanBeCreatedAgain() throws IOException {
        cluster.killMembers(0, 1, 2);
        Path noVotesFile = Files.createFile(cluster.getDisk(0).resolveSibling(MemberMain.NO_VOTES_FILE));
        cluster.startMembers(0, 1, 2);
        List<Path> links = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            cluster.awaitStorageLoaded(index);
            Path termFile = cluster.listFiles(index, "raft-meta").getFirst();
            Path link = Files.createSymbolicLink(termFile.resolveSibling("link"), Path.of("absent", "file"));
            links.add(Files.move(link, termFile.resolveSibling("raft-meta.tmp"), StandardCopyOption.ATOMIC_MOVE));
        }
        Files.delete(noVotesFile);
        assertUnavailable();

        for (Path link : links) {
            Files.delete(link);
        }
        assertThat(client.getRun(RUN_ID)).isPresent();
    }

    @ParameterizedTest
    @EnumSource
    void shouldNotPublishSecondVerdictWhileOnlyIntactCopyIsDown(DiskFault fault) throws IOException {
        cluster.backUpDisk(1);
        cluster.killMembers(2);
        client.publishVerdict(epoch, RUN_ID, FIRST_VERDICT);
        cluster.killMembers(0, 1);
        applyDiskFault(fault, 1);
        cluster.startMembers(1, 2);
        cluster.awaitStorageLoaded(2);
        assertUnavailable();

        cluster.startMembers(0);
        assertFirstVerdictIsStored();
        cluster.awaitLogged("verdict/", 1, 2);
        cluster.killMembers(0);
        assertFirstVerdictIsStored();
    }

    @Test
    void shouldReplaceLeaderWhoseDiskHangsAndReportItsState() throws IOException {
        cluster.awaitState(MemberState.CURRENT, 0, 1, 2);
        int leader = cluster.awaitLeader();
        Path blockFile = cluster.blockLogWrites(leader);

        assertThat(client.publishVerdict(epoch, RUN_ID, FIRST_VERDICT)).isEqualTo(FIRST_VERDICT);
        cluster.awaitState(MemberState.DISK_SLOW, leader);
        Files.delete(blockFile);
        cluster.awaitLogged("verdict/", leader);
        cluster.awaitState(MemberState.CURRENT, leader);
    }

    @Test
    void shouldBeCurrentOnlyOnceTheRegistrySurvivesTheLossOfAnotherMember() throws IOException {
        cluster.killMembers(0);
        client.publishVerdict(epoch, RUN_ID, FIRST_VERDICT);
        cluster.sendSignal("STOP", 1);
        cluster.startMembers(0);
        cluster.awaitStorageLoaded(0);
        cluster.awaitState(MemberState.STALE, 0);

        cluster.sendSignal("CONT", 1);
        cluster.awaitState(MemberState.CURRENT, 0);
        cluster.killMembers(1);
        assertFirstVerdictIsStored();
    }

    @Test
    void shouldElectLeaderAfterTheOnlyDiskWithTheRequiredEntryIsErased() throws IOException {
        cluster.killMembers(1, 2);
        cluster.backUpDisk(1);
        cluster.backUpDisk(2);
        cluster.startMembers(1, 2);
        client.publishVerdict(epoch, RUN_ID, FIRST_VERDICT);
        cluster.awaitLogged("verdict/", 0);
        cluster.killMembers(0, 1, 2);
        cluster.restoreDisk(1);
        cluster.restoreDisk(2);
        Path noVotesFile = Files.createFile(cluster.getDisk(0).resolveSibling(MemberMain.NO_VOTES_FILE));
        cluster.startMembers(0, 1, 2);
        cluster.awaitState(MemberState.REPAIRING, 1, 2);
        cluster.killMembers(0);
        cluster.eraseDisk(0);
        cluster.startMembers(0);
        Files.delete(noVotesFile);

        assertThat(client.getRun(RUN_ID)).isPresent();
    }

    @Test
    void shouldNotVoteForLaggingMemberThatNeverRestarted() throws IOException {
        cluster.backUpDisk(1);
        cluster.sendSignal("STOP", 2);
        // The append of this entry stays in flight, so the verdict does not reach the paused member's socket.
        client.renewEpoch(epoch);
        client.publishVerdict(epoch, RUN_ID, FIRST_VERDICT);
        cluster.killMembers(0, 1);
        cluster.restoreDisk(1);
        cluster.startMembers(1);
        cluster.sendSignal("CONT", 2);
        cluster.awaitStorageLoaded(1);
        assertUnavailable();

        cluster.startMembers(0);
        assertFirstVerdictIsStored();
    }

    @ParameterizedTest
    @EnumSource
    void shouldRepairFollowerWithoutFurtherWrites(DiskFault fault) throws IOException {
        int follower = (cluster.awaitLeader() + 1) % 3;
        cluster.backUpDisk(follower);
        client.publishVerdict(epoch, RUN_ID, FIRST_VERDICT);
        cluster.awaitLogged("verdict/", 0, 1, 2);
        cluster.killMembers(follower);
        applyDiskFault(fault, follower);
        cluster.startMembers(follower);
        cluster.awaitStorageLoaded(follower);
        cluster.awaitLogged("verdict/", follower);
        cluster.killMembers((follower + 2) % 3);
        assertFirstVerdictIsStored();
    }

    @Test
    void shouldStayUnavailableWhenBothCopiesAreCorrupt() throws IOException {
        cluster.killMembers(2);
        client.publishVerdict(epoch, RUN_ID, FIRST_VERDICT);
        cluster.killMembers(0, 1);
        applyDiskFault(DiskFault.CORRUPT, 0);
        applyDiskFault(DiskFault.CORRUPT, 1);
        cluster.startMembers(0, 1, 2);
        cluster.awaitStorageLoaded(2);
        assertUnavailable();
    }

    @Test
    void shouldNotCountFollowerWhoseLogWriteFailed() throws IOException {
        int leader = cluster.awaitLeader();
        cluster.killMembers((leader + 1) % 3);
        client.renewEpoch(epoch);
        cluster.setWritesFailing((leader + 2) % 3, true);

        try (RegistryClient shortTimeoutClient = cluster.createClient(Duration.ofSeconds(2))) {
            assertThatThrownBy(() -> shortTimeoutClient.publishVerdict(epoch, RUN_ID, FIRST_VERDICT))
                    .isInstanceOf(RegistryUnavailableException.class);
        }
        cluster.setWritesFailing((leader + 2) % 3, false);
        cluster.startMembers((leader + 1) % 3);
        client.publishVerdict(epoch, RUN_ID, FIRST_VERDICT);
        cluster.awaitLogged("verdict/", 0, 1, 2);
    }

    @Test
    void shouldPresumeStaleDiskWhenStorageIsReloadedWithinOneProcess() throws IOException {
        int laggingMember = (cluster.awaitLeader() + 1) % 3;
        cluster.sendSignal("STOP", laggingMember);
        client.renewEpoch(epoch);
        client.publishVerdict(epoch, RUN_ID, FIRST_VERDICT);
        int leader = cluster.awaitLeader();
        int follower = 3 - leader - laggingMember;
        for (Path segment : cluster.listFiles(follower, "log_.*")) {
            Files.delete(segment);
        }
        cluster.setWritesFailing(follower, true);
        assertThatThrownBy(() -> cluster.callMember(leader, Command.ENDPOINT, new Command.GetLease()))
                .isInstanceOfAny(HttpStatusException.class, NoResponseException.class);
        await().atMost(ProcessCluster.TIMEOUT)
                .untilAsserted(() -> assertThatThrownBy(() -> cluster.getPosition(follower))
                        .isInstanceOf(HttpStatusException.class));
        cluster.killMembers(leader);
        cluster.setWritesFailing(follower, false);
        cluster.awaitStorageLoaded(follower);
        cluster.sendSignal("CONT", laggingMember);

        assertUnavailable();
        cluster.startMembers(leader);
        assertFirstVerdictIsStored();
    }

    @Test
    void shouldLoadStorageAfterWriteOfTermFailed() throws IOException {
        client.publishVerdict(epoch, RUN_ID, FIRST_VERDICT);
        cluster.awaitLogged("verdict/", 0, 1, 2);
        int leader = cluster.awaitLeader();
        int follower = (leader + 1) % 3;
        Path termFile = cluster.listFiles(follower, "raft-meta").getFirst();
        // The pause keeps the election from ending before the writes fail.
        cluster.sendSignal("STOP", (leader + 2) % 3);
        client.renewEpoch(epoch);
        cluster.killMembers(leader);
        cluster.setWritesFailing(follower, true);
        cluster.sendSignal("CONT", (leader + 2) % 3);
        await().atMost(ProcessCluster.TIMEOUT).until(() -> Files.size(termFile) == 0);

        cluster.killMembers(follower);
        cluster.startMembers(follower);
        cluster.awaitStorageLoaded(follower);
        cluster.startMembers(leader);
        assertFirstVerdictIsStored();
    }

    @Test
    void shouldKeepIntactStorageThatCannotBeWrittenAtStart() throws IOException {
        cluster.killMembers(2);
        client.publishVerdict(epoch, RUN_ID, FIRST_VERDICT);
        cluster.killMembers(0, 1);
        for (int index = 0; index < 2; index++) {
            cluster.startMembers(index);
            cluster.setWritesFailing(index, true);
        }
        cluster.startMembers(2);
        cluster.awaitStorageLoaded(2);
        assertUnavailable();

        cluster.setWritesFailing(0, false);
        cluster.setWritesFailing(1, false);
        assertFirstVerdictIsStored();
    }

    @Test
    void shouldNotReadStaleValueFromResumedLeader() throws IOException {
        int leader = cluster.awaitLeader();
        RegistryClient clientOfOldLeader = cluster.createClient(ProcessCluster.TIMEOUT);
        assertThat(clientOfOldLeader.getVerdict(RUN_ID)).isEmpty();
        cluster.sendSignal("STOP", leader);
        client.publishVerdict(epoch, RUN_ID, FIRST_VERDICT);
        CompletableFuture<Optional<byte[]>> read =
                CompletableFuture.supplyAsync(() -> clientOfOldLeader.getVerdict(RUN_ID), Thread::startVirtualThread);
        cluster.sendSignal("CONT", leader);
        assertThat(read.join()).contains(FIRST_VERDICT);
    }

    @Test
    void shouldRestoreCorruptAndMissingSnapshotsFromPeers() throws IOException {
        client.publishVerdict(epoch, RUN_ID, FIRST_VERDICT);
        int documentCount = RaftSettings.SNAPSHOT_INTERVAL_ENTRIES + 100;
        try (ExecutorService executor = Executors.newFixedThreadPool(32)) {
            IntStream.range(0, documentCount)
                    .forEach(index ->
                            executor.execute(() -> client.putDocument(epoch, "key" + index, 0, "x".repeat(500))));
        }
        await().atMost(ProcessCluster.TIMEOUT)
                .ignoreExceptions()
                .until(() -> cluster.listFiles(0, "log_0-.*").isEmpty()
                        && cluster.listFiles(1, "log_0-.*").isEmpty());

        cluster.killMembers(0, 1, 2);
        cluster.corruptFiles(0, "snapshot\\.[0-9_]+", 100_000);
        cluster.startMembers(0, 1, 2);
        awaitReplication("first-marker");
        cluster.killMembers(1);
        for (Path snapshot : cluster.listFiles(1, "snapshot\\..*")) {
            Files.delete(snapshot);
        }
        cluster.startMembers(1);
        awaitReplication("second-marker");
        cluster.killMembers(2);

        assertFirstVerdictIsStored();
        assertThat(client.listDocuments("key"))
                .hasSize(documentCount)
                .allMatch(document -> document.value().equals("x".repeat(500)));
        assertThat(List.of(cluster.getDisk(0), cluster.getDisk(1)))
                .allSatisfy(disk -> assertThat(disk).isDirectoryContaining("glob:**/corrupt-*"));
    }

    /** Up to version 0.3.0, a snapshot ends with the state. */
    @Test
    void shouldLoadSnapshotsThatStoreNoHistory(@TempDir Path directory) throws IOException {
        RaftPosition end = await().atMost(ProcessCluster.TIMEOUT)
                .ignoreExceptions()
                .until(
                        () -> IntStream.range(0, 3)
                                .mapToObj(cluster::getPosition)
                                .distinct()
                                .toList(),
                        positions -> positions.size() == 1)
                .getFirst();
        cluster.killMembers(0, 1, 2);
        try (RegistryState state = new RegistryState(directory.resolve("scratch"))) {
            state.applyCommand(new Command.AcquireEpoch(new CoordinatorLease(0, "", 0), "coordinator", "client"));
            state.applyCommand(new Command.PutEntry(epoch, new Entry("document/key", 1, "write", "value"), null));
            for (int index = 0; index < 3; index++) {
                Path file = cluster.listFiles(index, "sm")
                        .getFirst()
                        .resolve("snapshot." + end.lastLogTerm() + "_" + end.lastLogIndex());
                try (DataOutputStream output = new DataOutputStream(Files.newOutputStream(file))) {
                    state.writeSnapshot(output);
                }
                MD5FileUtil.computeAndSaveMd5ForFile(file.toFile());
            }
        }

        cluster.startMembers(0, 1, 2);
        awaitReplication("first-marker");
        cluster.killMembers(0);
        cluster.startMembers(0);
        awaitReplication("second-marker");

        assertThat(client.getDocument("key")).contains(new Document("key", 1, "value"));
    }

    @Test
    void shouldStayLinearizableWhileMembersFailUnderLoad() throws IOException {
        for (int index = 0; index < 3; index++) {
            cluster.backUpDisk(index);
        }
        try (AppendWorkload workload = new AppendWorkload(cluster, epoch)) {
            for (DiskFault fault : DiskFault.values()) {
                int leader = cluster.awaitLeader();
                cluster.sendSignal("STOP", leader);
                workload.awaitProgress();
                cluster.sendSignal("CONT", leader);
                leader = cluster.awaitLeader();
                cluster.killMembers(leader);
                applyDiskFault(fault, leader);
                cluster.startMembers(leader);
                awaitReplication("marker-" + fault);
            }
            cluster.killMembers(0, 1, 2);
            cluster.startMembers(0, 1, 2);
            workload.awaitProgress();
            workload.stopAndCheckHistory();
        }
    }

    private RegistryClient createPartitionedClient(int reachableIndex, ServerSocket silentSocket) {
        List<Address> members =
                new ArrayList<>(Collections.nCopies(3, Address.ofLoopback(silentSocket.getLocalPort())));
        members.set(reachableIndex, cluster.members.get(reachableIndex));
        return new RegistryClient(cluster.vertx, cluster.credentials, members, ProcessCluster.TIMEOUT);
    }

    private void awaitReplication(String marker) {
        client.putDocument(epoch, marker, 0, "");
        cluster.awaitLogged(marker, 0, 1, 2);
    }

    private void applyDiskFault(DiskFault fault, int index) throws IOException {
        switch (fault) {
            case OLD -> cluster.restoreDisk(index);
            case EMPTY -> cluster.eraseDisk(index);
            case CORRUPT -> cluster.corruptFiles(index, "log_.*", 100);
        }
    }

    private void assertUnavailable() {
        try (RegistryClient shortTimeoutClient = cluster.createClient(Duration.ofSeconds(2))) {
            assertThatThrownBy(() -> shortTimeoutClient.getVerdict(RUN_ID))
                    .isInstanceOf(RegistryUnavailableException.class);
            assertThatThrownBy(() -> shortTimeoutClient.publishVerdict(epoch, RUN_ID, SECOND_VERDICT))
                    .isInstanceOf(RegistryUnavailableException.class);
        }
    }

    private void assertFirstVerdictIsStored() {
        assertThat(client.getVerdict(RUN_ID)).contains(FIRST_VERDICT);
        assertThat(client.publishVerdict(epoch, RUN_ID, SECOND_VERDICT)).isEqualTo(FIRST_VERDICT);
    }
}
