package dev.effectcert.system;

import dev.effectcert.coordinator.CoordinatorContext;
import dev.effectcert.coordinator.Placement;
import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.coordinator.RunFiles;
import dev.effectcert.coordinator.RunProgress;
import dev.effectcert.coordinator.RunResult;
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
    private final Path directory;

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
        // In a run with experiments, the second agent holds only cells.
        run = run.withCellAgents(run.profile().findExperiments().isPresent() ? 1 : 0);
        Placement placement =
                new Placement(StepTokens.generateKey(), List.of(addresses.subList(0, 3)), addresses.subList(3, 5));
        return new RunRegistration(run, placement.encodeJson(), Instant.now());
    }

    /** Returns {@code registration} with a relay before the second agent, which is killed instead of getting a request for {@code path}. */
    RunRegistration killSecondAgentAt(RunRegistration registration, String path) {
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
                                            if (bytes.toString().contains(path)) {
                                                daemons.getLast().getHandle().destroyForcibly();
                                            } else {
                                                callee.write(bytes);
                                            }
                                        })
                                        .resume();
                            });
                })
                .listen(0, agent.host()));
        Placement direct = Placement.decodeJson(registration.coordinatorData());
        Placement relayed = new Placement(
                direct.tokenKey(),
                direct.shards(),
                List.of(direct.agents().getFirst(), Address.ofLoopback(relay.actualPort())));
        return new RunRegistration(registration.description(), relayed.encodeJson(), registration.submittedAt());
    }

    /** Returns {@code registration} with a relay before the first agent, which forwards no tunnel during a partition. */
    RunRegistration relayFirstAgent(RunRegistration registration, TunnelPartition partition) {
        Placement direct = Placement.decodeJson(registration.coordinatorData());
        Address relay = partition.startRelay(vertx, direct.agents().getFirst());
        Placement relayed = new Placement(
                direct.tokenKey(),
                direct.shards(),
                List.of(relay, direct.agents().getLast()));
        return new RunRegistration(registration.description(), relayed.encodeJson(), registration.submittedAt());
    }

    /** Acquires the next epoch, and returns its execution of {@code registration}. */
    RunExecution takeOverRun(RunRegistration registration, Path outputDirectory, Consumer<RunProgress> listener) {
        return new RunExecution(
                acquireContext(),
                registration,
                new RunFiles.Local("reference", ENGINE_DIRECTORY, outputDirectory),
                listener);
    }

    /** Executes the run as a lab's coordinator does that has acquired an epoch and then reaches no member of the registry. */
    RunResult executeWithoutRegistry(RunRegistration registration, Path outputDirectory) throws Exception {
        RunFiles local = new RunFiles.Local("reference", ENGINE_DIRECTORY, outputDirectory);
        RunFiles resumable = (RunFiles) Proxy.newProxyInstance(
                RunFiles.class.getClassLoader(),
                new Class<?>[] {RunFiles.class},
                (_, method, arguments) ->
                        method.getName().equals("isResumable") ? true : method.invoke(local, arguments));
        try (PortReservation port = PortReservation.reserve();
                RegistryClient unreachable = new RegistryClient(
                        vertx, credentials, List.of(Address.ofLoopback(port.getPort())), Duration.ofSeconds(1));
                RunExecution execution = new RunExecution(
                        new CoordinatorContext(
                                vertx,
                                credentials,
                                unreachable,
                                acquireContext().epoch(),
                                OUTAGE_TIMEOUT,
                                SigningKey.generate()),
                        registration,
                        resumable,
                        _ -> {})) {
            return execution.executeRun();
        }
    }

    CoordinatorContext acquireContext() {
        long epoch = registry.acquireEpoch(registry.getLease(), "test").epoch();
        return new CoordinatorContext(vertx, credentials, registry, epoch, OUTAGE_TIMEOUT, SigningKey.generate());
    }

    /** The execution writes its results to the directory {@code out-RUN_ID}. */
    RunExecution createExecution(CoordinatorContext context, String runId, Path manifestFile) throws IOException {
        return createExecution(context, createRegistration(runId, manifestFile, QUICK_PROFILE), manifestFile);
    }

    RunExecution createExecution(CoordinatorContext context, RunRegistration registration, Path manifestFile)
            throws IOException {
        RunFiles files = new RunFiles.Local(
                manifestFile.toString(),
                manifestFile.getParent(),
                Files.createDirectory(
                        directory.resolve("out-" + registration.description().runId())));
        return new RunExecution(context, registration, files, _ -> {});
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

    /** The agent loses its runs. */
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
        daemons.forEach(CommandProcess::close);
        VertxRuntime.awaitResult(vertx.close());
        ports.forEach(PortReservation::close);
    }
}
