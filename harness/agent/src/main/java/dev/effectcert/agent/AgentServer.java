package dev.effectcert.agent;

import dev.effectcert.agent.api.AgentEndpoints;
import dev.effectcert.agent.api.AgentEndpoints.AssignRequest;
import dev.effectcert.agent.api.AgentEndpoints.Caller;
import dev.effectcert.agent.api.AgentEndpoints.DroppedAgents;
import dev.effectcert.agent.api.AgentEndpoints.Seals;
import dev.effectcert.agent.api.Assignment;
import dev.effectcert.experiment.cell.CellCapacity;
import dev.effectcert.proxy.TunnelServer;
import dev.effectcert.supervisor.Machine;
import dev.effectcert.supervisor.engine.RunDirectory;
import dev.effectcert.supervisor.sandbox.Isolation;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.Empty;
import dev.effectcert.transport.Endpoint;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.JsonServer;
import io.vertx.core.Vertx;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An agent daemon. It serves coordinators and the tunnels of other agents on one address, for any number of runs. */
public final class AgentServer implements AutoCloseable {
    private final Credentials credentials;
    private final Path dataDirectory;
    private final Isolation isolation;
    private final int maxCellsPerRun;
    private final Function<String, Collection<String>> installedFiles;
    private final JsonServer server;
    private final JsonClient client;
    private final TunnelServer tunnels;
    private final RunTable runs = new RunTable();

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
            @Nullable Integer maxCellsPerRun,
            Function<String, Collection<String>> installedFiles) {
        this.installedFiles = installedFiles;
        this.maxCellsPerRun = Objects.requireNonNullElse(
                maxCellsPerRun, CellCapacity.chooseMaxCellCount(Machine.CURRENT.getCoreCount()));
        this.isolation = isolation;
        this.credentials = credentials;
        this.dataDirectory = dataDirectory;
        server = new JsonServer(vertx, credentials, address);
        client = new JsonClient(vertx, credentials);
        tunnels = new TunnelServer(server);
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

    /** Stops every run because the machine has failed, so that its engine is not blamed for the consequences. */
    public void failRuns(String cause) {
        runs.forEachSession(session -> session.failRun(cause));
    }

    /** Releases every run, sealed or not. */
    @Override
    public void close() {
        server.close();
        runs.close();
        client.close();
    }

    private void addRoutes() {
        addCommand(AgentEndpoints.ASSIGN_RUN, this::assignRun);
        addCommand(
                AgentEndpoints.ENTER_PHASE,
                request -> runs.getSession(request.caller()).getPhases().enterPhase(request.phase()));
        server.addRoute(
                AgentEndpoints.POLL_PROGRESS,
                request -> runs.getSession(request.caller()).pollProgress(request.previousPoll()));
        server.addRoute(
                AgentEndpoints.DROP_AGENTS,
                request -> new DroppedAgents(
                        runs.getSession(request.caller()).getPhases().dropAgents(request.agents())));
        addCommand(
                AgentEndpoints.SKIP_REMAINING_WORK,
                caller -> runs.getSession(caller).getPhases().skipRemainingWork());
        addCommand(
                AgentEndpoints.PASS_DRAIN_DEADLINE,
                caller -> runs.getSession(caller).getPhases().passDrainDeadline());
        server.addRoute(
                RemoteScheduler.EXCHANGE_JOBS,
                body -> runs.getSession(body.runId()).getScheduler().exchangeJobs(body.request()));
        server.addRoute(
                AgentEndpoints.PREPARE_SEAL, caller -> runs.getSession(caller).prepareSeal());
        server.addRoute(
                AgentEndpoints.CONFIRM_SEAL, caller -> runs.getSession(caller).confirmSeal());
        addCommand(AgentEndpoints.ABORT_SEAL, caller -> runs.getSession(caller).abortSeal());
        server.addRoute(
                AgentEndpoints.COMMIT_SEAL,
                caller -> new Seals(runs.getSession(caller).commitSeal().orElse(List.of())));
        server.addRoute(
                AgentEndpoints.FORCE_SEAL,
                request -> new Seals(runs.getSession(request.caller()).forceSeal(request.harnessFailure())));
        server.addRoute(AgentEndpoints.LIST_LOGS, caller -> openLogs(caller).listLogs());
        server.addRoute(
                AgentEndpoints.READ_LOG,
                request -> openLogs(request.caller()).readLog(request.path(), request.offset()));
        addCommand(AgentEndpoints.RELEASE_RUN, this::releaseRun);
    }

    private <Q> void addCommand(Endpoint<Q, Empty> endpoint, Consumer<Q> handler) {
        server.addRoute(endpoint, request -> {
            handler.accept(request);
            return Empty.INSTANCE;
        });
    }

    private void assignRun(AssignRequest request) {
        Assignment assignment = request.assignment();
        String runId = request.caller().runId();
        if (!assignment.run().runId().equals(runId)) {
            throw new HttpStatusException(
                    422,
                    "the call names run " + runId + ", but its assignment names "
                            + assignment.run().runId());
        }
        RunSession session = runs.openSession(request.caller(), () -> createSession(assignment));
        if (!session.getAssignment().equals(assignment)) {
            throw new HttpStatusException(422, "run " + runId + " already has a different assignment on this agent");
        }
        tunnels.register(session.getProxy());
    }

    private RunSession createSession(Assignment assignment) {
        Path runDirectory = dataDirectory.resolve(assignment.run().runId());
        if (Files.exists(runDirectory)) {
            // A new session would write the run's streams again from sequence 0.
            throw new HttpStatusException(
                    404, "run " + assignment.run().runId() + " was lost when this agent restarted");
        }
        if (!Files.isDirectory(Path.of(assignment.buildDirectory()))) {
            throw new HttpStatusException(
                    422, "buildDirectory " + assignment.buildDirectory() + " is not a directory on this agent");
        }
        BuildInventory build = BuildInventory.listBuild(
                assignment, installedFiles.apply(assignment.run().runId()));
        return new RunSession(assignment, build, runDirectory, isolation, maxCellsPerRun, credentials, client);
    }

    /** A run from before this agent's restart has no session and no processes, but still has its logs. */
    private RunDirectory openLogs(Caller caller) {
        Path runDirectory = dataDirectory.resolve(caller.runId());
        return Files.exists(runDirectory) && !runs.containsRun(caller.runId())
                ? new RunDirectory(runDirectory)
                : runs.getSession(caller).finalizeLogs();
    }

    private void releaseRun(Caller caller) {
        runs.releaseSession(caller);
        tunnels.unregister(caller.runId());
    }
}
