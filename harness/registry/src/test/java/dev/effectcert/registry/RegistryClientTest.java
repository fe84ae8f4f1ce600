package dev.effectcert.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.registry.RegistryRefusedException.Reason;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.JsonClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class RegistryClientTest {
    private static final List<StreamSeal> SEALS = List.of(new StreamSeal(new StreamId(0, 1, 2), 3, "sha256:4", true));

    private static ProcessCluster cluster;

    private final RegistryClient client = cluster.client;
    private long epoch;

    @BeforeAll
    static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        cluster = new ProcessCluster(directory);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void acquireEpoch() {
        epoch = client.acquireEpoch(client.getLease(), "active").epoch();
    }

    @Test
    void shouldGrantEpochToOneClientEvenWithEqualHolders() {
        CoordinatorLease expected = client.getLease();
        CoordinatorLease acquired = client.acquireEpoch(expected, "holder");
        assertThat(acquired).isEqualTo(new CoordinatorLease(epoch + 1, "holder", 0));
        assertThat(client.acquireEpoch(expected, "holder")).isEqualTo(acquired);
        assertRefused(
                () -> cluster.createClient(ProcessCluster.TIMEOUT).acquireEpoch(expected, "holder"), Reason.CONFLICT);
    }

    @Test
    void shouldRefuseTakeoverAfterRenewal() {
        CoordinatorLease expected = client.getLease();
        assertThat(client.renewEpoch(epoch).renewalCount()).isGreaterThan(expected.renewalCount());
        assertRefused(() -> client.acquireEpoch(expected, "standby"), Reason.CONFLICT);
    }

    @Test
    void shouldRefuseEveryWriteWithStaleEpoch() {
        client.createRun(epoch, ProcessCluster.createRegistration("stale", 1));
        client.acquireEpoch(client.getLease(), "standby");
        assertRefused(() -> client.renewEpoch(epoch), Reason.STALE_EPOCH);
        assertRefused(
                () -> client.createRun(epoch, ProcessCluster.createRegistration("absent", 1)), Reason.STALE_EPOCH);
        assertRefused(() -> client.storeSeals(epoch, "stale", SEALS), Reason.STALE_EPOCH);
        assertRefused(() -> client.publishVerdict(epoch, "stale", new byte[1]), Reason.STALE_EPOCH);
        assertRefused(() -> client.putDocument(epoch, "stale", 0, ""), Reason.STALE_EPOCH);
        assertThat(List.of(
                        client.getRun("absent"),
                        client.getSeals("stale"),
                        client.getVerdict("stale"),
                        client.getDocument("stale")))
                .allMatch(Optional::isEmpty);
    }

    @Test
    void shouldWriteRunSealsAndVerdictOnce() {
        RunRegistration registration = ProcessCluster.createRegistration("once", 1);
        byte[] verdict = {0, -1, 2};
        for (int attempt = 0; attempt < 2; attempt++) {
            client.createRun(epoch, registration);
            client.storeSeals(epoch, "once", SEALS);
            assertThat(client.publishVerdict(epoch, "once", verdict)).isEqualTo(verdict);
        }
        assertRefused(() -> client.createRun(epoch, ProcessCluster.createRegistration("once", 2)), Reason.CONFLICT);
        assertRefused(() -> client.storeSeals(epoch, "once", List.of()), Reason.CONFLICT);
        assertThat(client.publishVerdict(epoch, "once", new byte[1])).isEqualTo(verdict);
        assertThat(client.getRun("once")).contains(registration);
        assertThat(client.getSeals("once")).contains(SEALS);
    }

    @Test
    void shouldCompareDocumentVersionsAndListByPrefix() {
        Document second = client.putDocument(epoch, "queue/b", 0, "é");
        client.putDocument(epoch, "queue/a", 0, "queued");
        client.putDocument(epoch, "queue0", 0, "");
        Document first = client.putDocument(epoch, "queue/a", 1, "claimed");
        assertRefused(() -> client.putDocument(epoch, "queue/a", 1, "claimed"), Reason.CONFLICT);
        assertThat(client.getDocument("queue/a")).contains(new Document("queue/a", 2, "claimed"));
        assertThat(client.listDocuments("queue/")).containsExactly(first, second);
    }

    @Test
    void shouldStoreValueAtLimitAndRefuseLargerOne() {
        String value = "x".repeat(Command.MAX_VALUE_BYTES - 2);
        client.putDocument(epoch, "large", 0, value);
        assertThatThrownBy(() -> client.putDocument(epoch, "large", 1, value + "x"))
                .hasMessageContaining("limit of " + Command.MAX_VALUE_BYTES);
        assertThat(client.getDocument("large").orElseThrow().value().equals(value))
                .isTrue();
    }

    @Test
    void shouldPublishVerdictLargerThanOneEntry() {
        byte[] verdict = new byte[16 << 20];
        new Random(1).nextBytes(verdict);
        client.createRun(epoch, ProcessCluster.createRegistration("large", 1));
        client.publishVerdict(epoch, "large", verdict);
        assertThat(Sha256.digestBytes(client.publishVerdict(epoch, "large", new byte[1 << 20])))
                .isEqualTo(Sha256.digestBytes(verdict));
    }

    @Test
    void shouldRequireTokenForRaftTraffic() {
        try (JsonClient other = new JsonClient(cluster.vertx, Credentials.generateRandom())) {
            assertThatThrownBy(() -> other.callEndpoint(
                            cluster.members.get(0),
                            RaftRoutes.getRaftEndpoint(0, RaftRoutes.APPEND_ENTRIES),
                            new byte[0],
                            ProcessCluster.TIMEOUT))
                    .hasMessageContaining("bearer token");
        }
    }

    @Test
    void shouldRefuseLockedDirectoryAndUnknownFormat(@TempDir Path directory) throws IOException {
        assertThatThrownBy(() -> new MemberStorage(cluster.getDisk(0))).hasMessageContaining("another process");
        Files.createDirectory(directory.resolve("format-2"));
        assertThatThrownBy(() -> new MemberStorage(directory)).hasMessageContainingAll("format-2", "format version 1");
    }

    private static void assertRefused(ThrowingCallable call, Reason reason) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        RegistryRefusedException.class,
                        e -> assertThat(e.getReason()).isEqualTo(reason));
    }
}
