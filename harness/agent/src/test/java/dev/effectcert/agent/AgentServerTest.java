package dev.effectcert.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.effectcert.agent.api.AgentClient;
import dev.effectcert.agent.api.AgentEndpoints;
import dev.effectcert.agent.api.Assignment;
import dev.effectcert.agent.api.HttpAgentClient;
import dev.effectcert.agent.api.Progress;
import dev.effectcert.evidence.Phase;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.gateway.StepTokens;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import dev.effectcert.supervisor.sandbox.Isolation;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.JsonServer;
import dev.effectcert.transport.PortReservation;
import dev.effectcert.transport.VertxRuntime;
import dev.effectcert.witness.WitnessNode;
import dev.effectcert.witness.WitnessTopology;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AgentServerTest {
    private static final String RUN_ID = "run-1";
    private static final String MANIFEST = """
            name: broken
            guarantee: exactly-once
            timings: {recoveryDeadline: 5s, ackTimeout: 1s, redeliveryHorizon: 2s}
            host:
              command: [sh, -c, 'echo "incarnation $EFFECTCERT_INCARNATION of $NAME"; exit 9']
              environment: {NAME: 'node${EFFECTCERT_HOST_ID}'}
            """;

    @TempDir
    Path root;

    private final Vertx vertx = VertxRuntime.createVertx(2);
    private final Vertx serverVertx = VertxRuntime.createVertx(1);
    private final Credentials credentials = Credentials.generateRandom();
    private final JsonClient jsonClient = new JsonClient(vertx, credentials);
    private final List<AutoCloseable> resources = new ArrayList<>();
    private Address address;
    private Assignment assignment;

    @BeforeEach
    void startServers() throws IOException {
        List<PortReservation> ports =
                Stream.generate(PortReservation::reserve).limit(3).toList();
        resources.addAll(ports);
        List<Address> replicas =
                ports.stream().map(port -> Address.ofLoopback(port.getPort())).toList();
        for (int index = 0; index < replicas.size(); index++) {
            JsonServer witnessServer = new JsonServer(vertx, credentials, replicas.get(index));
            resources.add(WitnessNode.start(
                    vertx,
                    credentials,
                    witnessServer,
                    new WitnessTopology(replicas),
                    index,
                    root.resolve("witness-" + index)));
            witnessServer.start();
        }
        startAgent();
        assignment = createAssignment(MANIFEST, List.of(replicas));
    }

    private void startAgent() {
        AgentServer server = new AgentServer(
                serverVertx,
                credentials,
                Address.ofLoopback(0),
                root.resolve("agent"),
                Isolation.DISABLED,
                null,
                _ -> List.of());
        resources.add(server);
        address = server.start();
    }

    private Assignment createAssignment(String manifestYaml, List<List<Address>> shards) throws IOException {
        return createAssignment(manifestYaml, shards, null);
    }

    private Assignment createAssignment(String manifestYaml, List<List<Address>> shards, Experiment replay)
            throws IOException {
        Manifest manifest = Manifests.load(Files.writeString(root.resolve("engine.yaml"), manifestYaml));
        RunDescription run = new RunDescription(
                        RUN_ID, "test", "sha256:0", 1, manifest, Profiles.load("quick"), 1, 1, 1)
                .withReplay(replay);
        return new Assignment(
                run,
                run.createPlan().computeScheduleDigest(),
                0,
                root.toString(),
                StepTokens.generateKey(),
                shards,
                List.of(address),
                Duration.ZERO);
    }

    @AfterEach
    void stopServers() throws Exception {
        for (AutoCloseable resource : resources.reversed()) {
            resource.close();
        }
        VertxRuntime.awaitResult(vertx.close());
        VertxRuntime.awaitResult(serverVertx.close());
    }

    @Test
    void shouldReleaseFinalRunWithoutCheckingOrRaisingItsEpoch() {
        createClient(5).assignRun(assignment);
        assertStatus(409, () -> createClient(3).releaseRun());

        createClient(AgentEndpoints.Caller.ANY_EPOCH).releaseRun();

        assertStatus(404, () -> createClient(5).pollProgress(null));
    }

    @Test
    void shouldRefuseScheduleThatItDoesNotDraw() {
        Assignment otherSchedule = new Assignment(
                assignment.run(),
                "sha256:0",
                0,
                root.toString(),
                assignment.tokenKey(),
                assignment.shards(),
                assignment.agents(),
                assignment.outageTimeout());

        assertStatus(422, () -> createClient(1).assignRun(otherSchedule));
        assertStatus(404, () -> createClient(1).pollProgress(null));
    }

    @Test
    void shouldCallHostsWhileServerEventLoopIsBlocked() throws IOException {
        Path startFile = root.resolve("start");
        AgentClient client = createClient(1);
        client.assignRun(createAssignment(createLoggingManifest(startFile), assignment.shards()));
        client.enterPhase(Phase.HOSTS);
        Semaphore release = new Semaphore(0);
        serverVertx.runOnContext(_ -> release.acquireUninterruptibly());
        try {
            await().until(release::hasQueuedThreads);
            Files.createFile(startFile);

            await().atMost(Duration.ofSeconds(30))
                    .untilAsserted(() -> assertThat(root.resolve("agent", RUN_ID, "output/host-0.log"))
                            .content()
                            .contains("GET /v1/health"));
        } finally {
            release.release();
        }
    }

    @Test
    void shouldRefuseStaleEpochDifferentAssignmentAndReleasedRun() {
        assertStatus(404, () -> createClient(1).pollProgress(null));
        createClient(1).assignRun(assignment);
        createClient(2).assignRun(assignment);
        assertStatus(409, () -> createClient(1).enterPhase(Phase.SERVICES));
        assertStatus(409, () -> createClient(1).releaseRun());
        assertThat(createClient(2).pollProgress(null).phase()).isNull();

        Assignment otherKey = new Assignment(
                assignment.run(),
                assignment.scheduleDigest(),
                0,
                root.toString(),
                StepTokens.generateKey(),
                assignment.shards(),
                assignment.agents(),
                assignment.outageTimeout());
        assertStatus(422, () -> createClient(2).assignRun(otherKey));

        createClient(2).releaseRun();
        createClient(2).releaseRun();
        assertStatus(404, () -> createClient(2).assignRun(assignment));
    }

    @Test
    void shouldSealAndServeLogsAfterHostFailsToStart() {
        AgentClient client = createClient(1);
        client.assignRun(assignment);
        client.enterPhase(Phase.HOSTS);
        Progress progress = await().atMost(Duration.ofSeconds(60))
                .until(() -> client.pollProgress(null), polled -> polled.failure() != null);
        assertThat(progress.phaseDone()).isFalse();
        assertThat(progress.failure().kind()).isEqualTo(Progress.Failure.Kind.ENGINE_START);
        assertThat(progress.failure().message()).contains("exited with code 9", "incarnation 3 of ${NAME}");

        assertThat(client.prepareSeal()).isFalse();
        assertThat(client.commitSeal()).isEmpty();
        List<StreamSeal> seals = client.forceSeal(null);
        assertThat(seals).hasSize(1).allMatch(StreamSeal::closedByWriter).isEqualTo(client.forceSeal(null));

        client.downloadLogs(root.resolve("logs"));
        assertThat(root.resolve("logs/host-5.log")).content().startsWith("incarnation 1 of node5");
        client.releaseRun();
        assertThat(root.resolve("agent")).isEmptyDirectory();
    }

    @Test
    void shouldReachSealAlthoughNoCellStarts() throws IOException {
        AgentClient client = createClient(1);
        client.assignRun(createAssignment(
                MANIFEST, assignment.shards(), new Experiment(WorkflowShape.TWO_STEPS, Precondition.NONE, List.of())));
        client.enterPhase(Phase.QUIET);

        Progress progress =
                await().atMost(Duration.ofMinutes(2)).until(() -> client.pollProgress(null), Progress::phaseDone);

        assertThat(progress.failure()).isNull();
        assertThat(progress.counts().experiments().finished()).isZero();
        assertStatus(422, () -> client.dropAgents(List.of(0)));
        client.downloadLogs(root.resolve("logs"));
        assertThat(root.resolve("logs/cell-1-host-2.log")).content().startsWith("incarnation 1 of node2");
    }

    @Test
    void shouldServeLogsOfUnreleasedRunAfterRestart() throws Exception {
        AgentClient client = createClient(1);
        client.assignRun(assignment);
        client.enterPhase(Phase.HOSTS);
        await().atMost(Duration.ofSeconds(60))
                .until(() -> client.pollProgress(null).failure() != null);
        resources.removeLast().close();
        startAgent();

        createClient(2).downloadLogs(root.resolve("logs"));
        assertThat(root.resolve("logs/host-5.log")).content().startsWith("incarnation 1 of node5");
    }

    /** Each host logs its requests, and starts to listen once {@code startFile} exists. */
    private static String createLoggingManifest(Path startFile) {
        return """
                name: logging
                guarantee: exactly-once
                timings: {recoveryDeadline: 60s, ackTimeout: 1s, redeliveryHorizon: 2s}
                host:
                  command: [sh, -c, 'until [ -e "$START_FILE" ]; do sleep 0.05; done; exec "$JDK/bin/jwebserver" -p $EFFECTCERT_PORT']
                  environment: {START_FILE: '%s', JDK: '%s'}
                """.formatted(startFile, System.getProperty("java.home"));
    }

    private AgentClient createClient(long epoch) {
        return new HttpAgentClient(jsonClient, address, RUN_ID, epoch);
    }

    private static void assertStatus(int expectedStatus, Runnable call) {
        assertThatThrownBy(call::run)
                .isInstanceOfSatisfying(
                        HttpStatusException.class,
                        refusal -> assertThat(refusal.getStatus()).isEqualTo(expectedStatus));
    }
}
