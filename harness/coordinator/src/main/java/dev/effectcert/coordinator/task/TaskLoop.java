package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.Progress;
import dev.effectcert.agent.api.task.SyncReply;
import dev.effectcert.agent.api.task.SyncRequest;
import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.agent.api.task.TaskMember;
import dev.effectcert.agent.api.task.TaskOrder;
import dev.effectcert.agent.api.task.TaskStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * One epoch's coordination of all tasks. Each step changes the table, stores the changes, and only then acts on them, so a
 * successor can start from the registry alone. Confined to the thread of its {@link TaskPorts}.
 */
public final class TaskLoop {
    // A cell waits one to two steps between its items.
    public static final Duration STEP_INTERVAL = Duration.ofMillis(100);

    // Each of the two phases can wait for a member that is silent for nearly a whole lease.
    private static final int LEASE_TIMEOUTS_PER_SEAL = 2;

    private static final int STEPS_PER_IDLE_SYNC = 5;
    // A longer step shows a pause of this process or of the registry, in which no agent was asked anything.
    private static final long MAX_COUNTED_STEP_NS = Duration.ofMillis(750).toNanos();

    private static final Duration SLOW_WRITE_INTERVAL = Duration.ofSeconds(1);

    private final long epoch;
    private final TaskPorts ports;
    private final TaskTable table;
    private final AgentTable agents;
    private final Duration leaseTimeout;
    private final Map<TaskId, TaskDriver> drivers = new HashMap<>();
    private final Set<TaskId> tasksWithPendingCall = new HashSet<>();
    /** The requests of the last step whose changes were stored. */
    private final Map<String, SyncRequest> sentRequests = new HashMap<>();

    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private CompletableFuture<Boolean> nextCommit = new CompletableFuture<>();
    private long sequence;
    private long lastStepNs;
    /** The time in which this loop has been asking the agents. All of its timeouts use it. */
    private long activeNs;

    private volatile SchedulerSnapshot snapshot;

    /** An agent loses its tasks once it has not replied for {@code leaseTimeout}. {@code stored} was read under {@code epoch}. */
    public TaskLoop(long epoch, TaskPorts.Records stored, Duration leaseTimeout, TaskPorts ports) {
        this.epoch = epoch;
        this.ports = ports;
        table = new TaskTable(stored);
        agents = new AgentTable(leaseTimeout);
        this.leaseTimeout = leaseTimeout;
        lastStepNs = ports.getNanoTime();
        table.listUnjudgedTasks().forEach(task -> task.members().forEach(member -> addAgent(member.agent())));
        snapshot = new MainScheduler(table, List.of(), agents.countPendingAgents()).createSnapshot(Map.of());
    }

    /** Runs until a write fails, and then fails the returned future. Only a new epoch can learn that write's outcome. */
    public CompletableFuture<Void> startLoop() {
        runStep();
        return termination.copy();
    }

    /** An agent announces itself repeatedly, so that it joins each epoch, and again after an outage. */
    public void addAgent(String agent) {
        agents.addAgent(agent, activeNs);
    }

    /** Ends the leases of all other agents at once, for a caller that knows that their processes have ended. */
    public void retainAgents(Set<String> remainingAgents) {
        agents.retainAgents(remainingAgents);
    }

    /**
     * Lets the run get new tasks, numbered from at least {@code firstTaskNumber}. Until then, a run that a predecessor stored
     * only keeps its tasks. Has no effect on a run that has ended in this epoch.
     */
    public void submitRun(ScheduledRun run, int firstTaskNumber) {
        table.activateRun(run, firstTaskNumber);
    }

    public void setQueue(RunQueue queue) {
        table.setQueue(queue);
    }

    /** May be called from any thread. */
    public SchedulerSnapshot getSnapshot() {
        return snapshot;
    }

    /** Completes with true once the change is stored, or with false if the run is unknown or has its outcome. */
    public CompletableFuture<Boolean> updateRun(String runId, UnaryOperator<ScheduledRun> change) {
        Optional<ScheduledRun> run = table.findRun(runId);
        run.map(change).filter(changed -> !changed.equals(run.get())).ifPresent(table::putRun);
        return nextCommit.thenApply(_ -> run.isPresent());
    }

    /** Stops the run's tasks without judging them. Completes once no further record of the run will be written. */
    public CompletableFuture<?> removeRun(String runId) {
        table.removeRun(runId);
        drivers.keySet().removeIf(id -> id.runId().equals(runId));
        return nextCommit.copy();
    }

    private void runStep() {
        CompletableFuture<Boolean> commit = nextCommit;
        nextCommit = new CompletableFuture<>();
        var _ = CompletableFuture.completedFuture(true)
                .thenCompose(_ -> {
                    advanceTable();
                    // Replies can change the table during the write, so the calls are fixed before it.
                    List<Runnable> calls = listCalls();
                    CompletableFuture<?> write = ports.storeRecords(table.takeChanges());
                    advancePhasesDuring(write);
                    return write.thenRun(() -> {
                        sentRequests.clear();
                        calls.forEach(Runnable::run);
                    });
                })
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        commit.complete(true);
                        ports.scheduleStep(STEP_INTERVAL, this::runStep);
                    } else {
                        Stream.of(commit, nextCommit, termination)
                                .forEach(future -> future.completeExceptionally(failure));
                    }
                });
    }

    /**
     * Phases are not stored, so main work need not wait for a slow registry. The repeated requests keep their sequence, and so no
     * reply can answer an order of the step that {@code write} belongs to.
     */
    private void advancePhasesDuring(CompletableFuture<?> write) {
        if (write.isDone()) {
            return;
        }
        ports.scheduleStep(SLOW_WRITE_INTERVAL, () -> {
            if (!write.isDone()) {
                sentRequests.forEach((agent, request) -> sendRequest(
                        agent,
                        new SyncRequest(
                                epoch,
                                request.sequence(),
                                request.orders().stream()
                                        .map(this::updatePhaseLimit)
                                        .toList())));
                advancePhasesDuring(write);
            }
        });
    }

    private TaskOrder updatePhaseLimit(TaskOrder order) {
        TaskDriver driver = drivers.get(order.id());
        return driver == null
                ? order
                : order.withPhaseLimit(driver.computePhaseLimit(table.getUnjudgedTask(order.id())));
    }

    private void advanceTable() {
        long nowNs = ports.getNanoTime();
        activeNs += Math.min(nowNs - lastStepNs, MAX_COUNTED_STEP_NS);
        lastStepNs = nowNs;
        sequence++;
        agents.removeSilentAgents(activeNs);
        agents.retainBackoffs(runId -> table.findRun(runId).isPresent());
        List<TaskRecord> endedLeases = new ArrayList<>();
        for (TaskRecord task : table.listUnjudgedTasks()) {
            if (task.holdsLease()) {
                TaskRecord next = advanceTask(task);
                if (!next.holdsLease()) {
                    endedLeases.add(next);
                } else if (!next.equals(task)) {
                    table.putTask(next);
                }
            }
        }
        // A machine is free only once the end of its lease is stored. A successor might otherwise overfill it.
        TaskScheduler scheduler = new TaskScheduler(
                table,
                agents.listMachines(activeNs),
                agents.countPendingAgents(),
                task -> getDriver(task).countFinishedPhases(task));
        scheduler.scheduleItems();
        for (TaskRecord task : table.listUnjudgedTasks()) {
            if (task.hasMainWork() && task.hasRunningItem()) {
                getDriver(task).setLoadWithheld(scheduler.withholdsLoad(task));
            }
        }
        snapshot = scheduler.createSnapshot();
        endedLeases.forEach(this::endLease);
        table.endFinishedRuns();
    }

    private TaskRecord advanceTask(TaskRecord task) {
        ScheduledRun run = table.getRun(task.id());
        TaskDriver driver = getDriver(task);
        List<String> losses = new ArrayList<>();
        for (TaskMember member : task.members()) {
            agents.describeLoss(member).ifPresent(loss -> {
                agents.recordFailure(member.agent(), run.runId(), activeNs);
                losses.add(loss);
            });
        }
        if (!losses.isEmpty()) {
            return task.withFailure(new Progress.Failure(Progress.Failure.Kind.HARNESS, losses.getFirst()));
        }
        if (run.isAborted() && driver.hasSubmittedNothing(task)) {
            return task.withState(TaskRecord.State.FENCING);
        }
        if (run.isAborted()) {
            // Any stall is on record after leaseTimeout, and a profile's window must not keep an aborted run on its
            // agents.
            driver.abortIfQuiet(task, leaseTimeout);
        }
        return driver.advanceTask(task, sequence, activeNs, run.stallTimeout());
    }

    /** A failure that the engine causes, or that repeats in every attempt, would only recur in the run's other tasks. */
    private void endLease(TaskRecord ended) {
        Progress.Failure failure = ended.failure();
        // The scheduler may have changed the record since.
        TaskRecord current = table.getUnjudgedTask(ended.id());
        table.putTask(failure == null ? current.withState(TaskRecord.State.FENCING) : current.withFailure(failure));
        drivers.remove(ended.id());
        if (failure != null
                && (failure.kind() != Progress.Failure.Kind.HARNESS
                        || table.countFailures(
                                        ended.id().runId(),
                                        current.attempts().getLast().item())
                                >= RunCoverage.MAX_ATTEMPT_COUNT)) {
            table.putRun(table.getRun(ended.id()).withAbort(failure.message()));
        }
    }

    private TaskDriver getDriver(TaskRecord task) {
        return drivers.computeIfAbsent(
                task.id(), _ -> new TaskDriver(activeNs, leaseTimeout.multipliedBy(LEASE_TIMEOUTS_PER_SEAL)));
    }

    private List<Runnable> listCalls() {
        List<Runnable> calls = new ArrayList<>();
        Map<String, List<TaskOrder>> ordersByAgent = new HashMap<>();
        for (TaskRecord task : table.listUnjudgedTasks()) {
            if (task.holdsLease()) {
                boolean skipsWork = table.getRun(task.id()).skipsWork();
                for (int index = 0; index < task.members().size(); index++) {
                    ordersByAgent
                            .computeIfAbsent(task.members().get(index).agent(), _ -> new ArrayList<>())
                            .add(getDriver(task).createOrder(task, index, skipsWork));
                }
            } else if (tasksWithPendingCall.add(task.id())) {
                calls.add(() -> closeTask(task));
            }
        }
        boolean isIdleStep = table.listRuns().isEmpty() && sequence % STEPS_PER_IDLE_SYNC != 1;
        for (String agent : isIdleStep ? List.<String>of() : agents.listAgents()) {
            SyncRequest request = new SyncRequest(epoch, sequence, ordersByAgent.getOrDefault(agent, List.of()));
            calls.add(() -> {
                sentRequests.put(agent, request);
                sendRequest(agent, request);
            });
        }
        return calls;
    }

    private void sendRequest(String agent, SyncRequest request) {
        var _ = ports.syncAgent(agent, request).whenComplete((reply, failure) -> {
            if (failure == null) {
                acceptReply(agent, reply);
            } else if (!(failure instanceof CancellationException)) {
                agents.recordFailedCall(agent);
            }
        });
    }

    /** The seals are stored before the judge reads them, because a second fence may end a stream elsewhere. */
    private void closeTask(TaskRecord task) {
        CompletableFuture<TaskRecord> next = task.state() == TaskRecord.State.FENCING
                ? ports.fenceStreams(task).thenApply(task::withSeals)
                : ports.judgeTask(task).thenApply(task::withResults);
        // The next step repeats a call that has failed.
        var _ = next.thenAccept(closed -> table.findRun(task.id().runId()).ifPresent(_ -> table.putTask(closed)))
                .whenComplete((_, _) -> tasksWithPendingCall.remove(task.id()));
    }

    private void acceptReply(String agent, SyncReply reply) {
        if (!agents.acceptReply(agent, reply, activeNs)) {
            return;
        }
        TaskMember member = new TaskMember(agent, reply.incarnation());
        for (TaskStatus status : reply.statuses()) {
            if (status.failure() != null && status.failure().kind() == Progress.Failure.Kind.HARNESS) {
                agents.recordFailure(agent, status.id().runId(), activeNs);
            } else if (status.stage() == TaskStatus.Stage.SEALED) {
                agents.recordSeal(agent, status.id().runId());
            }
            TaskDriver driver = drivers.get(status.id());
            if (driver != null) {
                int memberIndex = table.getUnjudgedTask(status.id()).members().indexOf(member);
                driver.acceptStatus(memberIndex, status, reply.sequence(), activeNs);
            }
        }
    }
}
