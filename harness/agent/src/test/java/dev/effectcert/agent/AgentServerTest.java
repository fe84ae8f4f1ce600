package dev.effectcert.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.effectcert.agent.api.RunAssignment;
import dev.effectcert.agent.api.TaskClient;
import dev.effectcert.agent.api.TaskEndpoints.Position;
import dev.effectcert.agent.api.TaskEndpoints.SyncResult;
import dev.effectcert.agent.api.task.Progress;
import dev.effectcert.agent.api.task.SyncRequest;
import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.agent.api.task.TaskMember;
import dev.effectcert.agent.api.task.TaskOrder;
import dev.effectcert.agent.api.task.TaskOrder.Goal;
import dev.effectcert.agent.api.task.TaskStatus;
import dev.effectcert.agent.api.task.TaskStatus.Stage;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkItems;
import dev.effectcert.agent.api.task.WorkReport;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.gateway.StepTokens;
import dev.effectcert.plan.Profiles;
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
import dev.effectcert.witness.WitnessClient;
import dev.effectcert.witness.WitnessNode;
import dev.effectcert.witness.WitnessTopology;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AgentServerTest {
    private static final String RUN_ID = "run-1";
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final WorkItem MAIN_WORK = new WorkItem("main", 1);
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
    private final Map<TaskClient, Long> incarnations = new HashMap<>();
    private TaskClient client;
    private RunAssignment assignment;
    private long sequence;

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
                new AgentLimits(null, 100, 1, () -> 0),
                _ -> List.of());
        resources.add(server);
        client = new TaskClient(jsonClient, server.start());
    }

    private RunAssignment createAssignment(String manifestYaml, List<List<Address>> shards) throws IOException {
        Manifest manifest = Manifests.load(Files.writeString(root.resolve("engine.yaml"), manifestYaml));
        RunDescription run =
                new RunDescription(RUN_ID, "test", "sha256:0", 1, manifest, Profiles.load("quick"), 1, 1, 1);
        return createAssignment(run, run.createPlan().computeScheduleDigest(), shards);
    }

    private RunAssignment createAssignment(RunDescription run, String scheduleDigest, List<List<Address>> shards) {
        return new RunAssignment(
                run, scheduleDigest, root.toString(), StepTokens.generateKey(), shards, Duration.ofMinutes(1));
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
    void shouldRefuseScheduleThatItDoesNotDraw() {
        assertStatus(422, () -> client.assignRun(createAssignment(assignment.run(), "sha256:0", assignment.shards())));

        SyncResult result = syncTask(0, MAIN_WORK, Goal.WORK);
        assertThat(result.missingRunIds()).containsExactly(RUN_ID);
        assertThat(result.reply().statuses()).isEmpty();
    }

    @Test
    void shouldRefuseOvertakenRequestAndDifferentAssignment() {
        client.assignRun(assignment);
        client.assignRun(assignment);
        assertStatus(
                422,
                () -> client.assignRun(
                        createAssignment(assignment.run(), assignment.scheduleDigest(), assignment.shards())));

        client.syncTasks(new SyncRequest(2, 5, List.of()), null);
        assertStatus(409, () -> client.syncTasks(new SyncRequest(1, 9, List.of()), null));
        assertThat(client.getPosition()).isEqualTo(new Position(2, 5));
    }

    @Test
    void shouldCallHostsWhileServerEventLoopIsBlocked() throws IOException {
        Path startFile = root.resolve("start");
        client.assignRun(createAssignment(createLoggingManifest(startFile), assignment.shards()));
        syncTask(0, MAIN_WORK, Goal.WORK);

        Semaphore release = new Semaphore(0);
        serverVertx.runOnContext(_ -> release.acquireUninterruptibly());
        try {
            await().until(release::hasQueuedThreads);
            Files.createFile(startFile);
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(root.resolve("agent", RUN_ID, "task-0/output/host-0.log"))
                            .content()
                            .contains("GET /v1/health"));
        } finally {
            release.release();
        }
    }

    @Test
    void shouldCloseStreamsAndServeLogsAfterHostFailsToStart() throws IOException {
        client.assignRun(assignment);
        TaskStatus status = awaitStage(0, MAIN_WORK, Goal.WORK, Stage.FAILED);

        assertThat(status.reports()).isEmpty();
        assertThat(status.failure().kind()).isEqualTo(Progress.Failure.Kind.ENGINE_START);
        assertThat(status.failure().message()).contains("exited with code 9", "incarnation 3 of ${NAME}");
        assertThat(fenceStream(0).closedByWriter()).isTrue();

        client.downloadLogs(RUN_ID, root.resolve("logs"));
        assertThat(root.resolve("logs/task-0/host-5.log")).content().startsWith("incarnation 1 of node5");
        client.releaseRun(RUN_ID);
        client.releaseRun(RUN_ID);
        assertThat(root.resolve("agent")).isEmptyDirectory();
    }

    @Test
    void shouldSealCellThatDoesNotStartAndAskForRetry() throws IOException {
        client.assignRun(assignment);
        WorkItem item = WorkItems.planItems(assignment.run(), assignment.run().createPlan())
                .getLast();
        TaskStatus reported = await().atMost(TIMEOUT)
                .until(
                        () -> getStatus(7, item, Goal.WORK),
                        status -> !status.reports().isEmpty());
        assertThat(reported.reports()).containsExactly(new WorkReport(true, true, List.of()));

        awaitStage(7, item, Goal.DRAIN, Stage.QUIET);
        awaitStage(7, item, Goal.PREPARE, Stage.PREPARED);
        awaitStage(7, item, Goal.SEAL, Stage.SEALED);
        assertThat(fenceStream(7).closedByWriter()).isTrue();

        client.syncTasks(new SyncRequest(1, ++sequence, List.of()), null);
        client.downloadLogs(RUN_ID, root.resolve("logs"));
        assertThat(root.resolve("logs/task-7/cell-7-host-2.log")).content().startsWith("incarnation 1 of node2");
        assertThat(root.resolve("agent", RUN_ID, "task-7/data")).isEmptyDirectory();
    }

    @Test
    void shouldCloseStreamsOfAbortedTask() throws IOException {
        client.assignRun(createAssignment(createLoggingManifest(root.resolve("never")), assignment.shards()));
        await().atMost(TIMEOUT).until(() -> getStatus(0, MAIN_WORK, Goal.WORK).phaseCount() == 1);

        awaitStage(0, MAIN_WORK, Goal.ABORT, Stage.SEALED);

        assertThat(fenceStream(0).closedByWriter()).isTrue();
    }

    @Test
    void shouldLeaveStreamsOfStoppedTaskOpen() throws IOException {
        client.assignRun(createAssignment(createLoggingManifest(root.resolve("never")), assignment.shards()));
        await().atMost(TIMEOUT).until(() -> getStatus(0, MAIN_WORK, Goal.WORK).phaseCount() == 1);

        client.releaseRun(RUN_ID);

        assertThat(fenceStream(0).closedByWriter()).isFalse();
    }

    @Test
    void shouldServeLogsButNotRepeatTaskAfterRestart() throws Exception {
        client.assignRun(assignment);
        awaitStage(0, MAIN_WORK, Goal.WORK, Stage.FAILED);
        resources.removeLast().close();
        startAgent();

        client.downloadLogs(RUN_ID, root.resolve("logs"));
        assertThat(root.resolve("logs/task-0/host-5.log")).content().startsWith("incarnation 1 of node5");
        client.assignRun(assignment);
        Progress.Failure failure =
                awaitStage(0, MAIN_WORK, Goal.WORK, Stage.FAILED).failure();
        assertThat(failure.kind()).isEqualTo(Progress.Failure.Kind.HARNESS);
        assertThat(failure.message()).contains("FileAlreadyExistsException");
    }

    @Test
    void shouldDeleteDataButKeepLogsThatACrashLeft() throws Exception {
        resources.removeLast().close();
        TaskDirectories directories = TaskDirectories.locateRun(root.resolve("agent"), RUN_ID);
        List<Path> workspaces = List.of(directories.claimMainTask(0), directories.claimCellWorkspace(1));
        directories.claimCellTask(1, workspaces.getLast());
        for (Path workspace : workspaces) {
            Files.writeString(
                    Files.createDirectories(workspace.resolve("data/store")).resolve("table"), "rows");
            Files.writeString(
                    Files.createDirectories(workspace.resolve("output")).resolve("cell-1-store.log"), "started");
        }

        startAgent();

        assertThat(workspaces).noneMatch(workspace -> Files.exists(workspace.resolve("data")));
        client.downloadLogs(RUN_ID, root.resolve("logs"));
        assertThat(root.resolve("logs/task-0/cell-1-store.log")).hasContent("started");
        assertThat(root.resolve("logs/task-1/cell-1-store.log")).hasContent("started");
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

    private SyncResult syncTask(int number, WorkItem item, Goal goal) {
        TaskMember member = new TaskMember(client.address().toString(), getIncarnation());
        TaskOrder order =
                new TaskOrder(new TaskId(RUN_ID, number), List.of(member), false, 0, List.of(item), 1, false, goal);
        return client.syncTasks(new SyncRequest(1, ++sequence, List.of(order)), null);
    }

    private long getIncarnation() {
        return incarnations.computeIfAbsent(
                client,
                _ -> client.syncTasks(new SyncRequest(1, ++sequence, List.of()), null)
                        .reply()
                        .incarnation());
    }

    private TaskStatus getStatus(int number, WorkItem item, Goal goal) {
        return syncTask(number, item, goal).reply().statuses().getFirst();
    }

    private TaskStatus awaitStage(int number, WorkItem item, Goal goal, Stage stage) {
        return await().atMost(TIMEOUT).until(() -> getStatus(number, item, goal), status -> status.stage() == stage);
    }

    private StreamSeal fenceStream(int taskNumber) throws IOException {
        return new WitnessClient(
                        vertx,
                        credentials,
                        new WitnessTopology(assignment.shards().getFirst()))
                .recoverStream(RunDescription.formatTaskRunId(RUN_ID, taskNumber), new StreamId(0, 0, 0), TIMEOUT);
    }

    private static void assertStatus(int expectedStatus, Runnable call) {
        assertThatThrownBy(call::run)
                .isInstanceOfSatisfying(
                        HttpStatusException.class,
                        refusal -> assertThat(refusal.getStatus()).isEqualTo(expectedStatus));
    }
}
