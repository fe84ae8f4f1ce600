package dev.effectcert.lab.agent;

import dev.effectcert.evidence.PreviousBuild;
import dev.effectcert.lab.api.Build;
import dev.effectcert.lab.archive.ArchiveExtractor;
import dev.effectcert.lab.archive.BuildContents;
import dev.effectcert.lab.archive.BuildDigest;
import dev.effectcert.lab.archive.BuildScanner;
import dev.effectcert.lab.archive.ScratchDirectory;
import dev.effectcert.lab.store.ArchiveStore;
import dev.effectcert.transport.Empty;
import dev.effectcert.transport.Endpoint;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Installs a private, verified copy of the build for each run of an agent, and removes what runs leave. Thread-safe. */
public final class RunDirectories implements AutoCloseable {
    /** Starts the installation unless it has started, and waits briefly. The caller repeats it until it is done. */
    public static final Endpoint<InstallRequest, InstallResponse> INSTALL_BUILD =
            new Endpoint<>("/agent/v1/install-build", InstallRequest.class, InstallResponse.class);
    /** Removes the files of a released run, also if they predate the agent's last start. */
    public static final Endpoint<String, Empty> REMOVE_FILES =
            new Endpoint<>("/agent/v1/remove-files", String.class, Empty.class);

    /** It is within the run's own build, so the sandbox shows it. */
    private static final String PREVIOUS_BUILD_DIRECTORY = ".effectcert-previous-build";

    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

    /** {@code outageTimeout} is how long the agent retries while no witness node supplies the archive. */
    public record InstallRequest(
            String runId, Build build, @Nullable Build previousBuild, Duration outageTimeout) {}

    /** {@code buildDirectory} is null while the installation is in progress, and the agent's {@code harnessVersion} before version 0.6.0. */
    public record InstallResponse(
            @Nullable String buildDirectory, @Nullable String harnessVersion) {
        /** Every task follows an installation, so no agent of another version gets one, whatever its last health was. */
        public Optional<String> findBuildDirectory(String expectedVersion) {
            if (!expectedVersion.equals(harnessVersion)) {
                throw new HttpStatusException(
                        409,
                        "it has harnessVersion %s, but the coordinator has %s"
                                .formatted(harnessVersion, expectedVersion));
            }
            return Optional.ofNullable(buildDirectory);
        }
    }

    private record Installer(ExecutorService executor, Future<Path> directory) {}

    private final Path buildsDirectory;
    private final Path runsDirectory;
    private final ArchiveStore archives;
    private final String harnessVersion;
    private final Map<String, Installer> installers = new ConcurrentHashMap<>();
    private final Map<String, Set<String>> installedFiles = new ConcurrentHashMap<>();

    public RunDirectories(Path dataDirectory, ArchiveStore archives, String harnessVersion) throws IOException {
        this.harnessVersion = harnessVersion;
        this.archives = archives;
        runsDirectory = Files.createDirectories(dataDirectory.resolve("runs"));
        buildsDirectory = Files.createDirectories(
                dataDirectory.resolve("builds"),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }

    /** Describes {@code build} as an agent installs it for an upgrade. */
    public static PreviousBuild describePreviousBuild(Build build) {
        return PreviousBuild.create(build.buildDigest(), build.manifest(), PREVIOUS_BUILD_DIRECTORY);
    }

    public Path getRunsDirectory() {
        return runsDirectory;
    }

    public void addRoutes(JsonServer server) {
        server.addRoute(INSTALL_BUILD, this::pollInstallation);
        server.addRoute(REMOVE_FILES, runId -> removeFiles(checkRunId(runId)));
    }

    /** Is empty unless this process has installed the run's build. */
    public Set<String> listInstalledFiles(String runId) {
        return installedFiles.getOrDefault(runId, Set.of());
    }

    public Set<String> listRunIds() {
        try (Stream<Path> builds = Files.list(buildsDirectory);
                Stream<Path> runs = Files.list(runsDirectory)) {
            return Stream.concat(builds, runs)
                    .map(path -> path.getFileName().toString())
                    .collect(Collectors.toSet());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        installers.keySet().forEach(this::stopInstaller);
    }

    /** The run id names a directory. */
    private static String checkRunId(String runId) {
        if (!runId.matches("[A-Za-z0-9-]{1,128}")) {
            throw new HttpStatusException(
                    400, "runId must be 1 to 128 letters, digits or hyphens, got '" + runId + "'");
        }
        return runId;
    }

    private InstallResponse pollInstallation(InstallRequest request) {
        Installer installer = installers.computeIfAbsent(checkRunId(request.runId()), _ -> {
            ExecutorService executor = Executors.newThreadPerTaskExecutor(
                    Thread.ofPlatform().daemon().name("build-installer").factory());
            return new Installer(executor, executor.submit(() -> installBuild(request)));
        });
        try {
            return new InstallResponse(
                    installer
                            .directory()
                            .get(POLL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                            .toString(),
                    harnessVersion);
        } catch (TimeoutException | InterruptedException _) {
            return new InstallResponse(null, harnessVersion);
        } catch (ExecutionException e) {
            // A later task tries again.
            installers.remove(request.runId(), installer);
            installer.executor().shutdown();
            throw new HttpStatusException(
                    500, "cannot install build " + request.build().buildDigest() + ": " + e.getCause());
        }
    }

    private Path installBuild(InstallRequest request) throws IOException, InterruptedException {
        Path parent = buildsDirectory.resolve(request.runId());
        ScratchDirectory.deleteIfExists(parent);
        Path archive = Files.createDirectory(parent).resolve("build.zip");
        Path directory = parent.resolve("build");
        Set<String> names = new HashSet<>(extractBuild(request.build(), request.outageTimeout(), archive, directory));
        Build previous = request.previousBuild();
        if (previous != null) {
            extractBuild(previous, request.outageTimeout(), archive, directory.resolve(PREVIOUS_BUILD_DIRECTORY))
                    .forEach(name -> names.add(PREVIOUS_BUILD_DIRECTORY + "/" + name));
        }
        installedFiles.put(request.runId(), names);
        return directory;
    }

    /** Returns the paths of the build's files and links. */
    private Set<String> extractBuild(Build build, Duration outageTimeout, Path archive, Path directory)
            throws IOException, InterruptedException {
        fetchArchive(build, outageTimeout, archive);
        ArchiveExtractor.extractStoredBuild(archive, directory);
        Files.delete(archive);
        BuildContents contents = BuildScanner.scanBuild(
                directory.resolve(build.manifestName()), build.manifest().files(), BuildScanner.Source.STORED);
        if (!BuildDigest.matchesDigest(contents, build.buildDigest())) {
            throw new IOException("the extracted files have the digest " + BuildDigest.computeDigest(contents));
        }
        return contents.listFilesAndLinks();
    }

    private void fetchArchive(Build build, Duration outageTimeout, Path archive)
            throws IOException, InterruptedException {
        long deadlineNs = System.nanoTime() + outageTimeout.toNanos();
        while (true) {
            try {
                archives.fetchFile(build.archiveDigest(), archive);
                return;
            } catch (IOException e) {
                if (System.nanoTime() - deadlineNs > 0) {
                    throw e;
                }
                Thread.sleep(POLL_TIMEOUT);
            }
        }
    }

    private Empty removeFiles(String runId) {
        stopInstaller(runId);
        installedFiles.remove(runId);
        try {
            ScratchDirectory.deleteIfExists(buildsDirectory.resolve(runId));
            deleteEngineFiles(runsDirectory.resolve(runId));
            return Empty.INSTANCE;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * An engine can leave directories without permissions, or nested beyond PATH_MAX, which Java cannot delete. The run would
     * then hold its share of the agent for ever. Neither command follows a link below {@code directory}.
     */
    static void deleteEngineFiles(Path directory) throws IOException {
        if (Files.exists(directory)) {
            Process process = new ProcessBuilder(
                            "sh", "-c", "chmod -Rf u+rwX -- \"$0\"; rm -rf -- \"$0\"", directory.toString())
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            if (process.onExit().join().exitValue() != 0) {
                throw new IOException("cannot delete " + directory + "; the agent's log has the cause");
            }
        }
    }

    private void stopInstaller(String runId) {
        Installer installer = installers.remove(runId);
        if (installer != null) {
            installer.executor().shutdownNow();
            installer.executor().close();
        }
    }
}
