package dev.effectcert.lab.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.JsonServer;
import dev.effectcert.transport.PortReservation;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.ZipFile;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchiveStoreTest {
    private final Vertx vertx = VertxRuntime.createVertx(2);
    private final List<JsonServer> servers = new ArrayList<>();
    private final List<ArchiveReplica> replicas = new ArrayList<>();
    private final List<PortReservation> ports = new ArrayList<>();
    private final Credentials credentials = Credentials.generateRandom();
    private final AtomicBoolean isDeletionAllowed = new AtomicBoolean(true);
    private final AtomicLong usableBytes = new AtomicLong(Long.MAX_VALUE);
    private List<Address> addresses;
    private ArchiveStore store;
    private Path source;

    @TempDir
    Path directory;

    @BeforeEach
    void startReplicas() throws IOException {
        for (int index = 0; index < 3; index++) {
            ports.add(PortReservation.reserve());
            servers.add(new JsonServer(
                    vertx, credentials, Address.ofLoopback(ports.getLast().getPort())));
            replicas.add(new ArchiveReplica(
                    servers.getLast(),
                    directory.resolve("replica-" + index),
                    isDeletionAllowed::get,
                    usableBytes::get));
        }
        addresses = servers.stream().map(JsonServer::start).toList();
        store = new ArchiveStore(vertx, credentials, addresses);
        source = Files.writeString(directory.resolve("source"), "content ".repeat(100_000));
    }

    @AfterEach
    void stopReplicas() {
        replicas.forEach(ArchiveReplica::close);
        VertxRuntime.awaitResult(vertx.close());
        ports.forEach(PortReservation::close);
    }

    @Test
    void shouldRequireAMajority() throws Exception {
        servers.get(0).close();
        String digest = store.storeFile(source);
        assertThat(getCopy(1, digest)).hasSameBinaryContentAs(source);
        assertThat(getCopy(2, digest)).hasSameBinaryContentAs(source);

        servers.get(1).close();
        assertThatThrownBy(() -> store.storeFile(Files.writeString(source, "other")))
                .hasMessageContaining("no majority");
    }

    @Test
    void shouldNeverReturnACorruptCopy() throws Exception {
        String digest = storeOnAllReplicas();
        Files.delete(getCopy(0, digest));
        Files.writeString(getCopy(1, digest), "corrupt");
        store.fetchFile(digest, directory.resolve("fetched"));
        assertThat(directory.resolve("fetched")).hasSameBinaryContentAs(source);

        servers.get(2).close();
        assertThatThrownBy(() -> store.fetchFile(digest, directory.resolve("fetched")))
                .hasMessageContainingAll("it has no copy", "its copy is corrupt");
    }

    @Test
    void shouldNotCountCorruptCopiesAsStored() throws Exception {
        String digest = storeOnAllReplicas();
        for (int index = 0; index < 3; index++) {
            Files.writeString(getCopy(index, digest), "CONTENT ".repeat(100_000));
        }

        store.storeFile(source);
        servers.get(0).close();
        store.fetchFile(digest, directory.resolve("fetched"));
        assertThat(directory.resolve("fetched")).hasSameBinaryContentAs(source);
    }

    @Test
    void shouldRestoreMissingCopiesAndDeletePurgedOnes() throws Exception {
        String digest = storeOnAllReplicas();
        Files.delete(getCopy(0, digest));
        assertThat(store.countUnderReplicated(Set.of(digest))).isOne();
        store.repairReplicas(_ -> false, directory);
        assertThat(store.countUnderReplicated(Set.of(digest))).isZero();
        assertThat(getCopy(0, digest)).hasSameBinaryContentAs(source);

        store.repairReplicas(digest::equals, directory);
        assertThat(replicas).allMatch(replica -> replica.listDigests().isEmpty());
    }

    @Test
    void shouldNotCountCopiesThatWereCorruptedBeforeARestartUntilTheyAreRepaired() throws Exception {
        Set<String> digests = new HashSet<>();
        for (int index = 0; index < 10; index++) {
            Files.writeString(source, "content " + index);
            String digest = storeOnAllReplicas();
            Files.writeString(getCopy(0, digest), "corrupt");
            digests.add(digest);
        }
        replicas.forEach(ArchiveReplica::close);
        servers.forEach(JsonServer::close);
        servers.clear();
        startReplicas();
        assertThat(store.countUnderReplicated(digests)).isEqualTo(digests.size());

        await().atMost(Duration.ofMinutes(1)).until(() -> {
            store.repairReplicas(_ -> false, directory);
            return store.countUnderReplicated(digests) == 0;
        });
        assertThat(digests)
                .allSatisfy(digest -> assertThat(getCopy(0, digest)).hasSameBinaryContentAs(getCopy(1, digest)));
        assertThat(directory.resolve("replica-0")).isDirectoryNotContaining("glob:**.corrupt");
    }

    @Test
    void shouldDeletePurgedArchivesOfAReplicaThatRefusesCopies() throws Exception {
        Set<String> purgedDigests = new HashSet<>();
        for (int index = 0; index < 20; index++) {
            Files.writeString(source, "content " + index);
            String digest = storeOnAllReplicas();
            if (index % 2 == 0) {
                purgedDigests.add(digest);
            } else {
                Files.delete(getCopy(0, digest));
            }
        }
        usableBytes.set(0);

        store.repairReplicas(purgedDigests::contains, directory);

        assertThat(replicas.getFirst().listDigests()).isEmpty();
    }

    @Test
    void shouldAcceptAResultInTheSpaceThatEvidenceLeaves() throws Exception {
        usableBytes.set(64 << 20);

        store.fetchFile(store.storeFile(source, ArchiveKind.RESULT), directory.resolve("fetched"));
        assertThat(directory.resolve("fetched")).hasSameBinaryContentAs(source);
    }

    @ParameterizedTest
    @CsvSource({"100000, false", "2000000, true"})
    void shouldStoreTheReportsWithoutLogsThatDoNotFit(int logBytes, boolean omitsLogs) throws Exception {
        usableBytes.set(ArchiveKind.RESULT.getReservedBytes() + 1_000_000);
        Path output = directory.resolve("output");
        byte[] log = new byte[logBytes];
        new Random(1).nextBytes(log);
        Files.write(Files.createDirectories(output.resolve("logs")).resolve("host-0.log"), log);
        Files.writeString(output.resolve("verdict.json"), "{}");

        ReportArchive reports = ReportArchive.storeReports(store, output, directory.resolve("reports.zip"));

        store.fetchFile(reports.digest(), directory.resolve("fetched"));
        try (ZipFile archive = new ZipFile(directory.resolve("fetched").toFile())) {
            assertThat(archive.getEntry("verdict.json")).isNotNull();
            assertThat(archive.getEntry("logs/host-0.log") == null).isEqualTo(omitsLogs);
        }
        assertThat(reports.findWarning().isPresent()).isEqualTo(omitsLogs);
    }

    @Test
    void shouldNotTakeAnOutageForALackOfSpace() {
        usableBytes.set(0);
        servers.get(0).close();
        servers.get(1).close();

        assertThatThrownBy(() -> store.storeFile(source))
                .hasMessageContaining("no majority")
                .isNotInstanceOf(InsufficientSpaceException.class);
    }

    /** The silent replica declares 100 GiB, for which the download's own timeout is over a day. */
    @Test
    @Timeout(120)
    void shouldLeaveAReplicaThatBecomesSilentDuringADownload() throws Exception {
        String digest = storeOnAllReplicas();
        CountDownLatch downloadStarted = new CountDownLatch(1);
        long byteCount = 100L << 30;
        try (JsonServer silent = new JsonServer(vertx, credentials, Address.ofLoopback(0));
                JsonServer intact = new JsonServer(vertx, credentials, Address.ofLoopback(0))) {
            silent.addRoute(ArchiveReplica.GET_SIZE, _ -> byteCount);
            silent.getRouter().get(ArchiveReplica.CONTENT_PATH + digest).handler(routing -> {
                routing.response()
                        .putHeader("Content-Length", Long.toString(byteCount))
                        .write("other content");
                downloadStarted.countDown();
            });
            intact.addRoute(ArchiveReplica.GET_SIZE, _ -> {
                await().until(() -> downloadStarted.getCount() == 0);
                return source.toFile().length();
            });
            intact.getRouter()
                    .get(ArchiveReplica.CONTENT_PATH + digest)
                    .handler(routing -> routing.response().sendFile(source.toString()));

            try (ArchiveStore client = new ArchiveStore(vertx, credentials, List.of(silent.start(), intact.start()))) {
                client.fetchFile(digest, directory.resolve("fetched"));
            }
        }

        assertThat(directory.resolve("fetched")).hasSameBinaryContentAs(source);
    }

    @Test
    void shouldKeepAPurgedArchiveUntilTheReplicaAllowsDeletions() throws Exception {
        String digest = storeOnAllReplicas();
        isDeletionAllowed.set(false);

        store.repairReplicas(digest::equals, directory);
        assertThat(replicas.getFirst().listDigests()).containsExactly(digest);

        isDeletionAllowed.set(true);
        store.repairReplicas(digest::equals, directory);
        assertThat(replicas.getFirst().listDigests()).isEmpty();
    }

    @Test
    void shouldAcceptOnlyAReplacementOnNearlyFullDisks() throws Exception {
        usableBytes.set(240 << 20);
        assertThatThrownBy(() -> store.storeFile(source)).hasMessageContaining("no majority");

        store.fetchFile(store.storeFile(source, ArchiveKind.REPLACEMENT), directory.resolve("fetched"));
        assertThat(directory.resolve("fetched")).hasSameBinaryContentAs(source);
    }

    @Test
    void shouldNotDeleteFromReplicasThatRestartedAfterThePurgeWasConfirmed() throws Exception {
        String digest = storeOnAllReplicas();
        AtomicBoolean isRestored = new AtomicBoolean();

        store.repairReplicas(
                _ -> {
                    boolean isPurged = !isRestored.getAndSet(true);
                    if (isPurged) {
                        Uncheck.run(this::restartReplicas);
                    }
                    return isPurged;
                },
                directory);

        assertThat(replicas).allMatch(replica -> replica.listDigests().contains(digest));
    }

    @Test
    void shouldCountUnderReplicatedArchivesWithoutKnowingWhichAreRequired() throws Exception {
        String digest = storeOnAllReplicas();
        await().atMost(Duration.ofMinutes(1)).until(() -> store.countUnderReplicated() == 0);
        Files.delete(getCopy(0, digest));
        assertThat(store.countUnderReplicated()).isOne();

        servers.forEach(JsonServer::close);
        assertThat(store.countUnderReplicated()).isOne();
    }

    @Test
    void shouldRestrictArchivesToTheOwner() throws Exception {
        Path copy = getCopy(0, storeOnAllReplicas());

        assertThat(readPermissions(copy)).isEqualTo("rw-------");
        assertThat(readPermissions(directory.resolve("replica-0"))).isEqualTo("rwx------");
        assertThat(readPermissions(directory.resolve("replica-0/uploads"))).isEqualTo("rwx------");
    }

    @Test
    void shouldRestrictExistingDirectoryToTheOwner() throws Exception {
        Path existing = Files.createDirectory(directory.resolve("existing"));
        Files.setPosixFilePermissions(existing, PosixFilePermissions.fromString("rwxr-xr-x"));
        replicas.add(new ArchiveReplica(
                new JsonServer(vertx, Credentials.generateRandom(), Address.ofLoopback(0)), existing, () -> true));

        assertThat(readPermissions(existing)).isEqualTo("rwx------");
    }

    private void restartReplicas() throws IOException {
        for (int index = 0; index < 3; index++) {
            replicas.get(index).close();
            servers.get(index).close();
            servers.set(index, new JsonServer(vertx, credentials, addresses.get(index)));
            replicas.set(
                    index, new ArchiveReplica(servers.get(index), directory.resolve("replica-" + index), () -> true));
            servers.get(index).start();
        }
    }

    private static String readPermissions(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }

    private String storeOnAllReplicas() throws Exception {
        String digest = store.storeFile(source);
        await().until(() ->
                replicas.stream().allMatch(replica -> replica.listDigests().contains(digest)));
        return digest;
    }

    private Path getCopy(int replicaIndex, String digest) {
        return directory.resolve("replica-" + replicaIndex, digest);
    }
}
