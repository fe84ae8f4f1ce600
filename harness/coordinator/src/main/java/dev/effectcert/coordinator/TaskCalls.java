package dev.effectcert.coordinator;

import dev.effectcert.agent.api.RunAssignment;
import dev.effectcert.coordinator.task.ScheduledRun;
import dev.effectcert.coordinator.task.TaskLoop;
import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.coordinator.task.WorkResult;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.protocol.config.Durations;
import dev.effectcert.registry.RegistryRefusedException;
import dev.effectcert.registry.RegistryUnavailableException;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.NoResponseException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The blocking calls for one run's tasks, each on a thread of its own. Thread-safe. */
final class TaskCalls implements RunPorts, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TaskCalls.class);

    // The largest build by default, at about 3 MiB a second.
    private static final Duration INSTALL_TIMEOUT = Duration.ofMinutes(20);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    private final TaskCoordinator coordinator;
    private final RunDescription run;
    private final RunFiles files;
    private final RunJudge judge;
    private final WitnessWait witnessWait;
    private final Function<String, RunAssignment> assignments;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private volatile @Nullable String problem;

    /** {@code assignments} takes the build's directory on an agent. */
    TaskCalls(
            TaskCoordinator coordinator,
            RunDescription run,
            RunFiles files,
            RunJudge judge,
            WitnessWait witnessWait,
            Function<String, RunAssignment> assignments) {
        this.coordinator = coordinator;
        this.run = run;
        this.files = files;
        this.judge = judge;
        this.witnessWait = witnessWait;
        this.assignments = assignments;
    }

    /** Returns why the last fence or export has failed, if it has. */
    Optional<String> findProblem() {
        return witnessWait.findProblem().or(() -> Optional.ofNullable(problem));
    }

    @Override
    public CompletableFuture<?> assignRun(Address agent) {
        return startCall(() -> {
            awaitInstallation(() -> attemptAssignment(agent), this::isAborted, INSTALL_TIMEOUT);
            return true;
        });
    }

    /** Repeats {@code attempt}, which waits briefly, until it returns true. */
    static void awaitInstallation(Callable<Boolean> attempt, BooleanSupplier isAborted, Duration timeout)
            throws Exception {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        while (!attempt.call()) {
            if (isAborted.getAsBoolean()) {
                throw new IOException("the run ended before it had installed the build");
            }
            if (System.nanoTime() - deadlineNs > 0) {
                throw new IOException("it did not install the build within " + Durations.format(timeout));
            }
        }
    }

    @Override
    public CompletableFuture<List<StreamSeal>> fenceStreams(TaskRecord task) {
        return startCall(() -> {
            // The agents of a local run end with their coordinator.
            while (files.isInLab() && !coordinator.hasCommitsOf(task)) {
                Thread.sleep(TaskLoop.STEP_INTERVAL);
            }
            List<StreamSeal> seals = callWitness(
                    () -> judge.fenceStreams(
                            task, () -> coordinator.getCommits().getBatchCounts(task.id())),
                    List.of());
            if (seals.stream().anyMatch(StreamSeal::hasLostBatches)) {
                // The run cannot pass, so repeating the task would only delay its rerun.
                coordinator.updateRun(
                        run.runId(), scheduled -> scheduled.withAbort("a witness shard has lost acknowledged records"));
            }
            return seals;
        });
    }

    @Override
    public CompletableFuture<List<WorkResult>> judgeTask(TaskRecord task) {
        List<WorkResult> unjudged = Collections.nCopies(task.attempts().size(), WorkResult.INCONCLUSIVE);
        return startCall(
                () -> task.seals().isEmpty() ? unjudged : callWitness(() -> judgeWithinCrashLimit(task), unjudged));
    }

    /** No call writes to the output directory after this returns. */
    @Override
    public void close() {
        executor.shutdownNow();
        executor.close();
    }

    /** Main work can be large enough to end the process. At the limit, the verdict says that the run was not judged. */
    private List<WorkResult> judgeWithinCrashLimit(TaskRecord task) throws IOException, InterruptedException {
        if (!task.hasMainWork()) {
            return judge.judgeTask(task);
        }
        CrashCounter counter = new CrashCounter(coordinator.getContext(), CrashCounter.Task.JUDGMENT, run.runId());
        if (counter.isAtLimit()) {
            return List.of(WorkResult.BLOCKED);
        }
        try (MemoryMonitor _ = counter.beginMonitoredAttempt()) {
            return judge.judgeTask(task);
        } finally {
            counter.resetCount();
        }
    }

    private boolean attemptAssignment(Address agent) throws InterruptedException {
        try {
            Optional<String> buildDirectory = files.installBuild(agent);
            buildDirectory.map(assignments).ifPresent(coordinator.createClient(agent)::assignRun);
            return buildDirectory.isPresent();
        } catch (NoResponseException e) {
            if (coordinator.measureRemainingLease(agent).isNegative()) {
                throw e;
            }
            Thread.sleep(RETRY_INTERVAL);
            return false;
        }
    }

    /** An aborted run waits for its witness too, since the streams may prove a violation. The verdict reports any that it lacks. */
    private <T> T callWitness(WitnessWait.WitnessCall<T> call, T resultWithoutWitness) throws Exception {
        try {
            Optional<T> result = witnessWait.repeatCall(
                    call, cause -> LOG.warn("Cannot close a task of run {}: {}", run.runId(), cause));
            if (result.isEmpty()) {
                String cause = witnessWait.findProblem().orElse("the witness did not supply a task's streams");
                coordinator.updateRun(run.runId(), scheduled -> scheduled.withAbort(cause));
            }
            problem = null;
            return result.orElse(resultWithoutWitness);
        } catch (IOException e) {
            LOG.warn("Cannot close a task of run {}: {}", run.runId(), e.toString());
            String cause = "the coordinator cannot copy a task's streams: " + e.getMessage();
            if (!files.isInLab()) {
                coordinator.updateRun(run.runId(), scheduled -> scheduled.withAbort(cause));
                return resultWithoutWitness;
            }
            problem = cause;
            Thread.sleep(RETRY_INTERVAL);
            throw e;
        } catch (RegistryRefusedException | RegistryUnavailableException e) {
            throw e;
        } catch (RuntimeException e) {
            if (executor.isShutdown()) {
                throw e;
            }
            // The judgment of the whole run tries again, within its limits.
            LOG.error("Cannot close a task of run {}", run.runId(), e);
            coordinator.updateRun(run.runId(), scheduled -> scheduled.withAbort("cannot judge a task: " + e));
            return resultWithoutWitness;
        }
    }

    private boolean isAborted() {
        return coordinator
                .getStore()
                .findRun(run.runId())
                .filter(ScheduledRun::isAborted)
                .isPresent();
    }

    private <T> CompletableFuture<T> startCall(Callable<T> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        executor.execute(() -> {
            try {
                result.complete(call.call());
            } catch (Exception | Error e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }
}
