package dev.effectcert.supervisor.engine;

import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.manifest.Placeholders;
import dev.effectcert.protocol.secret.ManifestSecrets;
import dev.effectcert.protocol.secret.SecretPatterns;
import dev.effectcert.supervisor.clock.ProcessClocks;
import dev.effectcert.supervisor.disk.VolatileDisks;
import dev.effectcert.supervisor.namespace.NamespaceSpec;
import dev.effectcert.supervisor.namespace.NodeNamespace;
import dev.effectcert.supervisor.process.ProcessGroup;
import dev.effectcert.supervisor.process.ProcessSpec;
import dev.effectcert.supervisor.sandbox.NodeDirectories;
import dev.effectcert.supervisor.sandbox.Sandbox;
import dev.effectcert.supervisor.task.StartPolicy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/** The only class that starts an engine's code. Closing it kills every process that it started. Thread-safe. */
public final class EngineLauncher implements AutoCloseable {
    private static final long MAX_OUTPUT_BYTES = 16 << 20;

    private final Path buildDirectory;
    private final RunDirectory runDirectory;
    private final Sandbox sandbox;
    private final int hostCount;
    private final Supplier<ManifestSecrets> secretsFactory;
    private final Set<ProcessGroup> processes = ConcurrentHashMap.newKeySet();
    private final Set<NodeNamespace> namespaces = ConcurrentHashMap.newKeySet();
    private volatile @Nullable ProcessClocks clocks;
    private volatile Predicate<String> isShiftable = _ -> false;
    private volatile @Nullable VolatileDisks disks;
    private volatile StartPolicy startPolicy = StartPolicy.SINGLE_ROUND;
    private volatile boolean closed;

    /** {@code secretsFactory} collects the secrets of the whole manifest, since any process can print any of them. */
    public EngineLauncher(
            Path buildDirectory,
            RunDirectory runDirectory,
            Sandbox sandbox,
            int hostCount,
            Supplier<ManifestSecrets> secretsFactory) {
        this.secretsFactory = secretsFactory;
        this.sandbox = sandbox;
        this.buildDirectory = buildDirectory;
        this.runDirectory = runDirectory;
        this.hostCount = hostCount;
    }

    public void setStartPolicy(StartPolicy startPolicy) {
        this.startPolicy = startPolicy;
    }

    StartPolicy getStartPolicy() {
        return startPolicy;
    }

    public int getHostCount() {
        return hostCount;
    }

    /**
     * Creates the namespaces of a node, which are closed with this launcher.
     *
     * @param failureHandler is told of each socket that cannot be opened in it
     */
    public NodeNamespace createNamespace(NamespaceSpec spec, Consumer<RuntimeException> failureHandler) {
        NodeNamespace namespace;
        try {
            namespace = sandbox.getNodeNamespaces().createNamespace(spec, failureHandler);
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
        namespaces.add(namespace);
        if (closed) {
            namespace.close();
            throw new CancellationException("the launcher is closed");
        }
        return namespace;
    }

    /** Preloads the libfaketime {@code library} into each process that starts from now on, if its name satisfies {@code isShiftable}. */
    public ProcessClocks enableClockShifts(Path library, boolean shiftsMonotonic, Predicate<String> isShiftable) {
        this.isShiftable = isShiftable;
        ProcessClocks openedClocks = runDirectory.openClocks(library, shiftsMonotonic);
        clocks = openedClocks;
        return openedClocks;
    }

    /**
     * Gives each process that starts from now on a data directory that loses its unsynced writes when the process is crashed.
     *
     * @param failureHandler is told if those directories stop working
     */
    public VolatileDisks enablePowerLoss(Consumer<RuntimeException> failureHandler) {
        VolatileDisks openedDisks = Uncheck.get(() -> new VolatileDisks(failureHandler));
        disks = openedDisks;
        return openedDisks;
    }

    Optional<VolatileDisks> findDisks() {
        return Optional.ofNullable(disks);
    }

    /** Blocks while the build's images are unpacked, which must not count towards a {@code startTimeout}. */
    void awaitImages() {
        try {
            sandbox.awaitPreparation();
        } catch (InvalidInputException e) {
            throw new EngineStartException(String.valueOf(e.getMessage()));
        }
    }

    ProcessGroup launchProcess(EngineCommand command, @Nullable NodeNamespace namespace) {
        VolatileDisks currentDisks = disks;
        return launchWith(
                currentDisks == null || namespace == null
                        ? ProcessGroup::start
                        : spec -> currentDisks.startProcess(command.processName(), spec),
                command,
                namespace);
    }

    /** A readiness command runs often, and is spared the cost of observing its syncs. */
    ProcessGroup launchProbe(EngineCommand command, @Nullable NodeNamespace namespace) {
        return launchWith(ProcessGroup::start, command, namespace);
    }

    private ProcessGroup launchWith(
            IOFunction<ProcessSpec, ProcessGroup> starter, EngineCommand command, @Nullable NodeNamespace namespace) {
        ProcessGroup process;
        try {
            process = starter.apply(createSpec(command, namespace));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot launch " + command.processName() + ": " + e.getMessage(), e);
        }
        processes.add(process);
        var _ = process.onExit().thenRun(() -> processes.remove(process));
        if (closed) {
            process.close();
            throw new CancellationException("the launcher is closed");
        }
        return process;
    }

    boolean trackStart(BooleanSupplier readinessWait) {
        return sandbox.trackStart(readinessWait);
    }

    void recordPrograms(Incarnation incarnation) {
        runDirectory
                .getPrograms()
                .recordPrograms(
                        incarnation.getCommand(), () -> listEngineProcesses(incarnation.getProcess()), buildDirectory);
    }

    long measureOutputBytes(EngineCommand command) {
        return runDirectory.measureOutputBytes(command.processName());
    }

    /** The message becomes evidence, so it quotes only the program of the command. The output before {@code outputOffset} is that of earlier incarnations. */
    EngineStartException createStartException(EngineCommand command, long outputOffset, String problem) {
        String output = OutputExcerpt.selectLines(collectSecrets(command)
                        .createRedactor()
                        .apply(runDirectory.readOutputTail(command.processName(), outputOffset)))
                .replaceAll("[\\p{Cc}&&[^\n\t]]", "?");
        String missingOutput = outputOffset < MAX_OUTPUT_BYTES ? " none" : " discarded, because the log is full";
        return new EngineStartException("%s %s\n  command: %s\n  last output:%s"
                .formatted(
                        command.processName(),
                        problem,
                        String.join(" ", SecretPatterns.redactCommand(command.command())),
                        output.isBlank()
                                ? missingOutput
                                : "\n" + output.indent(4).stripTrailing()));
    }

    /** The message becomes evidence, and any environment value may be a password. */
    private ManifestSecrets collectSecrets(EngineCommand command) {
        Map<String, String> variables = createVariables(command);
        ManifestSecrets secrets = secretsFactory.get();
        command.environment()
                .forEach((key, value) -> secrets.addVariable(key, Placeholders.expandText(value, variables)));
        secrets.addVariable(
                EnvironmentVariables.GATEWAY_TOKEN, variables.getOrDefault(EnvironmentVariables.GATEWAY_TOKEN, ""));
        return secrets;
    }

    @Override
    public void close() {
        closed = true;
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            processes.forEach(process -> executor.execute(process::close));
        }
        findDisks().ifPresent(VolatileDisks::close);
        namespaces.forEach(NodeNamespace::close);
    }

    /** In a sandbox, the leader of {@code group} is the agent's own shell. */
    List<Path> listEngineProcesses(ProcessGroup group) {
        return group.listProcessDirectories().stream()
                .filter(directory ->
                        sandbox.equals(Sandbox.UNCONFINED) || !directory.endsWith(Long.toString(group.getPid())))
                .toList();
    }

    private ProcessSpec createSpec(EngineCommand command, @Nullable NodeNamespace namespace) throws IOException {
        String name = command.processName();
        Map<String, String> variables = createVariables(command);
        Map<String, String> environment = sandbox.createBaseEnvironment(command.image());
        command.environment().forEach((key, value) -> environment.put(key, Placeholders.expandText(value, variables)));
        environment.putAll(variables);
        if (clocks != null && isShiftable.test(name)) {
            clocks.extendEnvironment(name, environment);
        }
        List<String> arguments = command.command().stream()
                .map(argument -> Placeholders.expandText(argument, variables))
                .toList();
        ProcessSpec spec = new ProcessSpec(
                arguments,
                environment,
                locateWorkingDirectory(command),
                runDirectory.getOutputFile(name),
                MAX_OUTPUT_BYTES);
        if (namespace == null) {
            return sandbox.confineProcess(spec, command.image(), null);
        }
        NodeDirectories directories = createDirectories(name);
        ProcessSpec confinedSpec =
                sandbox.confineProcess(spec, command.image(), new Sandbox.Node(namespace, directories));
        if (disks != null) {
            disks.ensureMounted(
                    name,
                    namespace,
                    sandbox.locateDirectory(command.image(), directories.data()),
                    directories.scratch().resolve("disk"));
        }
        return confinedSpec;
    }

    /** The mount namespace of a process may hide the build's directory if it runs in another one. */
    private Path locateWorkingDirectory(EngineCommand command) throws IOException {
        return command.directory().isEmpty()
                ? buildDirectory
                : buildDirectory.resolve(command.directory()).toRealPath();
    }

    private NodeDirectories createDirectories(String processName) {
        return new NodeDirectories(
                runDirectory.createDataDirectory(processName),
                runDirectory.createLogDirectory(processName),
                runDirectory.getScratchDirectory(processName),
                clocks == null ? List.of() : List.of(runDirectory.createClockDirectory()),
                List.of(buildDirectory));
    }

    private Map<String, String> createVariables(EngineCommand command) {
        Map<String, String> variables = new HashMap<>(command.variables());
        variables.put(
                EnvironmentVariables.DATA_DIRECTORY,
                runDirectory.createDataDirectory(command.processName()).toString());
        variables.put(
                EnvironmentVariables.LOG_DIRECTORY,
                runDirectory.createLogDirectory(command.processName()).toString());
        variables.put(
                EnvironmentVariables.JAVA,
                Path.of(System.getProperty("java.home"), "bin", "java").toString());
        variables.put(EnvironmentVariables.HOST_COUNT, Integer.toString(hostCount));
        return variables;
    }
}
