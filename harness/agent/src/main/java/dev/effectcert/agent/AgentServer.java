package dev.effectcert.agent;

import dev.effectcert.agent.api.RunAssignment;
import dev.effectcert.agent.api.TaskEndpoints;
import dev.effectcert.agent.api.TaskEndpoints.Position;
import dev.effectcert.agent.api.TaskEndpoints.SyncCall;
import dev.effectcert.agent.api.TaskEndpoints.SyncResult;
import dev.effectcert.agent.api.task.AgentCapacity;
import dev.effectcert.agent.api.task.SyncReply;
import dev.effectcert.agent.api.task.SyncRequest;
import dev.effectcert.agent.api.task.TaskOrder;
import dev.effectcert.agent.task.TaskDeployment;
import dev.effectcert.agent.task.TaskRunner;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import dev.effectcert.experiment.cell.CellCapacity;
import dev.effectcert.proxy.TunnelServer;
import dev.effectcert.supervisor.Machine;
import dev.effectcert.supervisor.sandbox.Isolation;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.Empty;
import dev.effectcert.transport.Endpoint;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.JsonServer;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An agent daemon. It serves coordinators and the tunnels of other agents on one address, for the tasks of any number of runs. */
public final class AgentServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AgentServer.class);

    private final Path dataDirectory;
    private final AgentLimits limits;
    private final Function<String, Collection<String>> installedFiles;
    private final JsonServer server;
    private final AgentServices services;
    private final Map<String, AssignedRun> runs = new ConcurrentHashMap<>();
    // These three are guarded by this.
    private final TaskRunner runner;
    private Position position = new Position(0, 0);
    private @Nullable ClockMarker lastMarker;

    /**
     * Each run gets a subdirectory of {@code dataDirectory}. The server and the tunnels run on {@code vertx}.
     *
     * @param installedFiles lists the files of the build that this agent installed for a run id, if it did
     */
    public AgentServer(
            Vertx vertx,
            Credentials credentials,
            Address address,
            Path dataDirectory,
            Isolation isolation,
            AgentLimits limits,
            Function<String, Collection<String>> installedFiles) {
        this.installedFiles = installedFiles;
        this.limits = limits;
        this.dataDirectory = Uncheck.apply(Files::createDirectories, dataDirectory);
        TaskDirectories.deleteAbandonedData(dataDirectory);
        server = new JsonServer(vertx, credentials, address);
        CellCapacity capacity = new CellCapacity(
                Objects.requireNonNullElse(
                        limits.maxCellCount(), AgentCapacity.chooseMaxCellCount(Machine.CURRENT.getCoreCount())),
                Machine.CURRENT,
                dataDirectory.toFile()::getUsableSpace);
        services = new AgentServices(
                isolation,
                credentials,
                new JsonClient(vertx, credentials),
                new TunnelServer(server),
                new LoadServer(server),
                capacity,
                new CommitLedger(dataDirectory));
        runner = new TaskRunner(new SecureRandom().nextLong(), this::measureCapacity, this::launchTask);
        addRoutes();
    }

    /** Returns the server, to which a daemon adds its own routes before {@link #start}. */
    public JsonServer getServer() {
        return server;
    }

    /** Blocks until the server listens, and returns its address with the bound port. */
    public Address start() {
        return server.start();
    }

    public List<String> listRunIds() {
        return runs.keySet().stream().sorted().toList();
    }

    /** Stops every task because the machine has failed, so that no engine is blamed for the consequences. */
    public void failRuns(String cause) {
        runs.values().forEach(run -> run.failTasks(cause));
    }

    /** Stops every task, sealed or not. */
    @Override
    public void close() {
        server.close();
        listRunIds().forEach(this::closeRun);
        services.commits().close();
        services.client().close();
    }

    private void addRoutes() {
        server.addRoute(TaskEndpoints.SYNC_TASKS, this::syncTasks);
        server.addRoute(TaskEndpoints.GET_POSITION, _ -> getPosition());
        addCommand(TaskEndpoints.ASSIGN_RUN, this::assignRun);
        server.addRoute(TaskEndpoints.LIST_LOGS, runId -> openLogs(runId).listLogs());
        server.addRoute(
                TaskEndpoints.READ_LOG, request -> openLogs(request.runId()).readLog(request.path(), request.offset()));
        addCommand(TaskEndpoints.RELEASE_RUN, this::releaseRun);
    }

    private <Q> void addCommand(Endpoint<Q, Empty> endpoint, Consumer<Q> handler) {
        server.addRoute(endpoint, request -> {
            handler.accept(request);
            return Empty.INSTANCE;
        });
    }

    private synchronized SyncResult syncTasks(SyncCall call) {
        SyncRequest request = call.request();
        Map<Boolean, List<TaskOrder>> ordersByAssignment = request.orders().stream()
                .collect(Collectors.partitioningBy(
                        order -> runs.containsKey(order.id().runId())));
        SyncReply reply = runner.applyRequest(new SyncRequest(
                        request.epoch(), request.sequence(), ordersByAssignment.getOrDefault(true, List.of())))
                .orElseThrow(() -> new HttpStatusException(
                        409,
                        "request %d of epoch %d precedes %s".formatted(request.sequence(), request.epoch(), position)));
        position = new Position(request.epoch(), request.sequence());
        ClockMarker marker = call.previousSync();
        if (marker != null && !marker.equals(lastMarker)) {
            lastMarker = marker;
            runs.values().forEach(run -> run.recordClockMarker(marker));
        }
        List<String> missingRunIds = ordersByAssignment.getOrDefault(false, List.of()).stream()
                .map(order -> order.id().runId())
                .distinct()
                .toList();
        return new SyncResult(
                reply, System.nanoTime(), missingRunIds, services.commits().listChanges(call.commitCursor()));
    }

    private synchronized Position getPosition() {
        return position;
    }

    private TaskDeployment launchTask(TaskOrder order) {
        return Objects.requireNonNull(runs.get(order.id().runId())).launchTask(order);
    }

    private AgentCapacity measureCapacity() {
        CellCapacity.Offer offer = services.capacity().measureOffer();
        return new AgentCapacity(
                offer.slotCount(),
                offer.cellCount(),
                limits.maxHostCount(),
                limits.maxMainTaskCount(),
                offer.slotCountBesideLoad(),
                limits.spareHostCounts().getAsInt());
    }

    private void assignRun(RunAssignment assignment) {
        String runId = assignment.run().runId();
        TaskDirectories directories = TaskDirectories.locateRun(dataDirectory, runId);
        if (!Files.isDirectory(Path.of(assignment.buildDirectory()))) {
            throw new HttpStatusException(
                    422, "buildDirectory " + assignment.buildDirectory() + " is not a directory on this agent");
        }
        BuildInventory build = BuildInventory.listBuild(assignment, installedFiles.apply(runId));
        AssignedRun earlier = runs.putIfAbsent(runId, new AssignedRun(assignment, build, directories, services));
        if (earlier != null && !earlier.getAssignment().equals(assignment)) {
            throw new HttpStatusException(422, "run " + runId + " already has a different assignment on this agent");
        }
    }

    /** A run from before this agent's restart has no processes, but still has its logs. */
    private TaskDirectories openLogs(String runId) {
        AssignedRun run = runs.get(runId);
        if (run != null) {
            run.finalizeLogs();
        }
        return TaskDirectories.locateRun(dataDirectory, runId);
    }

    private void releaseRun(String runId) {
        closeRun(runId);
        services.commits().removeRun(runId);
        try {
            TaskDirectories.locateRun(dataDirectory, runId).deleteAll();
        } catch (IOException e) {
            LOG.warn("Cannot delete the files of run {}", runId, e);
        }
    }

    private void closeRun(String runId) {
        AssignedRun run;
        // No task of the run may be launched between the two steps.
        synchronized (this) {
            run = runs.remove(runId);
        }
        if (run != null) {
            run.close();
        }
    }
}
