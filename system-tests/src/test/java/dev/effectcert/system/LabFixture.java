package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.effectcert.lab.api.Build;
import dev.effectcert.lab.api.ClientConfig;
import dev.effectcert.lab.api.RunRequest;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.lab.archive.ScratchDirectory;
import dev.effectcert.lab.client.LabClient;
import dev.effectcert.lab.config.LabFile;
import dev.effectcert.lab.config.NodeConfig;
import dev.effectcert.lab.credentials.CredentialFiles;
import dev.effectcert.lab.queue.RegistrySession;
import dev.effectcert.lab.queue.RunStore;
import dev.effectcert.registry.RegistryClient;
import dev.effectcert.report.RunVerifier;
import dev.effectcert.report.VerificationKey;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.NoResponseException;
import dev.effectcert.transport.PortReservation;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A lab of real daemons with TLS on loopback: three witness nodes, one agent, two coordinators and two teams. */
final class LabFixture implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofMinutes(5);
    static final List<String> WITNESSES = List.of("witness-0", "witness-1", "witness-2");
    static final List<String> SECOND_SHARD = List.of("witness-3", "witness-4", "witness-5");
    static final List<String> COORDINATORS = List.of("coordinator-0", "coordinator-1");
    static final String AGENT = "agent-0";
    static final String SECOND_AGENT = "agent-1";

    final Path directory;
    final LabClient client;
    private final List<PortReservation> ports =
            Stream.generate(PortReservation::reserve).limit(12).toList();
    private final Map<String, CommandProcess> nodes = new LinkedHashMap<>();

    private final Map<String, Integer> logOffsets = new HashMap<>();
    private final Vertx vertx = VertxRuntime.createVertx(1);

    /** Writes the config and generates the credentials. */
    LabFixture(Path directory) throws Exception {
        this(directory, "");
    }

    /** {@code extraLimits} are entries of the config's {@code limits}, in YAML's flow style. */
    LabFixture(Path directory, String extraLimits) throws Exception {
        this(directory, extraLimits, Duration.ofSeconds(2));
    }

    LabFixture(Path directory, String extraLimits, Duration leaseTimeout) throws Exception {
        this.directory = directory;
        Files.writeString(directory.resolve("lab.yaml"), """
                tls: true
                teams: [red, blue]
                limits: {leaseTimeout: LEASE_TIMEOUT, reruns: 1, queuedRunsPerTeam: 2, buildMib: 256, EXTRA_LIMITS}
                isolation: {enabled: false}
                shards:
                  - witnesses:
                      - {name: witness-0, address: "127.0.0.1:%s", dataDirectory: witness-0}
                      - {name: witness-1, address: "127.0.0.1:%s", dataDirectory: witness-1}
                      - {name: witness-2, address: "127.0.0.1:%s", dataDirectory: witness-2}
                agents:
                  - {name: agent-0, address: "127.0.0.1:%s", dataDirectory: agent-0, maxHosts: 8}
                coordinators:
                  - {name: coordinator-0, address: "127.0.0.1:%s", apiAddress: "127.0.0.1:%s", dataDirectory: coordinator-0}
                  - {name: coordinator-1, address: "127.0.0.1:%s", apiAddress: "127.0.0.1:%s", dataDirectory: coordinator-1}
                """.formatted(
                        ports.stream().map(PortReservation::getPort).toArray())
                .replace("LEASE_TIMEOUT", leaseTimeout.toString())
                .replace("EXTRA_LIMITS", extraLimits));
        CommandProcess.runCommand(directory, "lab credentials --config lab.yaml", 0);
        client = new LabClient(loadClientConfig("red"), TIMEOUT);
    }

    static void waitUntil(String description, Callable<Boolean> condition) {
        await(description)
                .dontCatchUncaughtExceptions()
                .atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(20))
                .until(condition);
    }

    /** Adds {@link #SECOND_SHARD} to the config. The caller starts its nodes. */
    void addSecondShard() throws Exception {
        StringBuilder shard = new StringBuilder("  - witnesses:\n");
        for (String name : SECOND_SHARD) {
            int port = ports.reversed().get(SECOND_SHARD.indexOf(name)).getPort();
            shard.append(
                    "      - {name: %s, address: \"127.0.0.1:%s\", dataDirectory: %s}\n".formatted(name, port, name));
        }
        editConfig("agents:", shard + "agents:");
    }

    /** Adds {@link #SECOND_AGENT} to the config. The caller starts it. */
    void addSecondAgent() throws Exception {
        editConfig(
                "coordinators:",
                "  - {name: agent-1, address: \"127.0.0.1:%s\", dataDirectory: agent-1, maxHosts: 8}\ncoordinators:"
                        .formatted(ports.get(8).getPort()));
    }

    void deleteCertificate(String name) throws IOException {
        Files.delete(directory.resolve("credentials/nodes/" + name + ".crt"));
        Files.delete(directory.resolve("credentials/nodes/" + name + ".key"));
    }

    /** Replaces each match of {@code regex} in the config, and generates the missing credentials. */
    void editConfig(String regex, String replacement) throws Exception {
        Path config = directory.resolve("lab.yaml");
        Files.writeString(config, Files.readString(config).replaceAll(regex, replacement));
        CommandProcess.runCommand(directory, "lab credentials --config lab.yaml", 0);
    }

    ClientConfig loadClientConfig(String team) {
        return ClientConfig.loadFile(directory.resolve("credentials/clients/" + team + ".yaml"));
    }

    void startNodes() throws IOException {
        for (String name : Stream.of(WITNESSES, List.of(AGENT), COORDINATORS)
                .flatMap(List::stream)
                .toList()) {
            startNode(name);
        }
    }

    void startNode(String name) throws IOException {
        startNode(name, List.of());
    }

    /** {@code wrapper} is a command that executes its remaining arguments. */
    void startNode(String name, List<String> wrapper) throws IOException {
        logOffsets.put(name, 0);
        List<String> command =
                new ArrayList<>(List.of("EFFECTCERT_JAVA_OPTIONS=-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xmx1g"));
        command.addAll(wrapper);
        command.addAll(List.of(
                CommandProcess.LAUNCHER.toString(),
                name.replaceAll("-.*", ""),
                "--name",
                name,
                "--config",
                "lab.yaml"));
        nodes.put(name, new CommandProcess(directory, command));
    }

    CommandProcess getNode(String name) {
        return nodes.get(name);
    }

    /** Sends SIGKILL, and checks that the node's descendants end too. */
    void killNode(String name) {
        nodes.get(name).close();
    }

    void signalNode(String signal, String name) throws Exception {
        CommandProcess.sendSignal(signal, nodes.get(name).getHandle());
    }

    void replaceDisk(String name) throws IOException {
        killNode(name);
        ScratchDirectory.deleteIfExists(directory.resolve(name));
        startNode(name);
    }

    String submitVariant(String variant) throws Exception {
        return submitVariant(variant, TestProfiles.readShortLoad());
    }

    String submitVariant(String variant, String profileYaml) throws Exception {
        Build build =
                client.uploadBuild(CommandProcess.LAUNCHER.resolveSibling("engines/variants/" + variant + ".yaml"));
        return client.submitRun(new RunRequest(
                        build.buildId(),
                        null,
                        profileYaml,
                        7L,
                        UUID.randomUUID().toString()))
                .runId();
    }

    /** Returns the active coordinator once it has logged {@code stage} of the run. */
    String awaitStage(String runId, String stage) {
        AtomicReference<String> active = new AtomicReference<>();
        waitUntil("stage " + stage + " of " + runId, () -> {
            for (String name : COORDINATORS) {
                String log = getNode(name).readStderr().substring(logOffsets.get(name));
                if (log.contains("Run " + runId + " is in stage " + stage + "\n")
                        && client.getLab().coordinator().equals(name)) {
                    active.set(name);
                }
            }
            return active.get() != null;
        });
        return active.get();
    }

    /** Makes {@link #awaitStage} ignore what the node has logged so far. */
    void skipLog(String name) throws IOException {
        logOffsets.put(name, getNode(name).readStderr().length());
    }

    void awaitRecovery(String witness) {
        await(witness + " is current")
                .dontCatchUncaughtExceptions()
                .atMost(TIMEOUT)
                .ignoreException(NoResponseException.class)
                .until(() -> requestInternal(witness, "/health").contains("current"));
    }

    /** Creates a client that trusts the lab's API, and closes with the lab. */
    HttpClient createHttpClient(int maxConnections) {
        Buffer authority = Buffer.buffer(loadClientConfig("red").certificateAuthority());
        return vertx.createHttpClient(
                new HttpClientOptions().setTrustOptions(new PemTrustOptions().addCertValue(authority)),
                new PoolOptions().setHttp1MaxSize(maxConnections));
    }

    String requestInternal(String name, String path) throws IOException {
        LabFile lab = LabFile.loadFile(directory.resolve("lab.yaml"));
        NodeConfig node = lab.selectNode(lab.config().listNodes(), name);
        try (JsonClient internal = new JsonClient(vertx, new CredentialFiles(lab).loadCredentials(node))) {
            return VertxRuntime.awaitResult(internal.sendRequest(
                            node.address(),
                            HttpMethod.GET,
                            path,
                            TIMEOUT,
                            request -> request.send().compose(HttpClientResponse::body)))
                    .toString();
        }
    }

    /** Changes the registry's runs in an epoch of the first coordinator, which must not have started. */
    void editRuns(Consumer<RunStore> edit) throws IOException {
        LabFile lab = LabFile.loadFile(directory.resolve("lab.yaml"));
        NodeConfig node = lab.config().coordinators().getFirst();
        try (RegistryClient registry = new RegistryClient(
                vertx,
                new CredentialFiles(lab).loadCredentials(node),
                lab.config().listRegistryMembers(),
                TIMEOUT)) {
            long epoch = registry.acquireEpoch(registry.getLease(), node.name()).epoch();
            edit.accept(new RunStore(new RegistrySession(registry, epoch)));
        }
    }

    /** Returns the final status of the run's last rerun. */
    RunStatus awaitRun(String runId) {
        return assertTimeoutPreemptively(TIMEOUT.multipliedBy(2), () -> client.awaitRun(runId, _ -> {}));
    }

    /** Fetches the run into a new directory, and verifies it against the lab's public key. */
    Path fetchVerifiedResults(String runId) throws Exception {
        Path output = Files.createTempDirectory(directory, "output");
        client.fetchResults(client.getRun(runId), output);
        VerificationKey key = VerificationKey.load(directory.resolve("credentials/public-key.pem"));
        assertThat(RunVerifier.verifyDirectory(output, key).problems()).isEmpty();
        return output;
    }

    @Override
    public void close() {
        client.close();
        VertxRuntime.awaitResult(vertx.close());
        nodes.values().forEach(CommandProcess::close);
        ports.forEach(PortReservation::close);
    }
}
