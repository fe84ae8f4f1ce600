package dev.effectcert.supervisor.sandbox;

import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.supervisor.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/** Creates the sandboxes of an agent. Immutable. */
public final class Isolation {
    /** What a leaking process can allocate between two measurements. */
    private static final long RESERVED_MEMORY_MIB = 512;

    private static final SharedResources MACHINE_RESOURCES = new SharedResources(Machine.CURRENT, RESERVED_MEMORY_MIB);

    public static final Isolation DISABLED = new Isolation(IsolationConfig.DISABLED, List.of(), 0, MACHINE_RESOURCES);
    static final FieldChecks CONFIG_CHECKS = new FieldChecks("lab config");

    private static final Path JAVA_HOME = Path.of(System.getProperty("java.home"));
    private static final List<String> SYSTEM_PATHS =
            List.of("/usr", "/bin", "/sbin", "/lib", "/lib64", "/etc/ssl/certs", "/sys/devices/system/cpu");
    /** An allowlist, because /etc may hold credentials that the agent's user can read. */
    private static final String ETC_GLOB = "{alternatives,hosts,java*,ld.so.cache,locale.alias,localtime,nsswitch.conf,"
            + "os-release,protocols,python3*,services}";

    private static final Pattern THREAD_LIMIT = Pattern.compile("Max processes +\\w+ +(\\d+)");
    private static final String REQUIREMENTS = """
            Isolation needs bash, coreutils 8.30 or later, util-linux 2.38 or later (Debian: apt-get install util-linux mount),
            and the kernel modules nf_tables and nft_tproxy.
            A root agent needs CAP_SYS_ADMIN, CAP_NET_ADMIN and a world-readable JDK. Any other agent needs unprivileged user namespaces:
            sysctl user.max_user_namespaces above 0 and, where they exist, kernel.unprivileged_userns_clone=1 and
            kernel.apparmor_restrict_unprivileged_userns=0.
            To run trusted builds unconfined instead, set "isolation: {enabled: false}" in the lab config.""";

    private final IsolationConfig config;
    private final List<Path> readOnlyPaths;
    private final long machineThreads;
    private final SharedResources resources;

    /** This machine cannot run a sandbox. */
    public static final class UnsupportedMachineException extends InvalidInputException {
        UnsupportedMachineException(IOException cause) {
            super("this agent cannot isolate builds: " + cause.getMessage() + "\n" + REQUIREMENTS, cause);
        }
    }

    private Isolation(
            IsolationConfig config, List<Path> readOnlyPaths, long machineThreads, SharedResources resources) {
        this.resources = resources;
        this.machineThreads = machineThreads;
        this.config = config;
        this.readOnlyPaths = readOnlyPaths;
    }

    /**
     * Runs a command in a trial sandbox below {@code dataDirectory}, unless {@code config} disables isolation.
     *
     * @param config null for the defaults
     * @param privatePaths the lab's files and directories, which no build may read
     * @throws InvalidInputException if {@code config} is invalid, or this machine cannot isolate builds
     */
    public static Isolation verifySupport(@Nullable IsolationConfig config, Path dataDirectory, List<Path> privatePaths)
            throws IOException {
        IsolationConfig settings = Objects.requireNonNullElse(config, IsolationConfig.DEFAULT);
        if (!settings.enablesSandbox()) {
            return DISABLED;
        }
        Isolation isolation = createEnabled(settings, MACHINE_RESOURCES);
        isolation.requireHidden(dataDirectory);
        for (Path privatePath : privatePaths) {
            isolation.requireHidden(privatePath);
        }
        Path directory =
                Files.createTempDirectory(Files.createDirectories(dataDirectory).toRealPath(), ".probe-");
        try {
            isolation.runProbe(directory);
        } catch (IOException e) {
            throw new UnsupportedMachineException(e);
        } finally {
            PathUtils.deleteDirectory(directory);
        }
        return isolation;
    }

    /** Opens the sandbox of a run that has {@code hostCount} hosts on this agent. Images need namespaces, even if isolation is disabled. */
    public Sandbox openSandbox(SandboxPaths paths, List<String> images, int hostCount) throws IOException {
        if (config.enablesSandbox()) {
            return openNamespaces(paths, images, hostCount);
        }
        return images.isEmpty()
                ? Sandbox.UNCONFINED
                : createEnabled(IsolationConfig.DEFAULT, MACHINE_RESOURCES).openNamespaces(paths, images, hostCount);
    }

    /**
     * If the disk of {@code directory} has less than {@code minFreeBytes}, stops the run with the most data and deletes that
     * data. Returns whether the other runs can therefore continue.
     */
    public boolean reclaimDiskSpace(Path directory, long minFreeBytes) {
        return resources.reclaimDiskSpace(directory.toFile()::getUsableSpace, minFreeBytes);
    }

    static Isolation createEnabled(IsolationConfig config, SharedResources resources) throws IOException {
        return new Isolation(config, listReadOnlyPaths(config), readThreadLimit(), resources);
    }

    private static List<Path> listReadOnlyPaths(IsolationConfig config) throws IOException {
        List<Path> paths = new ArrayList<>(SYSTEM_PATHS.stream().map(Path::of).toList());
        try (var entries = Files.newDirectoryStream(Path.of("/etc"), ETC_GLOB)) {
            entries.forEach(paths::add);
        }
        paths.add(JAVA_HOME);
        for (Path path : config.listReadOnlyPaths()) {
            CONFIG_CHECKS.require(
                    path.isAbsolute() && Files.exists(path),
                    "isolation.readOnlyPaths",
                    path + " must be an absolute path that exists");
            paths.add(path.normalize());
        }
        return paths.stream().filter(Files::exists).distinct().sorted().toList();
    }

    private void requireHidden(Path privatePath) throws IOException {
        // Unlike toRealPath, this accepts the path of another machine's node, which does not exist here.
        Path hidden = privatePath.toFile().getCanonicalFile().toPath();
        for (Path path : readOnlyPaths) {
            Path visible = path.toRealPath();
            CONFIG_CHECKS.require(
                    !hidden.startsWith(visible) && !visible.startsWith(hidden),
                    "isolation",
                    "builds can read %s, which overlaps the lab's %s; move one of them".formatted(path, privatePath));
        }
    }

    private void runProbe(Path directory) throws IOException {
        SandboxPaths paths = SandboxPaths.createTrialPaths(directory);
        try (NamespaceSandbox sandbox = openNamespaces(paths, List.of(), 1)) {
            NamespaceProbe.runInNode(
                    sandbox,
                    sandbox.getNodeNamespaces(),
                    paths,
                    List.of(JAVA_HOME.resolve("bin/java").toString(), "-version"));
        }
    }

    private NamespaceSandbox openNamespaces(SandboxPaths paths, List<String> images, int hostCount) throws IOException {
        KeyringFilter.installFilter();
        return new NamespaceSandbox(
                paths, readOnlyPaths, images, config.resolveLimits(hostCount, machineThreads), resources);
    }

    /** Returns the hard RLIMIT_NPROC, which an unprivileged process cannot raise. */
    private static long readThreadLimit() throws IOException {
        Matcher limit = THREAD_LIMIT.matcher(Files.readString(Path.of("/proc/self/limits")));
        return limit.find() ? Long.parseLong(limit.group(1)) : Long.MAX_VALUE;
    }
}
