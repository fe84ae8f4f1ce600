package dev.effectcert.lab.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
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
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    /** An aborted run's archive includes its streams, and its verdict waits for that archive. */
    @Test
    void knownIssueResultThatExceedsTheSpaceThatEvidenceLeavesIsRefused() throws Exception {
        usableBytes.set(64 << 20);
        Files.write(source, new byte[41 << 20]);

        assertThatThrownBy(() -> assertThatCode(() -> store.storeFile(source, ArchiveKind.RESULT))
                        .doesNotThrowAnyException())
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("no majority");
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
