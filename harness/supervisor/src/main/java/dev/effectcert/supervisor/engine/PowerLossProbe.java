package dev.effectcert.supervisor.engine;

import dev.effectcert.protocol.secret.ManifestSecrets;
import dev.effectcert.supervisor.disk.VolatileDisks;
import dev.effectcert.supervisor.process.ProcessGroup;
import dev.effectcert.supervisor.sandbox.NamespaceProbe;
import dev.effectcert.supervisor.sandbox.Sandbox;
import dev.effectcert.supervisor.task.Waits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Tries whether this machine can stage a loss of power in one sandbox. It starts no process of the engine. Thread-safe. */
public final class PowerLossProbe {
    public static final String REQUIREMENTS =
            "A loss of power needs namespaces, seccomp notifications, the kernel module fuse, and read and write access to /dev/fuse.";

    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final String PROCESS_NAME = "power-probe";

    private final Path buildDirectory;
    private final RunDirectory directory;
    private final Sandbox sandbox;
    private boolean hasRun;
    private @Nullable String failure;

    public PowerLossProbe(Path buildDirectory, RunDirectory directory, Sandbox sandbox) {
        this.buildDirectory = buildDirectory;
        this.directory = directory;
        this.sandbox = sandbox;
    }

    /** Returns why a run outside a sandbox cannot, if so. */
    public static Optional<String> findUnconfinedFailure() throws IOException {
        Path root = Files.createTempDirectory("effectcert-probe-");
        try (RunDirectory directory = new RunDirectory(root)) {
            return new PowerLossProbe(root, directory, Sandbox.UNCONFINED).findFailure();
        }
    }

    /** Returns why it cannot, if so. The first call blocks. */
    public synchronized Optional<String> findFailure() {
        if (!hasRun) {
            failure = runTrial().orElse(null);
            hasRun = true;
        }
        return Optional.ofNullable(failure);
    }

    private Optional<String> runTrial() {
        try (EngineLauncher launcher =
                new EngineLauncher(buildDirectory, directory, sandbox, 0, ManifestSecrets::new)) {
            VolatileDisks disks = launcher.enablePowerLoss(_ -> {});
            launcher.awaitImages();
            ProcessGroup process = launcher.launchProcess(
                    new EngineCommand(PROCESS_NAME, null, List.of("true"), Map.of(), Map.of()),
                    launcher.createNamespace(NamespaceProbe.SPEC, _ -> {}));
            if (!Waits.awaitCompletion(process.onExit(), TIMEOUT) || Waits.awaitResult(process.onExit()) != 0) {
                return Optional.of("cannot observe a process's syncs: "
                        + directory
                                .readOutputTail(PROCESS_NAME, /* startOffset= */ 0)
                                .lines()
                                .findFirst()
                                .orElse("it did not start"));
            }
            return disks.dropUnsyncedWrites(PROCESS_NAME).isPresent()
                    ? Optional.empty()
                    : Optional.of("a planted unsynced write did not vanish");
        } catch (UncheckedIOException e) {
            return String.valueOf(e.getMessage()).lines().findFirst();
        }
    }
}
