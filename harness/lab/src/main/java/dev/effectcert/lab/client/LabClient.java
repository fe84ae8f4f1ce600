package dev.effectcert.lab.client;

import dev.effectcert.coordinator.estimate.RunEstimate;
import dev.effectcert.lab.api.Build;
import dev.effectcert.lab.api.BuildHistory;
import dev.effectcert.lab.api.ClientConfig;
import dev.effectcert.lab.api.Completion;
import dev.effectcert.lab.api.LabStatus;
import dev.effectcert.lab.api.LostWrite;
import dev.effectcert.lab.api.ResultFile;
import dev.effectcert.lab.api.RunPage;
import dev.effectcert.lab.api.RunQuery;
import dev.effectcert.lab.api.RunRequest;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.lab.archive.ArchiveExtractor;
import dev.effectcert.lab.archive.BuildArchive;
import dev.effectcert.lab.archive.BuildContents;
import dev.effectcert.lab.archive.ScratchDirectory;
import dev.effectcert.lab.archive.UploadPolicy;
import dev.effectcert.lab.archive.ZipWriter;
import dev.effectcert.protocol.Json;
import dev.effectcert.transport.HttpStatusException;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/** A blocking, thread-safe client of the lab API. A refusal is a {@link dev.effectcert.transport.HttpStatusException}. */
public final class LabClient implements AutoCloseable {
    /** Holds the files of {@link #fetchResults} until they are complete. */
    public static final String DOWNLOAD_DIRECTORY = ".effectcert-download";

    private static final String REPORTS_ARCHIVE = "reports.zip";
    private static final String EVIDENCE_ARCHIVE = "evidence.zip";
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final ApiConnection connection;
    private final String token;

    /** A call is repeated for {@code retryTimeout} while no coordinator is active. */
    public LabClient(ClientConfig config, Duration retryTimeout) {
        connection = new ApiConnection(config, retryTimeout);
        token = config.token();
    }

    public LabStatus getLab() throws IOException, InterruptedException {
        return callApi("GET", "/lab", BodyPublishers.noBody(), LabStatus.class);
    }

    /** Sends {@code archive} as it is. */
    public Build uploadArchive(Path archive, String manifestName) throws IOException, InterruptedException {
        return Json.decode(
                transferFile(
                        "POST", "/builds?manifest=" + encodeText(manifestName), BodyPublishers.ofFile(archive), null),
                Build.class);
    }

    /** Uploads {@code manifestFile} and the files that it lists, unless {@link UploadPolicy} refuses one. */
    public Build uploadBuild(Path manifestFile) throws IOException, InterruptedException {
        return uploadBuild(manifestFile, _ -> {});
    }

    /**
     * Uploads the build of a manifest or of an archive, of which nothing else is sent.
     *
     * @param listener receives the contents once they have passed every check, and before they are sent
     */
    public Build uploadBuild(Path manifestOrArchive, Consumer<BuildContents> listener)
            throws IOException, InterruptedException {
        return BuildArchive.readSubmission(manifestOrArchive, contents -> {
            UploadPolicy.requireNoToken(contents, token);
            listener.accept(contents);
            try (ScratchDirectory scratch = ScratchDirectory.createIn(PathUtils.getTempDirectory())) {
                ZipWriter.writeBuild(contents, "", scratch.resolve("build.zip"));
                return uploadArchive(scratch.resolve("build.zip"), contents.getManifestName());
            }
        });
    }

    /** {@code request} needs an idempotency key, because the call may be repeated. */
    public RunStatus submitRun(RunRequest request) throws IOException, InterruptedException {
        Objects.requireNonNull(request.idempotencyKey(), "idempotencyKey");
        return callApi("POST", "/runs", BodyPublishers.ofByteArray(Json.encode(request)), RunStatus.class);
    }

    public RunEstimate estimateRun(RunRequest request) throws IOException, InterruptedException {
        return callApi("POST", "/runs/estimate", BodyPublishers.ofByteArray(Json.encode(request)), RunEstimate.class);
    }

    public RunStatus getRun(String runId) throws IOException, InterruptedException {
        return callApi("GET", getRunPath(runId), BodyPublishers.noBody(), RunStatus.class);
    }

    public RunPage listRuns(RunQuery query) throws IOException, InterruptedException {
        String parameters = Json.MAPPER
                .valueToTree(query)
                .propertyStream()
                .map(entry -> entry.getKey() + "=" + encodeText(entry.getValue().asText()))
                .collect(Collectors.joining("&"));
        return callApi("GET", "/runs?" + parameters, BodyPublishers.noBody(), RunPage.class);
    }

    public BuildHistory getHistory(String buildDigest) throws IOException, InterruptedException {
        return callApi("GET", "/builds/" + encodeText(buildDigest), BodyPublishers.noBody(), BuildHistory.class);
    }

    public RunStatus cancelRun(String runId) throws IOException, InterruptedException {
        return callApi("POST", getRunPath(runId) + "/cancel", BodyPublishers.noBody(), RunStatus.class);
    }

    /** Polls the run and then its reruns, and returns the final status of the last. */
    public RunStatus awaitRun(String runId, Consumer<RunStatus> listener) throws IOException, InterruptedException {
        String currentId = runId;
        while (true) {
            RunStatus status = getRun(currentId);
            listener.accept(status);
            Completion completion = status.completion();
            if (completion != null && completion.rerunId() != null) {
                currentId = completion.rerunId();
            } else if (status.state().isFinal()) {
                return status;
            } else {
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    /** Fills the empty {@code directory} with the run's output directory, once all is downloaded. Purged evidence is left out. */
    public void fetchResults(RunStatus run, Path directory) throws IOException, InterruptedException {
        try (ScratchDirectory scratch =
                new ScratchDirectory(Files.createDirectories(directory.resolve(DOWNLOAD_DIRECTORY)))) {
            List<Path> entries = new ArrayList<>();
            HttpStatusException loss = null;
            for (String name :
                    run.evidencePurged() ? List.of(REPORTS_ARCHIVE) : List.of(REPORTS_ARCHIVE, EVIDENCE_ARCHIVE)) {
                Path extracted = scratch.resolve(name + ".extracted");
                try {
                    downloadArchive(run.runId(), name, scratch.resolve(name));
                } catch (HttpStatusException e) {
                    if (e.getStatus() != 410) {
                        throw e;
                    }
                    loss = Objects.requireNonNullElse(loss, e);
                    continue;
                }
                ArchiveExtractor.extractStoredArchive(scratch.resolve(name), extracted);
                Files.delete(scratch.resolve(name));
                try (Stream<Path> files = Files.list(extracted)) {
                    files.forEach(entries::add);
                }
            }
            for (Path entry : entries) {
                Files.move(entry, directory.resolve(entry.getFileName()));
            }
            if (loss != null) {
                throw entries.isEmpty()
                        ? loss
                        : new HttpStatusException(410, loss.getMessage() + "; the other files are in " + directory);
            }
        }
    }

    /** Downloads a zip of the run's output directory without {@code evidence/}. */
    public void downloadReports(String runId, Path file) throws IOException, InterruptedException {
        downloadArchive(runId, REPORTS_ARCHIVE, file);
    }

    public void downloadEvidence(String runId, Path file) throws IOException, InterruptedException {
        downloadArchive(runId, EVIDENCE_ARCHIVE, file);
    }

    private void downloadArchive(String runId, String name, Path file) throws IOException, InterruptedException {
        transferFile("GET", getRunPath(runId) + "/" + name, BodyPublishers.noBody(), file);
    }

    /** Lists the run's output directory without {@code evidence/}. */
    public List<ResultFile> listFiles(String runId) throws IOException, InterruptedException {
        return List.of(Json.decode(
                transferFile("GET", getRunPath(runId) + "/files", BodyPublishers.noBody(), null), ResultFile[].class));
    }

    public RunStatus purgeEvidence(String runId, String evidenceDigest) throws IOException, InterruptedException {
        return callApi(
                "DELETE",
                getRunPath(runId) + "/evidence?evidenceDigest=" + encodeText(evidenceDigest),
                BodyPublishers.noBody(),
                RunStatus.class);
    }

    /** Lists what a rollback of the registry has lost. Admin only. */
    public List<LostWrite> listLostWrites() throws IOException, InterruptedException {
        return callRollbackApi("GET", "/rollback");
    }

    /** Restarts a lab after a rollback of its registry, and returns what was lost. Admin only. */
    public List<LostWrite> acceptRollback() throws IOException, InterruptedException {
        return callRollbackApi("POST", "/rollback/accept");
    }

    @Override
    public void close() {
        connection.close();
    }

    private <R> R callApi(String method, String path, BodyPublisher body, Class<R> responseType)
            throws IOException, InterruptedException {
        return Json.decode(connection.sendRequest(method, path, body, null, CALL_TIMEOUT), responseType);
    }

    private byte[] transferFile(String method, String path, BodyPublisher body, @Nullable Path responseFile)
            throws IOException, InterruptedException {
        // A coordinator that pauses or loses power does not close the connection, so a new epoch restarts the transfer.
        while (true) {
            long epoch = getLab().epoch();
            try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
                Future<byte[]> transfer = executor.submit(
                        () -> connection.sendRequest(method, path, body, responseFile, TRANSFER_TIMEOUT));
                try {
                    Optional<byte[]> response = awaitTransfer(transfer, epoch);
                    if (response.isPresent()) {
                        return response.get();
                    }
                } finally {
                    transfer.cancel(true);
                }
            }
        }
    }

    /** Returns empty if {@code epoch} ends first. */
    private Optional<byte[]> awaitTransfer(Future<byte[]> transfer, long epoch)
            throws IOException, InterruptedException {
        while (true) {
            try {
                return Optional.of(transfer.get(CALL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
            } catch (TimeoutException _) {
                if (getLab().epoch() != epoch) {
                    return Optional.empty();
                }
            } catch (ExecutionException e) {
                if (e.getCause() instanceof RuntimeException refusal) {
                    throw refusal;
                }
                throw new IOException(e.getMessage(), e);
            }
        }
    }

    private List<LostWrite> callRollbackApi(String method, String path) throws IOException, InterruptedException {
        return List.of(Json.decode(
                connection.sendRequest(method, path, BodyPublishers.noBody(), null, TRANSFER_TIMEOUT),
                LostWrite[].class));
    }

    private static String getRunPath(String runId) {
        return "/runs/" + encodeText(runId);
    }

    private static String encodeText(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8);
    }
}
