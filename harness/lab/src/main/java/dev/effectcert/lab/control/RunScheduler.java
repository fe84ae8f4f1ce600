package dev.effectcert.lab.control;

import dev.effectcert.coordinator.RunProgress;
import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.lab.api.Estimate;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.node.PeriodicTask;
import dev.effectcert.lab.queue.AgentPool;
import dev.effectcert.lab.queue.QueueForecast;
import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.lab.queue.RunSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Admits queued runs as capacity allows, and keeps a {@link RunWorker} going for each admitted run. Thread-safe. */
final class RunScheduler implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RunScheduler.class);
    private static final Duration INTERVAL = Duration.ofMillis(200);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);
    // Bounds the cost of a status request.
    private static final int MAX_FORECAST_RUNS = 200;

    private final LabContext lab;
    private final Map<String, RunWorker> workers = new ConcurrentHashMap<>();
    private final ExecutorService executor = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().daemon().name("run-", 0).factory());
    private final PeriodicTask task;
    private boolean isLoopStarted;

    RunScheduler(LabContext lab) {
        this.lab = lab;
        RunTimeouts timeouts = new RunTimeouts(lab.store(), lab.config().limits());
        task = new PeriodicTask("scheduler", INTERVAL, () -> {
            if (lab.rollbacks().findProblem().isEmpty()) {
                startTaskLoop();
                admitRuns();
                startWorkers();
                timeouts.addInterval(INTERVAL, this::isWorking);
                deleteFinishedTasks();
            }
        });
    }

    Optional<RunWorker> findWorker(String runId) {
        return Optional.ofNullable(workers.get(runId));
    }

    /** Returns a function from a queued run to the reason, other than its turn, why it cannot start. */
    Function<RunSpec, Optional<String>> diagnoseQueue() {
        if (!lab.nodes().isWitnessAvailable()) {
            return _ -> Optional.of("a witness shard has no healthy majority");
        }
        AgentPool pool = lab.nodes().getAgentPool();
        return spec -> pool.describeShortage(spec.groupSizes());
    }

    /** Returns the estimates for the running runs and the first runs of {@code orderedQueue}, by run id. */
    Map<String, Estimate> estimateRuns(List<RunRecord> orderedQueue) {
        if (!lab.nodes().isWitnessAvailable()) {
            return Map.of();
        }
        QueueForecast forecast = new QueueForecast(Instant.now());
        lab.store()
                .listRunsBefore(null)
                .filter(run -> run.getState() == RunState.FINISHED)
                .limit(MAX_FORECAST_RUNS)
                .toList()
                .reversed()
                .forEach(forecast::addFinishedRun);
        for (RunRecord run : lab.store().listRunsOnAgents().toList()) {
            forecast.addRunningRun(
                    run, findWorker(run.getId()).map(RunWorker::getProgress).orElse(RunProgress.STARTING));
        }
        return forecast.estimateRuns(
                orderedQueue.stream().limit(MAX_FORECAST_RUNS).toList(),
                lab.nodes().getAgentPool());
    }

    /**
     * Interrupts the workers. Their runs continue on the agents until the next epoch resumes them. The wait is limited, because
     * the epoch fences a worker that hangs, and this coordinator must become a standby.
     */
    @Override
    public void close() {
        task.close();
        executor.shutdownNow();
        try {
            if (!executor.awaitTermination(CLOSE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
                LOG.warn("A worker of the runs {} did not end within {}", workers.keySet(), CLOSE_TIMEOUT);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Not before the check for a rollback, since a write would keep a newer disk from replacing the restored ones. */
    private void startTaskLoop() {
        if (!isLoopStarted) {
            isLoopStarted = true;
            var _ = lab.tasks().startLoop().whenComplete((_, _) -> lab.session().closeSession());
        }
    }

    private void deleteFinishedTasks() throws InterruptedException {
        for (String runId : lab.tasks().getStore().listRunIds()) {
            if (lab.store()
                    .findRun(runId)
                    .filter(run -> !run.getState().isFinal())
                    .isEmpty()) {
                lab.tasks().deleteRun(runId);
            }
        }
    }

    private void admitRuns() {
        while (lab.store().listRuns(RunState.QUEUED).findAny().isPresent()
                && lab.nodes().isWitnessAvailable()) {
            Optional<AgentPool.Admission> next = lab.nodes()
                    .getAgentPool()
                    .findNext(lab.store().listQueue().stream()
                            .map(RunRecord::spec)
                            .toList());
            if (next.isEmpty()) {
                return;
            }
            lab.store()
                    .updateRun(
                            next.get().spec().runId(),
                            run -> run.withAllocation(next.get().allocation()));
        }
    }

    private boolean isWorking(String runId) {
        return lab.nodes().isWitnessAvailable()
                && lab.tasks().getStore().listTasks(runId).stream().anyMatch(TaskRecord::holdsLease);
    }

    private void startWorkers() {
        workers.keySet().removeIf(runId -> lab.store().getRun(runId).getState().isFinal());
        lab.store()
                .listRunsOnAgents()
                .filter(run -> !workers.containsKey(run.getId()))
                .forEach(run -> {
                    LOG.info("Run {} of team {} is running", run.getId(), run.getTeam());
                    RunWorker worker = new RunWorker(lab, run.spec(), Objects.requireNonNull(run.allocation()));
                    workers.put(run.getId(), worker);
                    executor.execute(worker::finishRun);
                });
    }
}
