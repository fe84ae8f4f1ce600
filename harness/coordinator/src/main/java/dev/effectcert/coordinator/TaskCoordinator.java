package dev.effectcert.coordinator;

import dev.effectcert.agent.api.TaskClient;
import dev.effectcert.agent.api.task.AgentCapacity;
import dev.effectcert.agent.api.task.SyncReply;
import dev.effectcert.agent.api.task.SyncRequest;
import dev.effectcert.agent.api.task.TaskStatus;
import dev.effectcert.coordinator.task.RunQueue;
import dev.effectcert.coordinator.task.ScheduledRun;
import dev.effectcert.coordinator.task.SchedulerSnapshot;
import dev.effectcert.coordinator.task.TaskLoop;
import dev.effectcert.coordinator.task.TaskPorts;
import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.coordinator.task.WorkResult;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.registry.RegistryRefusedException;
import dev.effectcert.registry.RegistryUnavailableException;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.CallRelays;
import dev.effectcert.transport.JsonClient;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one epoch's {@link TaskLoop} on a thread of its own, and connects it to the registry, the agents and the runs. Thread-safe. */
public final class TaskCoordinator implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TaskCoordinator.class);

    private final CoordinatorContext context;
    private final BiFunction<Address, AgentCapacity, AgentCapacity> capacityLimit;
    private final CallRelays relays = new CallRelays();
    private final JsonClient client;
    private final TaskStore store;
    private final AgentEpoch agentEpoch;
    private final TaskLoop loop;
    private final CommitTable commits = new CommitTable();
    private final Map<String, AgentConnection> connections = new ConcurrentHashMap<>();
    private final Map<String, RunPorts> runs = new ConcurrentHashMap<>();
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private final ExecutorService calls = Executors.newVirtualThreadPerTaskExecutor();
    // A caller learns of the loop's end from termination, so a later request is dropped.
    private final ScheduledExecutorService loopThread = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().daemon().name("task-loop").factory(), new ThreadPoolExecutor.DiscardPolicy());

    /** Loads the stored tasks. {@code capacityLimit} maps what an agent offers to what may be used, and must not block. */
    public TaskCoordinator(
            CoordinatorContext context, BiFunction<Address, AgentCapacity, AgentCapacity> capacityLimit) {
        this.context = context;
        this.capacityLimit = capacityLimit;
        store = new TaskStore(context.registry(), context.epoch());
        agentEpoch = new AgentEpoch(context);
        client = new JsonClient(context.vertx(), context.credentials(), relays);
        loop = new TaskLoop(context.epoch(), store.listUnfinishedRecords(), context.outageTimeout(), new Ports());
    }

    /** Runs the loop until a write fails, and then fails the result. The epoch must end then. Call it once. */
    public CompletableFuture<Void> startLoop() {
        var _ = callLoop(loop::startLoop).whenComplete((_, failure) -> {
            if (termination.completeExceptionally(failure)) {
                LOG.warn("The task loop of epoch {} has ended: {}", context.epoch(), failure.toString());
            }
        });
        return termination.copy();
    }

    public CoordinatorContext getContext() {
        return context;
    }

    /** Returns the routes of this epoch's calls to the agents, for every client that makes such calls. */
    public CallRelays getRelays() {
        return relays;
    }

    public TaskStore getStore() {
        return store;
    }

    /** Idempotent. An agent that stays silent is removed, until it is added again. */
    public void addAgent(Address agent) {
        loopThread.execute(() -> loop.addAgent(agent.toString()));
    }

    /** Ends the leases of all other agents at once, for a caller that knows that their processes have ended. */
    public void retainAgents(List<Address> agents) {
        loopThread.execute(
                () -> loop.retainAgents(agents.stream().map(Address::toString).collect(Collectors.toSet())));
    }

    public void setQueue(RunQueue queue) {
        loopThread.execute(() -> loop.setQueue(queue));
    }

    public SchedulerSnapshot getSnapshot() {
        return loop.getSnapshot();
    }

    /** Stops any task that the run still has, and deletes its records. Blocks. */
    public void deleteRun(String runId) throws InterruptedException {
        try {
            CompletableFuture.anyOf(callLoop(() -> loop.removeRun(runId)), termination)
                    .get();
        } catch (ExecutionException e) {
            throw translateFailure(Objects.requireNonNull(e.getCause()));
        }
        store.deleteRun(runId);
        commits.removeRun(runId);
    }

    @Override
    public void close() {
        termination.completeExceptionally(new StaleEpochException(new IllegalStateException("the epoch has ended")));
        loopThread.shutdownNow();
        calls.shutdownNow();
        client.close();
    }

    /** Stores {@code run} before it is submitted. */
    void storeRun(ScheduledRun run) {
        try {
            store.storeRecords(new TaskPorts.Records(List.of(run), List.of()), Runnable::run);
        } catch (RuntimeException e) {
            termination.completeExceptionally(e);
            checkLoop();
        }
    }

    void submitRun(ScheduledRun run, int firstTaskNumber, RunPorts ports) {
        runs.put(run.runId(), ports);
        loopThread.execute(() -> loop.submitRun(run, firstTaskNumber));
    }

    /** The run's tasks continue, but none is fenced or judged until it is submitted again. */
    void detachRun(String runId) {
        runs.remove(runId);
    }

    void updateRun(String runId, UnaryOperator<ScheduledRun> change) {
        var _ = callLoop(() -> loop.updateRun(runId, change));
    }

    /** Throws what has ended the loop, if anything has. */
    void checkLoop() {
        if (termination.isDone()) {
            throw translateFailure(termination.exceptionNow());
        }
    }

    /** Lists the last status of each member that has reported one. */
    List<TaskStatus> listStatuses(TaskRecord task) {
        return task.members().stream()
                .flatMap(member -> Stream.ofNullable(connections.get(member.agent())))
                .flatMap(connection -> connection.listStatuses().stream())
                .filter(status -> status.id().equals(task.id()))
                .toList();
    }

    CommitTable getCommits() {
        return commits;
    }

    /** Returns whether each member has reported its commits to this epoch, or has been silent for a whole lease. */
    boolean hasCommitsOf(TaskRecord task) {
        return task.members().stream()
                .map(member -> getConnection(member.agent()))
                .allMatch(connection ->
                        connection.hasReplied() || connection.measureSilence().compareTo(context.outageTimeout()) > 0);
    }

    /** Returns whether an agent that has replied within its lease has a task of any run. */
    boolean hasBusyAgent() {
        return connections.values().stream()
                .anyMatch(connection -> !connection.listStatuses().isEmpty()
                        && connection.measureSilence().compareTo(context.outageTimeout()) < 0);
    }

    /** Returns how much longer {@code agent} may stay silent before it counts as lost. */
    Duration measureRemainingLease(Address agent) {
        return context.outageTimeout().minus(getConnection(agent.toString()).measureSilence());
    }

    TaskClient createClient(Address agent) {
        return new TaskClient(client, agent);
    }

    private AgentConnection getConnection(String agent) {
        return connections.computeIfAbsent(agent, _ -> {
            Address address = Address.parse(agent);
            return new AgentConnection(address, createClient(address), agentEpoch, commits, this::findRun);
        });
    }

    private Optional<RunPorts> findRun(String runId) {
        return Optional.ofNullable(runs.get(runId));
    }

    private <T> CompletableFuture<T> callLoop(Supplier<CompletableFuture<T>> call) {
        return CompletableFuture.completedFuture(call).thenComposeAsync(Supplier::get, loopThread);
    }

    private static RuntimeException translateFailure(Throwable failure) {
        return failure instanceof RuntimeException cause ? cause : new IllegalStateException(failure);
    }

    private final class Ports implements TaskPorts {
        private final Set<String> agentsWithPendingSync = new HashSet<>();

        @Override
        public long getNanoTime() {
            return System.nanoTime();
        }

        @Override
        public void scheduleStep(Duration delay, Runnable step) {
            if (!termination.isDone()) {
                var _ = loopThread.schedule(step, delay.toNanos(), TimeUnit.NANOSECONDS);
            }
        }

        @Override
        public CompletableFuture<?> storeRecords(Records records) {
            records.tasks().stream()
                    .filter(task -> task.state() == TaskRecord.State.FENCING && task.failure() != null)
                    .forEach(task -> LOG.warn(
                            "Task {} of run {} has ended without a seal: {}",
                            task.id().number(),
                            task.id().runId(),
                            Objects.requireNonNull(task.failure()).message()));
            return records.runs().isEmpty() && records.tasks().isEmpty()
                    ? CompletableFuture.completedFuture(true)
                    : returnToLoop(CompletableFuture.runAsync(() -> store.storeRecords(records, calls), calls));
        }

        @Override
        public CompletableFuture<SyncReply> syncAgent(String agent, SyncRequest request) {
            if (!agentsWithPendingSync.add(agent)) {
                return CompletableFuture.failedFuture(new CancellationException());
            }
            return returnToLoop(CompletableFuture.supplyAsync(() -> sendRequest(agent, request), calls))
                    .whenComplete((_, _) -> agentsWithPendingSync.remove(agent));
        }

        @Override
        public CompletableFuture<List<StreamSeal>> fenceStreams(TaskRecord task) {
            return callRun(task, run -> run.fenceStreams(task));
        }

        @Override
        public CompletableFuture<List<WorkResult>> judgeTask(TaskRecord task) {
            return callRun(task, run -> run.judgeTask(task));
        }

        private SyncReply sendRequest(String agent, SyncRequest request) {
            try {
                return getConnection(agent)
                        .syncTasks(request, capacity -> capacityLimit.apply(Address.parse(agent), capacity));
            } catch (RegistryRefusedException | RegistryUnavailableException e) {
                termination.completeExceptionally(e);
                throw e;
            }
        }

        private <T> CompletableFuture<T> callRun(TaskRecord task, Function<RunPorts, CompletableFuture<T>> call) {
            return returnToLoop(CompletableFuture.completedFuture(task.id().runId())
                    .thenCompose(runId -> call.apply(findRun(runId).orElseThrow())));
        }

        private <T> CompletableFuture<T> returnToLoop(CompletableFuture<T> call) {
            return call.whenCompleteAsync((_, _) -> {}, loopThread);
        }
    }
}
