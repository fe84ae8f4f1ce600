package dev.effectcert.variants.replicated;

import dev.effectcert.reference.host.PeriodicTask;
import dev.effectcert.reference.store.MessageChannel.Message;
import dev.effectcert.reference.store.Request;
import dev.effectcert.reference.store.StorePolicy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Applies the primary's writes. If the primary falls silent, it promotes itself, for good. */
final class Backup implements Member {
    private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

    private final boolean isReadReplica;
    private final Path dataDirectory;
    private final Path promotionFile;
    private LocalStore store;
    private boolean isPromoted;
    private @Nullable Long lastContactNs;

    /** The primary has decided each claim already. */
    private static final class ReplayPolicy extends StorePolicy {
        @Override
        public Duration getLeaseDuration() {
            return Duration.ZERO;
        }
    }

    Backup(Replication replication, Path dataDirectory) throws IOException {
        isReadReplica = replication == Replication.READ_REPLICA;
        this.dataDirectory = dataDirectory;
        promotionFile = dataDirectory.resolve("promoted");
        isPromoted = Files.exists(promotionFile);
        store = new LocalStore(dataDirectory, isPromoted ? new StorePolicy() : new ReplayPolicy());
        if (!isReadReplica) {
            var _ = new PeriodicTask(CHECK_INTERVAL, 1, this::promoteIfDue);
        }
    }

    @Override
    public synchronized Optional<Message> serveRequest(Message request) throws IOException {
        return isPromoted || (isReadReplica && request.body() instanceof Request.ReadSnapshot)
                ? Optional.of(store.applyRequest(request))
                : Optional.empty();
    }

    /** The ack says whether this member still follows the primary. A message without a body is a heartbeat. */
    synchronized Optional<Message> applyWrite(Message write) throws IOException {
        lastContactNs = System.nanoTime();
        if (!isPromoted && write.body() != null) {
            var _ = store.applyRequest(write);
        }
        return Optional.of(new Message(write.id(), !isPromoted));
    }

    private synchronized void promoteIfDue() {
        if (isPromoted || lastContactNs == null || System.nanoTime() - lastContactNs < FAILOVER_TIMEOUT.toNanos()) {
            return;
        }
        try {
            Files.writeString(promotionFile, "promoted", StandardOpenOption.CREATE, StandardOpenOption.SYNC);
            isPromoted = true;
            store.close();
            store = new LocalStore(dataDirectory, new StorePolicy());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        System.out.println("the backup has promoted itself");
    }
}
