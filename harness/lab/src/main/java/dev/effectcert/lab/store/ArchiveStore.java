package dev.effectcert.lab.store;

import dev.effectcert.lab.archive.ScratchDirectory;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.Empty;
import dev.effectcert.transport.Endpoint;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.NoResponseException;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.AsyncResult;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores builds and results on a majority of the {@link ArchiveReplica}s, and reads them from any. Content is verified
 * against its digest, so a replica with an old, empty or corrupt disk cannot give a wrong answer. Blocking and thread-safe.
 */
public final class ArchiveStore implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveStore.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration LIST_TIMEOUT = Duration.ofSeconds(5);

    private final FileTransfer transfer;
    private final JsonClient client;
    private final List<Address> replicas;

    private record Response<T>(Address replica, AsyncResult<T> result) {}

    public ArchiveStore(Vertx vertx, Credentials credentials, List<Address> replicas) {
        this.replicas = replicas;
        client = new JsonClient(vertx, credentials);
        transfer = new FileTransfer(vertx, client);
    }

    /** Returns the digest of {@code file} once a majority has fsynced it. {@link #repairReplicas} supplies the rest. */
    public String storeFile(Path file) throws IOException, InterruptedException {
        return storeFile(file, ArchiveKind.ORDINARY);
    }

    public String storeFile(Path file, ArchiveKind kind) throws IOException, InterruptedException {
        String digest = Sha256.digestFile(file);
        // An existing copy proves nothing: it may be corrupt, or renamed without an fsync of its directory.
        BlockingQueue<Response<Void>> responses = callReplicas(replica -> uploadFile(replica, digest, file, kind));
        List<String> failures = new ArrayList<>();
        int fullCount = 0;
        for (int storedCount = 0; storedCount <= replicas.size() / 2; ) {
            Response<Void> response = responses.take();
            if (response.result().succeeded()) {
                storedCount++;
            } else {
                if (response.result().cause() instanceof HttpStatusException refusal && refusal.getStatus() == 413) {
                    fullCount++;
                }
                failures.add(
                        response.replica() + ": " + response.result().cause().getMessage());
            }
            if (failures.size() > replicas.size() / 2) {
                String message = "no majority of witness nodes stored archive " + digest + ": " + failures;
                throw fullCount > replicas.size() / 2
                        ? new InsufficientSpaceException(message)
                        : new IOException(message);
            }
        }
        return digest;
    }

    /** Downloads into {@code file} from the replicas in the order of their answers, until one copy is intact. */
    public void fetchFile(String digest, Path file) throws IOException, InterruptedException {
        BlockingQueue<Response<Long>> responses = callReplicas(replica -> getSize(replica, digest));
        List<String> failures = new ArrayList<>();
        int absentCount = 0;
        while (failures.size() < replicas.size()) {
            Response<Long> response = responses.take();
            if (response.result().succeeded() && response.result().result() < 0) {
                absentCount++;
            }
            Optional<String> failure = response.result().succeeded()
                    ? downloadFile(response.replica(), digest, response.result().result(), file)
                    : Optional.of(String.valueOf(response.result().cause().getMessage()));
            if (failure.isEmpty()) {
                return;
            }
            failures.add(response.replica() + ": " + failure.get());
        }
        String message = "no witness node supplied archive " + digest + ": " + failures;
        throw absentCount > replicas.size() / 2 ? new MissingDataException(message) : new IOException(message);
    }

    /** Copies each archive to the reachable replicas that lack it, or deletes it. {@code isPurged} is asked just before. */
    public void repairReplicas(Predicate<String> isPurged, Path scratchParent) throws InterruptedException {
        Map<Address, Set<String>> listings = listReplicas(ArchiveReplica.LIST_DIGESTS);
        Set<String> allDigests = mergeListings(listings);
        for (Map.Entry<Address, Set<String>> listing : listings.entrySet()) {
            Address replica = listing.getKey();
            try {
                // A restore of the disk after this call makes the replica refuse the deletions.
                String instanceId =
                        client.callEndpoint(replica, ArchiveReplica.GET_INSTANCE_ID, Empty.INSTANCE, LIST_TIMEOUT);
                List<String> missingDigests = new ArrayList<>();
                // Deletions come first, because a full disk refuses every copy until they are done.
                for (String digest : allDigests) {
                    if (isPurged.test(digest)) {
                        client.callEndpoint(
                                replica,
                                ArchiveReplica.DELETE_ARCHIVE,
                                new ArchiveReplica.Deletion(digest, instanceId),
                                CALL_TIMEOUT);
                    } else if (!listing.getValue().contains(digest)) {
                        missingDigests.add(digest);
                    }
                }
                // In a fixed order, one archive that does not fit would exclude all later ones for ever.
                Collections.shuffle(missingDigests);
                for (String digest : missingDigests) {
                    copyArchive(digest, replica, scratchParent);
                }
            } catch (HttpStatusException | NoResponseException e) {
                LOG.warn("Cannot repair the archives of {}: {}", replica, e.getMessage());
            }
        }
    }

    /**
     * Returns those of {@code digests} that no replica holds.
     *
     * @throws IOException if that depends on a replica that does not respond
     */
    public Set<String> findMissingArchives(Set<String> digests) throws IOException {
        Map<Address, Set<String>> listings = listReplicas(ArchiveReplica.LIST_DIGESTS);
        Set<String> missingDigests = new HashSet<>(digests);
        missingDigests.removeAll(mergeListings(listings));
        if (!missingDigests.isEmpty() && listings.size() < replicas.size()) {
            throw new IOException("cannot check " + missingDigests.size() + " archives, which the responding witnesses "
                    + listings.keySet() + " lack");
        }
        return missingDigests;
    }

    /** Counts those of {@code digests} that some replica lacks now, or has not verified since it started. An unreachable replica lacks all. */
    public long countUnderReplicated(Set<String> digests) {
        Collection<Set<String>> listings =
                listReplicas(ArchiveReplica.LIST_VERIFIED_DIGESTS).values();
        return digests.stream()
                .filter(digest -> listings.stream()
                                .filter(listing -> listing.contains(digest))
                                .count()
                        < replicas.size())
                .count();
    }

    /**
     * For a caller that does not know which archives the lab needs: considers all that any replica holds. It is at least 1
     * while a replica is unreachable, since that one may hold the only copy of others.
     */
    public long countUnderReplicated() {
        Map<Address, Set<String>> listings = listReplicas(ArchiveReplica.LIST_DIGESTS);
        Set<String> digests = mergeListings(listings);
        return listings.size() < replicas.size() ? Math.max(1, digests.size()) : countUnderReplicated(digests);
    }

    @Override
    public void close() {
        client.close();
    }

    private Map<Address, Set<String>> listReplicas(Endpoint<Empty, String[]> endpoint) {
        Map<Address, Set<String>> listings = new HashMap<>();
        List<Future<String[]>> calls = replicas.stream()
                .map(replica -> client.callEndpointAsync(replica, endpoint, Empty.INSTANCE, LIST_TIMEOUT))
                .toList();
        VertxRuntime.awaitResult(Future.join(calls).otherwiseEmpty());
        for (int index = 0; index < calls.size(); index++) {
            if (calls.get(index).succeeded()) {
                listings.put(
                        replicas.get(index), Set.copyOf(List.of(calls.get(index).result())));
            }
        }
        return listings;
    }

    private static Set<String> mergeListings(Map<Address, Set<String>> listings) {
        return listings.values().stream().flatMap(Set::stream).collect(Collectors.toSet());
    }

    private void copyArchive(String digest, Address replica, Path scratchParent) throws InterruptedException {
        try (ScratchDirectory scratch = ScratchDirectory.createIn(scratchParent)) {
            Path file = scratch.resolve("archive");
            fetchFile(digest, file);
            VertxRuntime.awaitResult(uploadFile(replica, digest, file, ArchiveKind.ORDINARY));
            LOG.info("Copied archive {} to {}", digest, replica);
        } catch (IOException e) {
            LOG.warn("Cannot copy archive {} to {}: {}", digest, replica, e.getMessage());
        }
    }

    private <T> BlockingQueue<Response<T>> callReplicas(Function<Address, Future<T>> call) {
        BlockingQueue<Response<T>> responses = new LinkedBlockingQueue<>(replicas.size());
        replicas.forEach(
                replica -> call.apply(replica).onComplete(result -> responses.add(new Response<>(replica, result))));
        return responses;
    }

    private Future<Long> getSize(Address replica, String digest) {
        return client.callEndpointAsync(replica, ArchiveReplica.GET_SIZE, digest, CALL_TIMEOUT);
    }

    private Future<Void> uploadFile(Address replica, String digest, Path file, ArchiveKind kind) {
        String uri = ArchiveReplica.CONTENT_PATH + digest + "?" + ArchiveReplica.KIND_PARAMETER + "=" + kind.name();
        return transfer.uploadFile(replica, uri, file);
    }

    /** Returns the failure, if any. */
    private Optional<String> downloadFile(Address replica, String digest, long byteCount, Path file)
            throws IOException {
        if (byteCount < 0) {
            return Optional.of("it has no copy");
        }
        try {
            transfer.downloadFile(replica, ArchiveReplica.CONTENT_PATH + digest, byteCount, file);
        } catch (HttpStatusException | NoResponseException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
        return Sha256.digestFile(file).equals(digest) ? Optional.empty() : Optional.of("its copy is corrupt");
    }
}
