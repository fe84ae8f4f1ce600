package dev.effectcert.registry;

import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.JsonClient;
import io.vertx.core.Vertx;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A blocking, thread-safe client of the registry. Operations are linearizable and safe to repeat. Any of them throws
 * {@link RegistryUnavailableException} when its outcome is unknown. A write throws {@link RegistryRefusedException}
 * when it had no effect, which includes every write with a stale epoch.
 */
public final class RegistryClient implements AutoCloseable {
    private static final String RUN_PREFIX = "run/";
    private static final String SEALS_PREFIX = "seals/";
    private static final String VERDICT_PREFIX = "verdict/";
    private static final String DOCUMENT_PREFIX = "document/";
    private static final String CHUNK_PREFIX = "chunk/";
    private static final int CHUNK_BYTES = Command.MAX_VALUE_BYTES / 2;
    private static final int MAX_CONTENT_BYTES = 64 << 20;

    private final CommandSender sender;
    private final String clientId = UUID.randomUUID().toString();

    /** A write-once value: the digests of chunks that are stored before it, then the remaining bytes. */
    record Content(List<String> chunkDigests, String base64Remainder) {}

    /**
     * Creates a client without connecting; calls wait for members that are still starting.
     *
     * @param members the members' addresses, in the order of their indexes
     * @param timeout the limit on one operation, retries and failover included
     */
    public RegistryClient(Vertx vertx, Credentials credentials, List<Address> members, Duration timeout) {
        sender = new CommandSender(new JsonClient(vertx, credentials), members, timeout);
    }

    public CoordinatorLease getLease() {
        return sender.sendCommand(new Command.GetLease()).lease();
    }

    /** Starts the next epoch if the lease still equals {@code expected}, renewal count included. */
    public CoordinatorLease acquireEpoch(CoordinatorLease expected, String holder) {
        return sender.sendCommand(new Command.AcquireEpoch(expected, holder, clientId))
                .lease();
    }

    /** Raises the renewal count by at least one. */
    public CoordinatorLease renewEpoch(long epoch) {
        return sender.sendCommand(new Command.RenewEpoch(epoch)).lease();
    }

    /** Creates a run. The same id with an equal registration succeeds; a different registration conflicts. */
    public void createRun(long epoch, RunRegistration registration) {
        putOnce(epoch, RUN_PREFIX + registration.description().runId(), Json.encode(registration), null);
    }

    public Optional<RunRegistration> getRun(String runId) {
        return getEntry(RUN_PREFIX + runId).map(entry -> decodeJson(entry, RunRegistration.class));
    }

    /** Stores a run's seals once. An equal list succeeds again; a different one conflicts. */
    public void storeSeals(long epoch, String runId, List<StreamSeal> seals) {
        putOnce(epoch, SEALS_PREFIX + runId, Json.encode(seals), RUN_PREFIX + runId);
    }

    public Optional<List<StreamSeal>> getSeals(String runId) {
        return getEntry(SEALS_PREFIX + runId).map(entry -> List.of(decodeJson(entry, StreamSeal[].class)));
    }

    /** Publishes {@code verdict} unless the run already has one, and returns the stored verdict in both cases. */
    public byte[] publishVerdict(long epoch, String runId, byte[] verdict) {
        try {
            putOnce(epoch, VERDICT_PREFIX + runId, verdict, RUN_PREFIX + runId);
            return verdict.clone();
        } catch (RegistryRefusedException e) {
            if (e.getReason() != RegistryRefusedException.Reason.CONFLICT) {
                throw e;
            }
            return getVerdict(runId).orElseThrow();
        }
    }

    public Optional<byte[]> getVerdict(String runId) {
        return getEntry(VERDICT_PREFIX + runId).map(this::readContent);
    }

    /**
     * Replaces a document if its version is {@code expectedVersion}, which is 0 for a new key. At most one call
     * succeeds for each version, even with equal values, so read the document after an unknown outcome.
     */
    public Document putDocument(long epoch, String key, long expectedVersion, String value) {
        Entry entry = new Entry(
                DOCUMENT_PREFIX + key, expectedVersion + 1, UUID.randomUUID().toString(), value);
        sender.sendCommand(new Command.PutEntry(epoch, entry, null));
        return toDocument(entry);
    }

    /** Deletes the documents whose keys extend {@code keyPrefix}. A delayed write can create one again, so never reuse such a key. */
    public void deleteDocuments(long epoch, String keyPrefix) {
        sender.sendCommand(new Command.DeleteEntries(epoch, DOCUMENT_PREFIX + keyPrefix));
    }

    public Optional<Document> getDocument(String key) {
        return getEntry(DOCUMENT_PREFIX + key).map(RegistryClient::toDocument);
    }

    /** Lists documents by key. Pages are read on demand, each at its own point in time. */
    public Stream<Document> listDocuments(String keyPrefix) {
        return listEntries(DOCUMENT_PREFIX + keyPrefix).map(RegistryClient::toDocument);
    }

    @Override
    public void close() {
        sender.close();
    }

    private void putOnce(long epoch, String key, byte[] bytes, @Nullable String requiredKey) {
        Command.checkLimit("byte count of " + key, bytes.length, MAX_CONTENT_BYTES);
        List<String> chunkDigests = new ArrayList<>();
        int offset = 0;
        for (; bytes.length - offset > CHUNK_BYTES; offset += CHUNK_BYTES) {
            byte[] chunk = Arrays.copyOfRange(bytes, offset, offset + CHUNK_BYTES);
            chunkDigests.add(Sha256.digestBytes(chunk));
            putFirstVersion(
                    epoch,
                    CHUNK_PREFIX + chunkDigests.getLast(),
                    Base64.getEncoder().encodeToString(chunk),
                    requiredKey);
        }
        Content content = new Content(
                chunkDigests, Base64.getEncoder().encodeToString(Arrays.copyOfRange(bytes, offset, bytes.length)));
        putFirstVersion(epoch, key, new String(Json.encode(content), StandardCharsets.UTF_8), requiredKey);
    }

    private byte[] readContent(Entry entry) {
        Content content = Json.decode(entry.value().getBytes(StandardCharsets.UTF_8), Content.class);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (String digest : content.chunkDigests()) {
            bytes.writeBytes(Base64.getDecoder()
                    .decode(getEntry(CHUNK_PREFIX + digest).orElseThrow().value()));
        }
        bytes.writeBytes(Base64.getDecoder().decode(content.base64Remainder()));
        return bytes.toByteArray();
    }

    private void putFirstVersion(long epoch, String key, String value, @Nullable String requiredKey) {
        // With the digest as write id, any write of the same value counts as a retry.
        Entry entry = new Entry(key, 1, Sha256.digestBytes(value.getBytes(StandardCharsets.UTF_8)), value);
        sender.sendCommand(new Command.PutEntry(epoch, entry, requiredKey));
    }

    private Optional<Entry> getEntry(String key) {
        return sender.sendCommand(new Command.GetEntry(key)).entries().stream().findFirst();
    }

    private Stream<Entry> listEntries(String prefix) {
        return Stream.iterate(
                        getPage(prefix, prefix),
                        Optional::isPresent,
                        page -> getPage(prefix, page.orElseThrow().nextKey()))
                .flatMap(page -> page.orElseThrow().entries().stream());
    }

    private Optional<Reply> getPage(String prefix, @Nullable String firstKey) {
        return Optional.ofNullable(firstKey).map(key -> sender.sendCommand(new Command.ListEntries(prefix, key)));
    }

    private static Document toDocument(Entry entry) {
        return new Document(entry.key().substring(DOCUMENT_PREFIX.length()), entry.version(), entry.value());
    }

    private <T> T decodeJson(Entry entry, Class<T> type) {
        return Json.decode(readContent(entry), type);
    }
}
