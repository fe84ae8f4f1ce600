package dev.effectcert.variants.replicated;

import dev.effectcert.protocol.Json;
import dev.effectcert.reference.host.PeriodicTask;
import dev.effectcert.reference.store.MessageChannel.Message;
import dev.effectcert.reference.store.Request;
import dev.effectcert.reference.store.StorePolicy;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies one request at a time, and sends each write that took effect to the backup. */
final class Primary implements Member {
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(200);
    private static final long SEMI_SYNCHRONOUS_TIMEOUT_MS = 300;

    private final Replication replication;
    private final LocalStore store;
    private final ReconnectingChannel backup;
    private final Executor replicationThread = Executors.newSingleThreadExecutor();

    /** Holds the latest write, which a crash can have left applied but not replicated. */
    private final Path lastWriteFile;

    private final boolean ignoresPromotion;
    private CompletableFuture<?> awaitedAck = CompletableFuture.completedFuture(null);
    private volatile boolean isReplaced;

    Primary(Replication replication, Path dataDirectory, InetSocketAddress backupAddress) throws IOException {
        this.replication = replication;
        store = new LocalStore(dataDirectory, new StorePolicy());
        backup = new ReconnectingChannel(backupAddress);
        lastWriteFile = dataDirectory.resolve("last-write");
        boolean isRestart = Files.exists(lastWriteFile);
        ignoresPromotion =
                replication == Replication.UNFENCED || (replication == Replication.UNFENCED_AFTER_RESTART && isRestart);
        List<String> lastWrite = isRestart ? Files.readAllLines(lastWriteFile) : List.of();
        if (!lastWrite.isEmpty()) {
            var _ = serveRequest(new Message(0, decodeRequest(lastWrite)));
        }
        var _ = new PeriodicTask(
                HEARTBEAT_INTERVAL, 1, () -> replicateWrite(null).join());
    }

    @Override
    public synchronized Optional<Message> serveRequest(Message request) throws IOException {
        Request write = findWrite(request);
        if (write != null) {
            String text = write.getClass().getName() + "\n" + Json.MAPPER.writeValueAsString(write);
            Files.writeString(
                    lastWriteFile,
                    text,
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.SYNC);
        }
        Message reply = store.applyRequest(request);
        // The backup has no leases, so it would grant a claim that was refused here.
        boolean isRefusedClaim = write instanceof Request.ClaimWorkflow && reply.body() == null;
        awaitAck(replicateWrite(isRefusedClaim ? null : write));
        return isReplaced ? Optional.empty() : Optional.of(reply);
    }

    private void awaitAck(CompletableFuture<Void> ack) {
        switch (replication) {
            case SYNCHRONOUS, UNFENCED, UNFENCED_AFTER_RESTART -> ack.join();
            case SEMI_SYNCHRONOUS -> {
                if (awaitedAck.isDone()) {
                    awaitedAck = ack;
                    ack.copy()
                            .completeOnTimeout(null, SEMI_SYNCHRONOUS_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                            .join();
                }
            }
            case ASYNCHRONOUS, READ_REPLICA -> {}
        }
    }

    /** Without {@code write}, the ack only shows that the backup has not promoted itself. */
    private CompletableFuture<Void> replicateWrite(@Nullable Request write) {
        return CompletableFuture.runAsync(
                () -> {
                    if (Boolean.FALSE.equals(backup.exchangeMessage(write)) && !ignoresPromotion) {
                        isReplaced = true;
                    }
                },
                replicationThread);
    }

    private static @Nullable Request findWrite(Message message) {
        return switch (message.body()) {
            case Request.ReadState _, Request.ReadSnapshot _, Request.PollExpired _, Request.RenewLeases _ -> null;
            case Request write -> write;
            case null, default -> null;
        };
    }

    private static Object decodeRequest(List<String> lines) throws IOException {
        Class<?> type = Stream.of(Request.class.getPermittedSubclasses())
                .filter(candidate -> candidate.getName().equals(lines.getFirst()))
                .findFirst()
                .orElseThrow();
        return Json.MAPPER.readValue(lines.getLast(), type);
    }
}
