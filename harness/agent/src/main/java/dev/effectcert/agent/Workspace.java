package dev.effectcert.agent;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.plan.Plan;
import dev.effectcert.supervisor.engine.DiskProbe;
import dev.effectcert.supervisor.engine.EventLoopProbe;
import dev.effectcert.supervisor.engine.PowerLossProbe;
import dev.effectcert.supervisor.engine.RunDirectory;
import dev.effectcert.supervisor.sandbox.Isolation;
import dev.effectcert.supervisor.sandbox.Sandbox;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.transport.VertxRuntime;
import io.netty.util.concurrent.EventExecutor;
import io.vertx.core.Vertx;
import io.vertx.core.internal.VertxInternal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.StreamSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory, sandbox and event loops of one main task, or of the cells that a run has on this agent. Each of its tasks records its
 * stalls, and ends with its failure. Thread-safe.
 */
final class Workspace implements Recorder, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Workspace.class);
    private static final int HOST_EVENT_LOOP_COUNT = 8;

    private final Path root;
    private final PowerLossProbe powerLossProbe;
    private final RunDirectory directory;
    private final Sandbox sandbox;
    private final Vertx vertx;
    private final List<EventExecutor> eventLoops;
    private final TaskScope probes = new TaskScope(cause -> failTasks("a probe failed: " + cause));
    private final List<TaskSession> sessions = new CopyOnWriteArrayList<>();
    private volatile boolean hasFailed;

    Workspace(Path root, Isolation isolation, Path buildDirectory, Plan plan, int hostCount) {
        this.root = root;
        directory = new RunDirectory(root);
        sandbox = directory.openSandbox(isolation, buildDirectory, plan.getManifest(), hostCount);
        powerLossProbe = new PowerLossProbe(buildDirectory, directory, sandbox);
        vertx = VertxRuntime.createVertxForAliases(HOST_EVENT_LOOP_COUNT);
        directory.getPrograms().setListener(this::recordEvent);
        sandbox.startMonitor(this::stopAtLimit, cause -> failTasks(String.valueOf(cause.getMessage())));
        eventLoops = StreamSupport.stream(
                        ((VertxInternal) vertx).nettyEventLoopGroup().spliterator(), false)
                .toList();
        probes.startTask(() -> EventLoopProbe.recordStalls(eventLoops, plan.getStallThreshold(), this));
        probes.startTask(() -> DiskProbe.recordStalls(
                root,
                plan.getStallThreshold(),
                this,
                stall -> sessions.forEach(session -> session.noteOutage(stall, "its disk did not complete a write"))));
    }

    Path getRoot() {
        return root;
    }

    RunDirectory getDirectory() {
        return directory;
    }

    Sandbox getSandbox() {
        return sandbox;
    }

    Vertx getVertx() {
        return vertx;
    }

    /** Returns why this agent cannot stage a loss of power, if so. Blocks. */
    Optional<String> findPowerLossFailure() {
        return powerLossProbe.findFailure();
    }

    /** Blocks while an event loop stalls, since the record of a stall follows its end. */
    void awaitEventLoops() {
        EventLoopProbe.awaitEventLoops(eventLoops);
    }

    boolean hasFailed() {
        return hasFailed;
    }

    void addSession(TaskSession session) {
        sessions.add(session);
        if (hasFailed) {
            session.failTask("the sandbox was closed before the task started");
        }
    }

    void removeSession(TaskSession session) {
        sessions.remove(session);
    }

    /** Blocks until the processes of a sandbox have exited. */
    void failTasks(String cause) {
        endTasks(session -> session.failTask(cause));
    }

    /** Blocks as {@link #failTasks} does. */
    void stopAtLimit(LimitExceeded event) {
        endTasks(session -> session.stopAtLimit(event));
    }

    @Override
    public void recordEvent(Event event) {
        sessions.forEach(session -> session.getRecorder().recordEvent(event));
    }

    @Override
    public CompletableFuture<Void> flushRecords() {
        return CompletableFuture.allOf(sessions.stream()
                .map(session -> session.getRecorder().flushRecords())
                .toArray(CompletableFuture<?>[]::new));
    }

    @Override
    public long getTimeNs() {
        return System.nanoTime();
    }

    /** Keeps the logs. */
    @Override
    public void close() {
        probes.close();
        sandbox.close();
        VertxRuntime.awaitResult(vertx.close());
        try {
            directory.deleteData();
        } catch (IOException e) {
            LOG.warn("Cannot delete the data of a task", e);
        }
    }

    /** Each task records the cause first, so that no evidence shows the consequences without it. */
    private void endTasks(Consumer<TaskSession> action) {
        hasFailed = true;
        sessions.forEach(action);
        sandbox.close();
    }
}
