package dev.effectcert.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonServer;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the client against one member whose replies are slow, or are lost after the command was applied. */
class CommandSenderTest {
    private final Vertx vertx = VertxRuntime.createVertx(1);
    private final AtomicReference<Command> commandBeforeRetry = new AtomicReference<>();
    private final AtomicLong listingRequestCount = new AtomicLong();
    private final CompletableFuture<Void> listingRelease = new CompletableFuture<>();
    private RegistryState state;
    private RegistryClient client;
    private CoordinatorLease lease;

    @BeforeEach
    void startServer(@TempDir Path directory) throws IOException {
        state = new RegistryState(directory.resolve("scratch"));
        Credentials credentials = Credentials.generateRandom();
        JsonServer server = new JsonServer(vertx, credentials, Address.ofLoopback(0));
        server.addRoute(Command.ENDPOINT, command -> {
            if (command instanceof Command.ListEntries) {
                listingRequestCount.incrementAndGet();
                listingRelease.join();
            }
            return applyCommand(command);
        });
        client = new RegistryClient(vertx, credentials, List.of(server.start()), ProcessCluster.TIMEOUT);
        lease = client.acquireEpoch(client.getLease(), "active");
    }

    @AfterEach
    void stopServer() {
        VertxRuntime.awaitResult(vertx.close());
        state.close();
    }

    @Test
    void shouldApplyRetriedWriteOnce() {
        commandBeforeRetry.set(new Command.GetLease());
        client.putDocument(1, "key", 0, "value");
        assertThat(client.getDocument("key")).contains(new Document("key", 1, "value"));
    }

    @Test
    void shouldNotReportAppliedWriteAsRefusedAfterTakeover() {
        commandBeforeRetry.set(new Command.AcquireEpoch(lease, "standby", "other"));
        assertThatThrownBy(() -> client.putDocument(1, "key", 0, "value"))
                .isInstanceOf(RegistryUnavailableException.class);
    }

    @Test
    void shouldNotReportOverwrittenWriteAsRefused() {
        commandBeforeRetry.set(new Command.PutEntry(1, new Entry("document/key", 2, "other", ""), null));
        assertThatThrownBy(() -> client.putDocument(1, "key", 0, "value"))
                .isInstanceOf(RegistryUnavailableException.class);
    }

    @Test
    void shouldReportRefusalWhenNoAttemptCanHaveApplied() {
        client.putDocument(1, "key", 0, "value");
        commandBeforeRetry.set(new Command.GetLease());
        assertThatThrownBy(() -> client.putDocument(1, "key", 0, "value")).isInstanceOf(RegistryRefusedException.class);
    }

    @Test
    void shouldSendNoWriteOfARolledBackEpochUntilItIsAcquiredAgain(@TempDir Path directory) throws IOException {
        synchronized (this) {
            state.close();
            state = new RegistryState(directory.resolve("restored"));
        }
        CoordinatorLease restoredLease = client.getLease();

        assertThatThrownBy(() -> client.putDocument(1, "key", 0, "value"))
                .isInstanceOf(RegistryUnavailableException.class)
                .hasMessageContaining("rolled back");

        assertThat(client.acquireEpoch(restoredLease, "active").epoch()).isOne();
        assertThat(client.putDocument(1, "key", 0, "value").version()).isOne();
    }

    @Test
    void shouldNotPublishVerdictOfUnknownRun() {
        assertThatThrownBy(() -> client.publishVerdict(1, "absent", new byte[1]))
                .hasMessageContaining("run/absent does not exist");
        assertThat(client.getVerdict("absent")).isEmpty();
    }

    @Test
    void shouldLimitConcurrentCommandsExceptRenewals() {
        List<CompletableFuture<Long>> listings = IntStream.range(0, 32)
                .mapToObj(index -> CompletableFuture.supplyAsync(
                        () -> client.listDocuments("prefix" + index).count(), Thread::startVirtualThread))
                .toList();
        // This outlasts the client's wait for a response, after which it tries the other members.
        await().during(Duration.ofSeconds(1))
                .until(() -> listingRequestCount.get() == CommandSender.MAX_CONCURRENT_COMMANDS);

        assertThat(client.renewEpoch(1).renewalCount()).isOne();
        listingRelease.complete(null);
        assertThat(listings).map(CompletableFuture::join).containsOnly(0L);
    }

    @Test
    void shouldNotRepeatCommandWhileTheLeaderMayStillCommitIt() {
        CompletableFuture<Long> listing = CompletableFuture.supplyAsync(
                () -> client.listDocuments("prefix").count(), Thread::startVirtualThread);
        await().atMost(ProcessCluster.TIMEOUT).until(() -> listingRequestCount.get() > 0);
        listingRelease.completeOnTimeout(null, 2, TimeUnit.SECONDS);

        assertThat(listing.join()).isZero();
        assertThat(listingRequestCount).hasValue(1);
    }

    private synchronized Reply applyCommand(Command command) {
        Reply reply = state.applyCommand(command);
        Command other = commandBeforeRetry.getAndSet(null);
        if (other != null) {
            state.applyCommand(other);
            throw new HttpStatusException(503, "commit was not confirmed");
        }
        return reply;
    }
}
