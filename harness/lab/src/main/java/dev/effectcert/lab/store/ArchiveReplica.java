package dev.effectcert.lab.store;

import dev.effectcert.evidence.stream.FileSync;
import dev.effectcert.lab.archive.ScratchDirectory;
import dev.effectcert.lab.node.HttpCall;
import dev.effectcert.lab.node.PeriodicTask;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.transport.Empty;
import dev.effectcert.transport.Endpoint;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One witness node's copies of the lab's archives: immutable files that are named by their digests. Thread-safe. */
public final class ArchiveReplica implements AutoCloseable {
    static final String CONTENT_PATH = "/archives/v1/content/";
    /** The query parameter that names the {@link ArchiveKind} of an upload. */
    static final String KIND_PARAMETER = "kind";

    /** Returns the byte count of a digest's archive, or -1 if the replica lacks it. */
    static final Endpoint<String, Long> GET_SIZE = new Endpoint<>("/archives/v1/size", String.class, Long.class);

    static final Endpoint<Empty, String[]> LIST_DIGESTS =
            new Endpoint<>("/archives/v1/list", Empty.class, String[].class);
    /** Lists the copies that matched their digests since this process started. */
    static final Endpoint<Empty, String[]> LIST_VERIFIED_DIGESTS =
            new Endpoint<>("/archives/v1/list-verified", Empty.class, String[].class);

    /** Returns an id that changes with each start, and so with each restore of the disk. */
    static final Endpoint<Empty, String> GET_INSTANCE_ID =
            new Endpoint<>("/archives/v1/instance", Empty.class, String.class);

    static final Endpoint<Deletion, Boolean> DELETE_ARCHIVE =
            new Endpoint<>("/archives/v2/delete", Deletion.class, Boolean.class);

    private static final Logger LOG = LoggerFactory.getLogger(ArchiveReplica.class);

    private static final Duration SCRUB_INTERVAL = Duration.ofSeconds(30);
    // An operator waits for the first pass before taking down another node.
    private static final long FIRST_SCRUB_BYTES_PER_SECOND = 100 << 20;
    private static final long SCRUB_BYTES_PER_SECOND = 5 << 20;

    private final Path directory;
    private final Path uploadDirectory;
    private final BooleanSupplier isDeletionAllowed;
    private final LongSupplier usableBytes;
    private final Set<String> verifiedDigests = ConcurrentHashMap.newKeySet();
    private final String instanceId = UUID.randomUUID().toString();
    private final PeriodicTask scrubber;

    /** {@code instanceId} was read before the registry confirmed that no run needs the archive. */
    record Deletion(String digest, String instanceId) {}

    /** While {@code isDeletionAllowed} is false, a deletion has no effect. The coordinator repeats it later. */
    public ArchiveReplica(JsonServer server, Path directory, BooleanSupplier isDeletionAllowed) throws IOException {
        this(server, directory, isDeletionAllowed, directory.toFile()::getUsableSpace);
    }

    ArchiveReplica(JsonServer server, Path directory, BooleanSupplier isDeletionAllowed, LongSupplier usableBytes)
            throws IOException {
        this.isDeletionAllowed = isDeletionAllowed;
        this.usableBytes = usableBytes;
        this.directory = createPrivateDirectory(directory);
        FileSync.syncPath(directory.resolve(".."));
        uploadDirectory = directory.resolve("uploads");
        ScratchDirectory.deleteIfExists(uploadDirectory);
        createPrivateDirectory(uploadDirectory);
        server.addRoute(
                GET_SIZE,
                digest ->
                        Files.exists(getFile(digest)) ? getFile(digest).toFile().length() : -1);
        server.addRoute(LIST_DIGESTS, _ -> listDigests().toArray(String[]::new));
        server.addRoute(
                LIST_VERIFIED_DIGESTS,
                _ -> listDigests().stream().filter(verifiedDigests::contains).toArray(String[]::new));
        server.addRoute(GET_INSTANCE_ID, _ -> instanceId);
        server.addRoute(DELETE_ARCHIVE, this::deleteArchive);
        server.getRouter().put(CONTENT_PATH + ":digest").handler(HttpCall.createHandler(this::receiveArchive));
        server.getRouter()
                .get(CONTENT_PATH + ":digest")
                .handler(HttpCall.createHandler(
                        call -> call.sendFile(getFile(call.getPathParameter("digest")), "application/zip")));
        scrubber = new PeriodicTask("archive-scrub", SCRUB_INTERVAL, this::scrubArchives);
    }

    public List<String> listDigests() {
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(Sha256::isDigest)
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        scrubber.close();
    }

    /** Also restricts an existing {@code directory}, whose archives may be world-readable. */
    private static Path createPrivateDirectory(Path directory) throws IOException {
        return Files.setPosixFilePermissions(
                Files.createDirectories(directory), PosixFilePermissions.fromString("rwx------"));
    }

    private void receiveArchive(HttpCall call) throws IOException {
        String digest = call.getPathParameter("digest");
        Path file = getFile(digest);
        try (ScratchDirectory scratch = ScratchDirectory.createIn(uploadDirectory)) {
            Path upload = scratch.resolve("archive");
            String kind = call.getQueryParameter(KIND_PARAMETER);
            long reservedBytes = (kind == null ? ArchiveKind.ORDINARY : ArchiveKind.valueOf(kind)).getReservedBytes();
            call.receiveFile(upload, Math.max(0, usableBytes.getAsLong() - reservedBytes));
            if (!Sha256.digestFile(upload).equals(digest)) {
                throw new HttpStatusException(422, "the content does not have the digest " + digest);
            }
            Files.setPosixFilePermissions(upload, PosixFilePermissions.fromString("rw-------"));
            FileSync.replaceFile(upload, file);
            verifiedDigests.add(digest);
            Files.deleteIfExists(getCorruptFile(digest));
        }
        call.sendJson(Empty.INSTANCE);
    }

    /** Renames corrupt copies, which makes the coordinator restore them from another replica. */
    private void scrubArchives() throws InterruptedException {
        List<String> digests = new ArrayList<>(listDigests());
        // A fixed order would never reach the last archives of a node that restarts often.
        Collections.shuffle(digests);
        for (String digest : digests) {
            Path file = getFile(digest);
            long bytesPerSecond =
                    verifiedDigests.contains(digest) ? SCRUB_BYTES_PER_SECOND : FIRST_SCRUB_BYTES_PER_SECOND;
            Duration delay = Duration.ofSeconds(file.toFile().length()).dividedBy(bytesPerSecond);
            try {
                verifyArchive(digest);
            } catch (NoSuchFileException _) {
                // The archive was purged or has expired since the listing.
                verifiedDigests.remove(digest);
            } catch (IOException e) {
                // The cause may be transient, so the copy stays, but does not count as a replica.
                verifiedDigests.remove(digest);
                LOG.warn("Cannot verify archive {}: {}", digest, e.toString());
            }
            Thread.sleep(delay);
        }
    }

    private void verifyArchive(String digest) throws IOException {
        Path file = getFile(digest);
        if (Sha256.digestFile(file).equals(digest)) {
            verifiedDigests.add(digest);
        } else {
            LOG.error("Archive {} is corrupt", file);
            Files.move(file, getCorruptFile(digest), StandardCopyOption.ATOMIC_MOVE);
        }
    }

    private boolean deleteArchive(Deletion deletion) {
        String digest = deletion.digest();
        if (!deletion.instanceId().equals(instanceId)) {
            throw new HttpStatusException(
                    409, "the node has restarted since the deletion of " + digest + " was decided");
        }
        if (!isDeletionAllowed.getAsBoolean()) {
            return false;
        }
        verifiedDigests.remove(digest);
        getCorruptFile(digest).toFile().delete();
        return getFile(digest).toFile().delete();
    }

    /** A corrupt copy is kept until an intact one replaces it, because it may be the last. */
    private Path getCorruptFile(String digest) {
        return getFile(digest).resolveSibling(digest + ".corrupt");
    }

    private Path getFile(String digest) {
        if (!Sha256.isDigest(digest)) {
            throw new HttpStatusException(400, "expected a digest of the form sha256:HEX, got '" + digest + "'");
        }
        return directory.resolve(digest);
    }
}
