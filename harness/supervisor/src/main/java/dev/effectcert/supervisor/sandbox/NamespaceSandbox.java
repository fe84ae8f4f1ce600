package dev.effectcert.supervisor.sandbox;

import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.supervisor.Machine;
import dev.effectcert.supervisor.namespace.BindMount;
import dev.effectcert.supervisor.namespace.NodeNamespaces;
import dev.effectcert.supervisor.process.ProcessSpec;
import dev.effectcert.transport.TrafficLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/** A sandbox of Linux namespaces, which contains those of the run's nodes. Thread-safe. */
final class NamespaceSandbox implements Sandbox {
    /**
     * Forks the command into the PID namespace and relays its exit code. The shell outlasts SIGTERM, because its exit would
     * end the command's grace period. nsenter's own fork does not.
     */
    private static final String FORK_SCRIPT = "trap : TERM; \"$@\"; exit $?";

    private final ResourceLimits limits;
    private final SandboxPaths paths;
    private final SharedResources resources;
    private final Namespaces namespaces;
    private final NodeNamespaces nodeNamespaces;
    private final List<Path> programPaths;
    private final ImageRoots images;
    private final ResourceMonitor monitor;
    private final FutureTask<Boolean> preparation;
    private final AtomicInteger startingCount = new AtomicInteger();
    private volatile Consumer<RuntimeException> failureHandler = _ -> {};

    NamespaceSandbox(
            SandboxPaths paths,
            List<Path> readOnlyPaths,
            List<String> imageNames,
            ResourceLimits limits,
            SharedResources resources)
            throws IOException {
        this.limits = limits;
        this.paths = paths;
        this.resources = resources;
        programPaths =
                Stream.concat(readOnlyPaths.stream(), Stream.of(paths.build())).toList();
        List<BindMount> mounts = new ArrayList<>();
        // These come first, because any other path may lie below them. They are on disk, so that dataMib covers them.
        for (Path target : SandboxPaths.TEMPORARY_DIRECTORIES) {
            Path source = Files.createDirectory(paths.locateTemporaryDirectory(target));
            Files.setPosixFilePermissions(source, PosixFilePermissions.fromString("rwxrwxrwx"));
            mounts.add(new BindMount(source, target, true));
        }
        programPaths.forEach(path -> mounts.add(new BindMount(path, path, false)));
        for (Path directory : List.of(paths.data(), paths.logs())) {
            Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
            mounts.add(new BindMount(directory, directory, true));
        }
        images = new ImageRoots(paths);
        mounts.add(images.getMount());
        // Only the root of a user namespace keeps its capabilities when nsenter executes a command.
        nodeNamespaces = new NodeNamespaces(
                Namespaces.createBrokerCommand("--map-root-user"), Machine.CURRENT::measureDescriptorUsage);
        try {
            namespaces = new Namespaces(Files.createDirectory(paths.scratch().resolve("root")), mounts, nodeNamespaces);
        } catch (IOException e) {
            nodeNamespaces.close();
            throw e;
        }
        monitor = new ResourceMonitor(limits, paths, new ProcessUsage(namespaces.getProcDirectory()));
        preparation = new FutureTask<>(() -> {
            // A later failure of the programs that enter the sandbox would look like one of the engine.
            List<String> command = new ArrayList<>(
                    imageNames.isEmpty() ? List.of() : ImageRoots.createChrootCommand(Path.of("/"), "/"));
            command.add("true");
            NamespaceProbe.runCommand(this, null, paths, command);
            for (String name : imageNames) {
                images.mountImage(name, namespaces, (long) limits.dataMib() << 20);
            }
            return true;
        });
    }

    @Override
    public void awaitPreparation() {
        // Hashing an image would occupy the carrier of a virtual thread.
        if (!preparation.isDone()) {
            Thread.ofPlatform().daemon().name("sandbox-preparation").start(preparation);
        }
        try {
            preparation.get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("interrupted while the sandbox was prepared");
        } catch (ExecutionException e) {
            throw e.getCause() instanceof InvalidInputException invalidImage
                    ? invalidImage
                    : new IllegalStateException(e.getMessage(), e);
        }
    }

    @Override
    public ProcessSpec confineProcess(ProcessSpec spec, @Nullable String image, @Nullable Node node)
            throws IOException {
        if (!namespaces.isAlive()) {
            throw new IOException("the sandbox's init process has exited");
        }
        // A variable of the manifest, such as LD_PRELOAD or PATH, must not act on the programs that enter the sandbox,
        // and the gateway token must not be on a command line. So each assignment is the value of a neutral variable,
        // which env expands inside the sandbox.
        Map<String, String> environment = new TreeMap<>();
        spec.environment()
                .forEach((name, value) -> environment.put("ASSIGNMENT_" + environment.size(), name + "=" + value));
        List<String> command = new ArrayList<>(createEntryCommand(image, node));
        // This bounds a fork bomb between two measurements. The monitor reports the lower, configured limit.
        command.addAll(List.of("prlimit", "--core=0", "--nproc=" + limits.kernelThreads(), "--"));
        command.addAll(List.of("sh", "-c", FORK_SCRIPT, "effectcert-sandbox"));
        command.addAll(List.of(
                "env",
                "--chdir=" + (image == null ? spec.workingDirectory() : "/"),
                "-S",
                formatEnvArguments(environment.keySet())));
        // If the machine runs out of memory, the kernel kills an engine's process before one of the lab.
        command.addAll(List.of("/usr/bin/choom", "-n", "1000", "--"));
        if (image != null) {
            command.addAll(images.createEntryCommand(image));
        }
        command.addAll(spec.command());
        environment.put("PATH", Namespaces.TOOL_PATH);
        return new ProcessSpec(command, environment, Path.of("/"), spec.logFile(), spec.maxLogBytes());
    }

    @Override
    public Path locateDirectory(@Nullable String image, Path directory) {
        return image == null
                ? directory
                : images.relocateMounts(image, List.of(new BindMount(directory, directory, true)))
                        .getFirst()
                        .target();
    }

    @Override
    public NodeNamespaces getNodeNamespaces() {
        return nodeNamespaces;
    }

    @Override
    public TrafficLimits getTrafficLimits() {
        return limits.traffic();
    }

    @Override
    public void startMonitor(Consumer<LimitExceeded> limitHandler, Consumer<RuntimeException> failureHandler) {
        this.failureHandler = failureHandler;
        resources.addSandbox(this);
        monitor.startPolling(limitHandler, failureHandler, resources::checkMemory);
        monitor.startLimiter(new BusyThreadLimiter(namespaces.getInitPid()), () -> resources.stopBusyRun(this));
    }

    @Override
    public boolean trackStart(BooleanSupplier readinessWait) {
        startingCount.incrementAndGet();
        try {
            return readinessWait.getAsBoolean();
        } finally {
            startingCount.decrementAndGet();
        }
    }

    boolean hasStartingProcess() {
        return startingCount.get() > 0;
    }

    ResourceMonitor getMonitor() {
        return monitor;
    }

    /** Ends the run as a failure of the lab. */
    void failRun(String cause) {
        failureHandler.accept(new IllegalStateException(cause));
        close();
    }

    /** Follows {@link #close}, so that no process can replace a directory with a link meanwhile. */
    void deleteData() throws IOException {
        for (Path directory : paths.listDataDirectories()) {
            PathUtils.cleanDirectory(directory);
        }
    }

    @Override
    public double getUsageShare() {
        return monitor.getUsageShare();
    }

    @Override
    public Map<String, String> createBaseEnvironment(@Nullable String image) {
        Map<String, String> environment = ProcessSpec.createBaseEnvironment();
        environment.putAll(Map.of("HOME", "/tmp", "TMPDIR", "/tmp", "USER", "engine", "LOGNAME", "engine"));
        if (image != null) {
            environment.putAll(images.getEnvironment(image));
        }
        return environment;
    }

    @Override
    public void close() {
        resources.removeSandbox(this);
        monitor.stopPolling();
        preparation.cancel(true);
        namespaces.close();
        nodeNamespaces.close();
    }

    private List<String> createEntryCommand(@Nullable String image, @Nullable Node node) throws IOException {
        if (node == null) {
            return namespaces.createEntryCommand(null, null);
        }
        Path mountFile = node.namespace()
                .ensureMountNamespace(namespaces.getMountFile(), () -> createMounts(image, node.directories()));
        return namespaces.createEntryCommand(node.namespace().getNetworkFile(), mountFile);
    }

    private List<BindMount> createMounts(@Nullable String image, NodeDirectories directories) throws IOException {
        namespaces.grantOwnership(directories.data());
        namespaces.grantOwnership(directories.logs());
        List<BindMount> mounts = new ArrayList<>(List.of(Namespaces.PROC_MOUNT));
        List<BindMount> nodeMounts = directories.createMounts(SandboxPaths.TEMPORARY_DIRECTORIES, programPaths);
        mounts.addAll(image == null ? nodeMounts : images.relocateMounts(image, nodeMounts));
        return mounts;
    }

    private static String formatEnvArguments(Set<String> variables) {
        return "-u PWD"
                + variables.stream().map(name -> " -u " + name).collect(Collectors.joining())
                + variables.stream().map(name -> " ${" + name + "}").collect(Collectors.joining());
    }
}
