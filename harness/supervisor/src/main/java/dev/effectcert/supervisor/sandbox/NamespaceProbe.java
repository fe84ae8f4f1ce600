package dev.effectcert.supervisor.sandbox;

import dev.effectcert.supervisor.namespace.NamespaceSpec;
import dev.effectcert.supervisor.namespace.NodeNamespace;
import dev.effectcert.supervisor.namespace.NodeNamespaces;
import dev.effectcert.supervisor.process.ProcessGroup;
import dev.effectcert.supervisor.process.ProcessSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/** Tries whether this machine can start a process as it would start a host. */
public final class NamespaceProbe {
    /** The namespace of a trial. */
    public static final NamespaceSpec SPEC = new NamespaceSpec("127.100.0.1", 16, 21_002, List.of());

    private static final int TIMEOUT_SECONDS = 60;
    private static final int MAX_LOG_BYTES = 4096;

    private static volatile boolean hasSucceeded;

    private NamespaceProbe() {}

    /** Returns why a node outside a sandbox cannot get its own namespaces, if so. */
    public static Optional<String> findFailure() throws IOException {
        if (hasSucceeded) {
            return Optional.empty();
        }
        Path directory = Files.createTempDirectory("effectcert-probe-").toRealPath();
        try (NodeNamespaces broker = UnconfinedNamespaces.startBroker()) {
            runInNode(Sandbox.UNCONFINED, broker, SandboxPaths.createTrialPaths(directory), List.of("/bin/true"));
            hasSucceeded = true;
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of(
                    String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
        } finally {
            PathUtils.deleteDirectory(directory);
        }
    }

    /** Runs {@code command} in new namespaces of {@code broker}, and throws unless it exits 0. */
    static void runInNode(Sandbox sandbox, NodeNamespaces broker, SandboxPaths paths, List<String> command)
            throws IOException {
        NodeDirectories directories = new NodeDirectories(
                Files.createDirectory(paths.data().resolve("probe")),
                Files.createDirectory(paths.logs().resolve("probe")),
                paths.data().resolve("scratch"),
                List.of());
        try (NodeNamespace namespace = broker.createNamespace(SPEC, _ -> {})) {
            namespace.getNetwork().openSocket().close();
            runCommand(sandbox, new Sandbox.Node(namespace, directories), paths, command);
        }
    }

    /** Runs {@code command} as an engine's process would be, and throws unless it exits 0. */
    static void runCommand(Sandbox sandbox, Sandbox.@Nullable Node node, SandboxPaths paths, List<String> command)
            throws IOException {
        Path logFile = paths.scratch().resolve("trial.log");
        ProcessSpec spec = new ProcessSpec(command, Map.of(), paths.build(), logFile, MAX_LOG_BYTES);
        try (ProcessGroup trial = ProcessGroup.start(sandbox.confineProcess(spec, null, node))) {
            if (trial.onExit()
                            .completeOnTimeout(-1, TIMEOUT_SECONDS, TimeUnit.SECONDS)
                            .join()
                    != 0) {
                throw new IOException("cannot run \"" + String.join(" ", command) + "\": "
                        + Files.readString(logFile).strip());
            }
        }
    }
}
