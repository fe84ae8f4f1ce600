package dev.effectcert.system;

import dev.effectcert.agent.api.task.AgentCapacity;
import dev.effectcert.coordinator.CoordinatorContext;
import dev.effectcert.coordinator.Placement;
import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.coordinator.RunFiles;
import dev.effectcert.coordinator.RunProgress;
import dev.effectcert.coordinator.RunResult;
import dev.effectcert.coordinator.TaskCoordinator;
import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.gateway.StepTokens;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import dev.effectcert.registry.RegistryClient;
import dev.effectcert.registry.RunRegistration;
import dev.effectcert.report.SigningKey;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.PortReservation;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Vertx;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Three witness daemons and two agent daemons from a config file, for tests that act as the coordinator. */
final class DaemonLab implements AutoCloseable {
    static final String NARROW_RACES = "races: {widths: {2: 1, 4: 1}}\n";
    static final String QUICK_PROFILE = TestProfiles.QUICK + NARROW_RACES;

    private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(1);
    private static final Path ENGINE_DIRECTORY = CommandProcess.LAUNCHER.resolveSibling("engines/reference");

    private final Credentials credentials = Credentials.generateRandom();
    private final Vertx vertx = VertxRuntime.createVertx(1);
    private final List<PortReservation> ports =
            Stream.generate(PortReservation::reserve).limit(5).toList();
    private final List<Address> addresses =
            ports.stream().map(port -> Address.ofLoopback(port.getPort())).toList();
    private final RegistryClient registry =
            new RegistryClient(vertx, credentials, addresses.subList(0, 3), OUTAGE_TIMEOUT);
    private final List<CommandProcess> daemons = new ArrayList<>();
    private final List<Address> agents = new ArrayList<>(addresses.subList(3, 5));
    private final Path directory;
    private TaskCoordinator coordinator;

    DaemonLab(Path directory) throws IOException {
        this(directory, "");
    }

    DaemonLab(Path directory, String extraConfig) throws IOException {
        this.directory = directory;
        Files.writeString(directory.resolve("internal.token"), credentials.token());
        Files.writeString(directory.resolve("lab.yaml"), """
                credentialsDirectory: .
                shards:
                  - witnesses:
                      - {name: w0, address: "%s", dataDirectory: w0}
                      - {name: w1, address: "%s", dataDirectory: w1}
                      - {name: w2, address: "%s", dataDirectory: w2}
                agents:
                  - {name: a0, address: "%s", dataDirectory: a0, maxCellsPerRun: 3}
                  - {name: a1, address: "%s", dataDirectory: a1, maxCellsPerRun: 3}
                """.formatted(addresses.toArray()) + extraConfig);
        for (String node : List.of(
                "witness --name w0", "witness --name w1", "witness --name w2", "agent --name a0", "agent --name a1")) {
            startDaemon(node);
        }
    }

    /** The daemons of a test end before C2 repays its processor time. */
    private void startDaemon(String arguments) throws IOException {
        List<String> command = new ArrayList<>(
                List.of("EFFECTCERT_JAVA_OPTIONS=-XX:TieredStopAtLevel=1", CommandProcess.LAUNCHER.toString()));
        command.addAll(List.of((arguments + " --config lab.yaml").split(" ")));
        daemons.add(new CommandProcess(directory, command));
    }

    /** Describes a run of the reference engine whose races are narrow enough to give each agent a host group. */
    RunRegistration createRegistration() throws IOException {
        return createRegistration(TestProfiles.readShortLoad() + NARROW_RACES);
    }

    RunRegistration createRegistration(String profileYaml) throws IOException {
        return createRegistration("run-1", ENGINE_DIRECTORY.resolve("engine.yaml"), profileYaml);
    }

    RunRegistration createRegistration(String runId, Path manifestFile, String profileYaml) throws IOException {
        Path profile = Files.writeString(directory.resolve("profile.yaml"), profileYaml);
        Manifest manifest = Manifests.load(manifestFile);
        RunDescription run =
                new RunDescription(runId, "test", "sha256:0", 4, manifest, Profiles.load(profile.toString()), 2, 1, 1);
        Placement placement = Placement.createForShards(StepTokens.generateKey(), List.of(addresses.subList(0, 3)));
        return new RunRegistration(run, placement.encodeJson(), Instant.now());
    }

    /** Puts a relay before the second agent, which is killed instead of getting a request that contains {@code text}. */
    void killSecondAgentAt(String text) {
        NetClient client = vertx.createNetClient();
        Address agent = addresses.getLast();
        NetServer relay = VertxRuntime.awaitResult(vertx.createNetServer()
                .connectHandler(caller -> {
                    caller.pause();
                    client.connect(agent.port(), agent.host())
                            .onFailure(_ -> caller.close())
                            .onSuccess(callee -> {
                                callee.pipeTo(caller);
                                caller.handler(bytes -> {
                                            if (bytes.toString().contains(text)) {
                                                daemons.getLast().getHandle().destroyForcibly();
                                            } else {
                                                callee.write(bytes);
                                            }
                                        })
                                        .resume();
                            });
                })
                .listen(0, agent.host()));
        agents.set(1, Address.ofLoopback(relay.actualPort()));
    }

    /** Puts a relay before the first agent, which forwards no tunnel during a partition. */
    void relayFirstAgent(TunnelPartition partition) {
        agents.set(0, partition.startRelay(vertx, agents.getFirst()));
    }

    /** Returns the addresses of relays to the witnesses, which refuse each connection unless {@code isOpen}. */
    List<Address> relayWitnesses(BooleanSupplier isOpen) {
        NetClient client = vertx.createNetClient();
        return addresses.subList(0, 3).stream()
                .map(witness -> vertx.createNetServer()
                        .connectHandler(caller -> {
                            if (!isOpen.getAsBoolean()) {
                                caller.close();
                                return;
                            }
                            caller.pause();
                            client.connect(witness.port(), witness.host())
                                    .onFailure(_ -> caller.close())
                                    .onSuccess(callee -> {
                                        callee.pipeTo(caller);
                                        caller.pipeTo(callee);
                                    });
                        })
                        .listen(0, witness.host()))
                .map(relay -> Address.ofLoopback(VertxRuntime.awaitResult(relay).actualPort()))
                .toList();
    }

    /** Acquires the next epoch, and returns its execution of {@code registration}. */
    RunExecution takeOverRun(RunRegistration registration, Path outputDirectory, Consumer<RunProgress> listener) {
        return createExecution(
                acquireCoordinator(),
                registration,
                createFiles("reference", ENGINE_DIRECTORY, outputDirectory),
                listener);
    }

    RunExecution createExecution(
            TaskCoordinator tasks, RunRegistration registration, RunFiles files, Consumer<RunProgress> listener) {
        return new RunExecution(tasks, registration, files, listener.andThen(_ -> agents.forEach(tasks::addAgent)));
    }

    RunFiles createFiles(String engine, Path buildDirectory, Path outputDirectory) {
        return new RunFiles.Local(engine, buildDirectory, outputDirectory, List.of(addresses.subList(0, 3)), agents);
    }

    /** Executes the run as a lab's coordinator does that has acquired an epoch and then reaches no member of the registry. */
    RunResult executeWithoutRegistry(RunRegistration registration, Path outputDirectory) throws Exception {
        RunFiles local = createFiles("reference", ENGINE_DIRECTORY, outputDirectory);
        RunFiles resumable = (RunFiles) Proxy.newProxyInstance(
                RunFiles.class.getClassLoader(),
                new Class<?>[] {RunFiles.class},
                (_, method, arguments) -> method.getName().equals("isInLab") ? true : method.invoke(local, arguments));
        RegistryClient lostRegistry =
                new RegistryClient(vertx, credentials, addresses.subList(0, 3), Duration.ofSeconds(10));
        CoordinatorContext context = new CoordinatorContext(
                vertx, credentials, lostRegistry, acquireContext().epoch(), OUTAGE_TIMEOUT, SigningKey.generate());
        try (TaskCoordinator tasks = new TaskCoordinator(context, (_, offered) -> offered);
                RunExecution execution = new RunExecution(tasks, registration, resumable, _ -> {})) {
            lostRegistry.close();
            return execution.executeRun();
        }
    }

    /** Ends the previous coordinator, as a crash would. */
    TaskCoordinator acquireCoordinator() {
        return acquireCoordinator(OUTAGE_TIMEOUT);
    }

    TaskCoordinator acquireCoordinator(Duration outageTimeout) {
        closeCoordinator();
        coordinator = new TaskCoordinator(
                acquireContext(outageTimeout),
                // The agent with the most room is the first member of a main task.
                (agent, offered) -> new AgentCapacity(
                        offered.slotCount(), offered.maxTaskCount(), agent.equals(agents.getFirst()) ? 2000 : 1000, 4));
        agents.forEach(coordinator::addAgent);
        var _ = coordinator.startLoop();
        return coordinator;
    }

    List<TaskRecord> listTasks(RunRegistration run) {
        return coordinator.getStore().listTasks(run.description().runId());
    }

    boolean isOnSecondAgent(TaskRecord task) {
        return task.members().stream()
                .anyMatch(member -> member.agent().equals(agents.getLast().toString()));
    }

    private void closeCoordinator() {
        if (coordinator != null) {
            coordinator.close();
        }
    }

    CoordinatorContext acquireContext() {
        return acquireContext(OUTAGE_TIMEOUT);
    }

    private CoordinatorContext acquireContext(Duration outageTimeout) {
        long epoch = registry.acquireEpoch(registry.getLease(), "test").epoch();
        return new CoordinatorContext(vertx, credentials, registry, epoch, outageTimeout, SigningKey.generate());
    }

    /** The execution writes its results to the directory {@code out-RUN_ID}. */
    RunExecution createExecution(TaskCoordinator tasks, String runId, Path manifestFile) throws IOException {
        return createExecution(tasks, createRegistration(runId, manifestFile, QUICK_PROFILE), manifestFile);
    }

    RunExecution createExecution(TaskCoordinator tasks, RunRegistration registration, Path manifestFile)
            throws IOException {
        RunFiles files = createFiles(
                manifestFile.toString(),
                manifestFile.getParent(),
                Files.createDirectory(
                        directory.resolve("out-" + registration.description().runId())));
        return createExecution(tasks, registration, files, _ -> {});
    }

    /** Lists the daemons and their descendants. */
    List<ProcessHandle> listProcesses() {
        return daemons.stream()
                .map(CommandProcess::getHandle)
                .flatMap(daemon -> Stream.concat(Stream.of(daemon), daemon.descendants()))
                .toList();
    }

    byte[] readPublishedVerdict(RunRegistration registration) {
        return registry.getVerdict(registration.description().runId()).orElseThrow();
    }

    void signalSecondAgent(String signal) throws Exception {
        CommandProcess.sendSignal(signal, daemons.getLast().getHandle());
    }

    /** The agent loses its tasks. */
    void restartSecondAgent() {
        daemons.removeLast().close();
        try {
            startDaemon("agent --name a1");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Stream<ProcessHandle> streamDescendants() {
        return daemons.stream().flatMap(daemon -> daemon.getHandle().descendants());
    }

    @Override
    public void close() {
        closeCoordinator();
        daemons.forEach(CommandProcess::close);
        VertxRuntime.awaitResult(vertx.close());
        ports.forEach(PortReservation::close);
    }
}
