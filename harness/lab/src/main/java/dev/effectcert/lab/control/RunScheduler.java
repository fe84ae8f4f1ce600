package dev.effectcert.lab.control;

import dev.effectcert.coordinator.RunProgress;
import dev.effectcert.coordinator.RunSizes;
import dev.effectcert.coordinator.task.MainDecision;
import dev.effectcert.coordinator.task.MainLayout;
import dev.effectcert.coordinator.task.MainRequest;
import dev.effectcert.coordinator.task.RunActivity;
import dev.effectcert.coordinator.task.RunQueue;
import dev.effectcert.coordinator.task.ScheduledRun;
import dev.effectcert.coordinator.task.SchedulerSnapshot;
import dev.effectcert.lab.api.Estimate;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.node.PeriodicTask;
import dev.effectcert.lab.queue.Allocation;
import dev.effectcert.lab.queue.QueueForecast;
import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.lab.queue.RunSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Admits the queued runs that the scheduler would place at once, and keeps a {@link RunWorker} going for each admitted run. Thread-safe. */
final class RunScheduler implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RunScheduler.class);
    private static final Duration INTERVAL = Duration.ofMillis(200);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);
    // Bounds the cost of a status request.
    private static final int MAX_FORECAST_RUNS = 200;

    // A run that is being judged, or waits for agents that are down, takes no room. But it holds its plan in the heap.
    private static final int MAX_RUNS_BEYOND_CAPACITY = 16;

    private final LabContext lab;
    private final Map<String, RunWorker> workers = new ConcurrentHashMap<>();
    private final ExecutorService executor = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().daemon().name("run-", 0).factory());
    private final PeriodicTask task;
    private boolean isLoopStarted;

    RunScheduler(LabContext lab) {
        this.lab = lab;
        RunTimeouts timeouts =
                new RunTimeouts(lab.session(), lab.store(), lab.config().limits());
        task = new PeriodicTask("scheduler", INTERVAL, () -> {
            if (lab.rollbacks().findProblem().isEmpty()) {
                startTaskLoop();
                admitRuns();
                startWorkers();
                recordShares();
                timeouts.addInterval(INTERVAL, this::getTimeShare);
                deleteFinishedTasks();
            }
        });
    }

    Optional<RunWorker> findWorker(String runId) {
        return Optional.ofNullable(workers.get(runId));
    }

    /** Returns a function from a queued run to the reason why it cannot start now. */
    Function<RunSpec, Optional<String>> diagnoseQueue() {
        if (!lab.nodes().isWitnessAvailable()) {
            return _ -> Optional.of("a witness shard has no healthy majority");
        }
        SchedulerSnapshot snapshot = lab.tasks().getSnapshot();
        Map<String, MainDecision> decisions = decideAdmissions(snapshot);
        return spec -> decisions.get(spec.runId()) instanceof MainDecision.Waiting(String reason)
                ? snapshot.describeShortage(spec.createRequest()).or(() -> Optional.of(reason))
                : Optional.empty();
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
                listAdmittedRuns(),
                lab.tasks().getSnapshot());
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
        if (lab.nodes().isWitnessAvailable()) {
            decideAdmissions(lab.tasks().getSnapshot()).forEach((runId, decision) -> {
                if (decision instanceof MainDecision.Placed(MainLayout layout)) {
                    lab.store().updateRun(runId, run -> run.withAllocation(createAllocation(run, layout)));
                }
            });
        }
        lab.tasks()
                .setQueue(new RunQueue(
                        listAdmittedRuns(),
                        Math.toIntExact(lab.store().listRuns(RunState.QUEUED).count())));
    }

    private Allocation createAllocation(RunRecord run, MainLayout layout) {
        return new Allocation(
                Instant.now(),
                List.of(),
                RunSizes.chooseLaneCount(
                        run.spec().submission().steps(), lab.nodes().countMinCores(layout)));
    }

    private Map<String, MainDecision> decideAdmissions(SchedulerSnapshot snapshot) {
        List<MainRequest> queue = lab.store().listQueue().stream()
                .map(run -> run.spec().createRequest())
                .toList();
        if (queue.isEmpty()) {
            return Map.of();
        }
        long runCount = lab.store().listRunsOnAgents().count();
        if (runCount < 2L * snapshot.countMaxRuns() + MAX_RUNS_BEYOND_CAPACITY) {
            return snapshot.decideAdmissions(listAdmittedRuns(), queue);
        }
        MainDecision atLimit = new MainDecision.Waiting(
                "the coordinator already holds " + runCount + " runs that have started and not finished");
        return queue.stream().collect(Collectors.toMap(MainRequest::runId, _ -> atLimit));
    }

    /** Lists the running runs that may still need a task, in the order of their admission. */
    private List<MainRequest> listAdmittedRuns() {
        return lab.store()
                .listRuns(RunState.RUNNING)
                .filter(run -> lab.tasks()
                        .getStore()
                        .findRun(run.getId())
                        .map(ScheduledRun::outcome)
                        .isEmpty())
                .sorted(Comparator.comparing(
                        run -> Objects.requireNonNull(run.allocation()).startedAt()))
                .map(run -> run.spec().createRequest())
                .toList();
    }

    /** The tasks' records are deleted once their run has finished. */
    private void recordShares() {
        lab.store()
                .listRuns(RunState.RUNNING)
                .toList()
                .forEach(run -> lab.nodes()
                        .findLatestShares(run)
                        .filter(shares -> !shares.equals(run.listShares()))
                        .ifPresent(shares -> lab.store().updateRun(run.getId(), stored -> stored.withShares(shares))));
    }

    private double getTimeShare(String runId) {
        return lab.tasks()
                .getSnapshot()
                .findActivity(runId)
                .filter(_ -> lab.nodes().isWitnessAvailable())
                .map(RunActivity::timeShare)
                .orElse(0.0);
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
