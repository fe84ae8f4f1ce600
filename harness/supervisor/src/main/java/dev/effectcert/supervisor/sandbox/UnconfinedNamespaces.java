package dev.effectcert.supervisor.sandbox;

import dev.effectcert.supervisor.Machine;
import dev.effectcert.supervisor.namespace.BindMount;
import dev.effectcert.supervisor.namespace.NodeNamespace;
import dev.effectcert.supervisor.namespace.NodeNamespaces;
import dev.effectcert.supervisor.process.ProcessSpec;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The namespaces of nodes outside a sandbox. All runs of this JVM share their broker. Thread-safe. */
final class UnconfinedNamespaces {
    private static final List<Path> TEMPORARY_DIRECTORIES = Stream.of("/tmp", "/var/tmp", "/dev/shm", "/run")
            .map(Path::of)
            .filter(directory -> Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS))
            .toList();

    private static @Nullable NodeNamespaces namespaces;

    private UnconfinedNamespaces() {}

    static synchronized NodeNamespaces getNamespaces() throws IOException {
        if (namespaces == null || !namespaces.isAlive()) {
            namespaces = startBroker();
        }
        return namespaces;
    }

    static NodeNamespaces startBroker() throws IOException {
        // nsenter can keep capabilities only since util-linux 2.39, so the broker has a user namespace of its own.
        return new NodeNamespaces(
                Namespaces.createBrokerCommand("--map-current-user", "--keep-caps"),
                Machine.CURRENT::measureDescriptorUsage);
    }

    /** The process keeps its pid and its user, and gains no capability. */
    static ProcessSpec enterNamespace(ProcessSpec spec, NodeDirectories directories, NodeNamespace namespace)
            throws IOException {
        Path mountFile = namespace.ensureMountNamespace(null, () -> createMounts(spec, directories));
        // The manifest may replace PATH.
        List<String> command = new ArrayList<>(List.of(
                "/usr/bin/nsenter",
                "--net=" + namespace.getNetworkFile(),
                "--mount=" + mountFile,
                "--wdns=" + spec.workingDirectory().toAbsolutePath()));
        if (!Namespaces.IS_ROOT) {
            command.addAll(List.of("--user=" + namespace.getOwnerFile(), "--preserve-credentials"));
        }
        command.add("--");
        command.addAll(spec.command());
        Map<String, String> environment = new HashMap<>(spec.environment());
        // The agent's own temporary directory is read-only for the node.
        environment.remove("TMPDIR", System.getenv("TMPDIR"));
        return new ProcessSpec(command, environment, spec.workingDirectory(), spec.logFile(), spec.maxLogBytes());
    }

    private static List<BindMount> createMounts(ProcessSpec spec, NodeDirectories directories) throws IOException {
        List<Path> programPaths = new ArrayList<>(List.of(spec.workingDirectory()));
        Stream.of(
                        System.getProperty("java.home"),
                        System.getProperty("java.class.path"),
                        spec.environment().getOrDefault("PATH", ""),
                        spec.environment().getOrDefault("HOME", ""))
                .flatMap(list -> Stream.of(list.split(File.pathSeparator)))
                .map(Path::of)
                .filter(path -> path.isAbsolute() && !TEMPORARY_DIRECTORIES.contains(path))
                .forEach(programPaths::add);
        List<BindMount> mounts = new ArrayList<>(List.of(Namespaces.PROC_MOUNT));
        mounts.addAll(directories.createMounts(TEMPORARY_DIRECTORIES, programPaths));
        return mounts;
    }
}
