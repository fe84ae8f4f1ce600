package dev.effectcert.lab.store;

import dev.effectcert.coordinator.TaskViolation;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.lab.archive.ArchiveExtractor;
import dev.effectcert.lab.archive.ScratchDirectory;
import dev.effectcert.lab.archive.ZipWriter;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.Empty;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.NoResponseException;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the streams that prove a run's violation on every coordinator until the run has finished. So the run still fails if any
 * shard loses them, the first included. Blocking and thread-safe.
 */
public final class ViolationStore implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ViolationStore.class);
    private static final String DESCRIPTION_FILE = "violation.json";
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    private final FileTransfer transfer;
    private final Supplier<List<Address>> coordinators;
    private final Path scratchParent;

    /** {@code coordinators} lists those that may respond, and each has a {@link ViolationDirectory}. */
    public ViolationStore(
            Vertx vertx, Credentials credentials, Supplier<List<Address>> coordinators, Path scratchParent) {
        transfer = new FileTransfer(vertx, new JsonClient(vertx, credentials));
        this.coordinators = coordinators;
        this.scratchParent = scratchParent;
    }

    /**
     * Stores {@code violation} with its task's streams in {@code evidenceDirectory}, which may be growing.
     *
     * @throws IOException if no coordinator has stored them
     */
    public void storeViolation(String runId, TaskViolation violation, Path evidenceDirectory) throws IOException {
        try (ScratchDirectory scratch = ScratchDirectory.createIn(scratchParent)) {
            Path files = Files.createDirectory(scratch.resolve("files"));
            try (Stream<Path> streams = Files.list(locateTask(violation, evidenceDirectory))) {
                for (Path stream : streams.toList()) {
                    Files.createLink(files.resolve(stream.getFileName()), stream);
                }
            }
            Files.write(files.resolve(DESCRIPTION_FILE), Json.encode(violation));
            Path archive = scratch.resolve("archive");
            ZipWriter.writeDirectory(files, _ -> true, archive);
            List<Future<Void>> uploads = coordinators.get().stream()
                    .map(node -> transfer.uploadFile(node, ViolationDirectory.CONTENT_PATH + runId, archive)
                            .onFailure(e -> LOG.warn(
                                    "{} has not stored the violation of run {}: {}", node, runId, e.toString())))
                    .toList();
            VertxRuntime.awaitResult(Future.join(uploads).otherwiseEmpty());
            if (uploads.stream().noneMatch(Future::succeeded)) {
                throw new IOException("no coordinator has stored the violation of run " + runId);
            }
        }
    }

    /** Returns the run's violation if a coordinator supplies it, and moves its task's streams into {@code evidenceDirectory}. */
    public Optional<TaskViolation> restoreViolation(String runId, Path evidenceDirectory) throws IOException {
        for (Address node : coordinators.get()) {
            try (ScratchDirectory scratch = ScratchDirectory.createIn(scratchParent)) {
                long byteCount = transfer.client().callEndpoint(node, ViolationDirectory.GET_SIZE, runId, CALL_TIMEOUT);
                if (byteCount > 0) {
                    transfer.downloadFile(
                            node, ViolationDirectory.CONTENT_PATH + runId, byteCount, scratch.resolve("archive"));
                    return Optional.of(extractViolation(scratch, evidenceDirectory));
                }
            } catch (HttpStatusException | NoResponseException | InvalidInputException e) {
                LOG.warn("Cannot get a violation of run {} from {}: {}", runId, node, e.getMessage());
            }
        }
        return Optional.empty();
    }

    /** Deletes each copy whose run id matches {@code isFinished}. A coordinator that does not respond keeps its own. */
    public void deleteViolations(Predicate<String> isFinished) {
        for (Address node : coordinators.get()) {
            try {
                Stream.of(transfer.client()
                                .callEndpoint(node, ViolationDirectory.LIST_RUN_IDS, Empty.INSTANCE, CALL_TIMEOUT))
                        .filter(isFinished)
                        .forEach(runId -> transfer.client()
                                .callEndpoint(node, ViolationDirectory.DELETE_ARCHIVE, runId, CALL_TIMEOUT));
            } catch (HttpStatusException | NoResponseException e) {
                LOG.debug("Cannot delete the violations on {}: {}", node, e.getMessage());
            }
        }
    }

    @Override
    public void close() {
        transfer.client().close();
    }

    private static TaskViolation extractViolation(ScratchDirectory scratch, Path evidenceDirectory) throws IOException {
        Path files = scratch.resolve("files");
        ArchiveExtractor.extractArchive(scratch.resolve("archive"), files, Long.MAX_VALUE);
        TaskViolation violation = Json.decode(Files.readAllBytes(files.resolve(DESCRIPTION_FILE)), TaskViolation.class);
        Files.delete(files.resolve(DESCRIPTION_FILE));
        Files.move(files, locateTask(violation, Files.createDirectories(evidenceDirectory)));
        return violation;
    }

    private static Path locateTask(TaskViolation violation, Path evidenceDirectory) {
        return evidenceDirectory.resolve(
                RunDescription.formatTaskDirectory(violation.task().number()));
    }
}
