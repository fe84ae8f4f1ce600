package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.Phase;
import dev.effectcert.evidence.event.RunEvent.AgentDropped;
import dev.effectcert.evidence.event.RunEvent.PhaseAbandoned;
import dev.effectcert.experiment.run.Host;
import dev.effectcert.experiment.run.RunContext;
import dev.effectcert.experiment.scheduler.ExperimentProgress;
import dev.effectcert.experiment.scheduler.ExperimentScheduler;
import dev.effectcert.experiment.scheduler.JobResult;
import dev.effectcert.experiment.scheduler.JobSource;
import dev.effectcert.plan.experiment.ClockMode;
import dev.effectcert.proxy.LinkProxy;
import dev.effectcert.supervisor.Machine;
import dev.effectcert.supervisor.clock.Libfaketime;
import dev.effectcert.supervisor.engine.RunDirectory;
import dev.effectcert.supervisor.sandbox.Sandbox;
import dev.effectcert.supervisor.task.Waits;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** This agent's part in the experiments of one run, and its cells, which run until it is closed. Thread-safe. */
public final class Experiments implements AutoCloseable {
    private final RunContext context;
    private final LinkProxy proxy;
    private final RunDirectory directory;
    private final Sandbox sandbox;
    private final CellCapacity capacity;
    private final ExperimentScheduler scheduler;
    private final List<SupervisedCell> cells = new CopyOnWriteArrayList<>();
    private final CellPool pool;
    private final RestagingQueue restagings = new RestagingQueue();
    private final SortedSet<Integer> droppedAgents = new ConcurrentSkipListSet<>();
    private volatile @Nullable CompletableFuture<?> backgroundJobs;

    /** {@code remoteScheduler} leads to the agent that has the run's scheduler, if that is another one. */
    public Experiments(
            RunContext context,
            LinkProxy proxy,
            RunDirectory directory,
            Sandbox sandbox,
            int maxCellCount,
            JobSource remoteScheduler) {
        this.context = context;
        this.proxy = proxy;
        this.directory = directory;
        this.sandbox = sandbox;
        capacity = new CellCapacity(maxCellCount, Machine.CURRENT, sandbox::getUsageShare, directory::measureFreeBytes);
        scheduler = new ExperimentScheduler(
                context.share().run(),
                context.plan().getScenarios(),
                event -> cells.getFirst().recordEvent(event));
        pool = new CellPool(
                context.share().agentIndex(),
                hasScheduler() ? scheduler : remoteScheduler,
                capacity,
                this::createCell,
                new ClockCells(this::createClockCell),
                context.tasks());
    }

    public JobSource getScheduler() {
        return scheduler;
    }

    /** Starts the run's experiments in the processor time that the main deployment leaves. */
    public void startExperiments() {

        backgroundJobs = context.tasks().forkTask(() -> {
            pool.startPool();
            if (hasScheduler()) {
                scheduler.planRun();
            }
            pool.runJobs(List.of());
            restageErasedFaults();
        });
    }

    /** Blocks until the scenarios have ended, if they are the only experiments. They are few, and the load would disturb them. */
    public void awaitScenarios() {
        if (backgroundJobs == null) {
            scheduler.skipPlanning();
        } else if (context.plan().hasOnlyScenarios()) {
            capacity.setPhase(Phase.SCENARIOS);
            Waits.awaitResult(backgroundJobs);
        }
    }

    /** Starts no further experiment until {@link #finishExperiments}, unless this agent takes no part in the load. */
    public void yieldToLoad() {
        capacity.setPhase(context.listOwnGroups().isEmpty() ? Phase.HEALING : Phase.LOAD);
    }

    /** Blocks until the experiments have ended. The main deployment must have no further work. */
    public void finishExperiments() {
        capacity.setPhase(Phase.HEALING);
        if (backgroundJobs == null) {
            scheduler.skipPlanning();
            return;
        }
        Waits.awaitResult(backgroundJobs);
        List<JobResult> corrections = List.of();
        do {
            pool.runJobs(corrections);
            restageErasedFaults();
            // A stall that began in the last experiment is recorded only once it has passed the threshold.
            Waits.sleepFor(context.plan().getStallThreshold().multipliedBy(2).minus(pool.getIdleTime()));
            corrections = cells.stream()
                    .flatMap(cell -> cell.pollCorrections().stream())
                    .toList();
        } while (!corrections.isEmpty() || planRestagings());
        // The judge would otherwise take the missing experiments for an omission of the harness.
        pool.findAbandonCause()
                .ifPresent(cause -> cells.getFirst().recordEvent(new PhaseAbandoned(Phase.HEALING, cause)));
    }

    public void skipRemainingExperiments() {
        pool.skipRemainingJobs();
    }

    /** The next {@link #finishExperiments} helps to repeat the experiments of {@code agent}. Idempotent. */
    public void dropAgent(int agent) {
        if (droppedAgents.add(agent)) {
            context.recordEvent(new AgentDropped(agent));
            scheduler.dropAgent(agent);
        }
    }

    public List<Integer> listDroppedAgents() {
        return List.copyOf(droppedAgents);
    }

    /** Blocks until each cell has completed a closing workflow, or has had the time for it. No job may be running. */
    public void runClosingWorkflows() {
        context.tasks().runInParallel(cells, SupervisedCell::runClosingWorkflow);
    }

    public List<Host> listHosts() {
        return cells.stream().flatMap(cell -> cell.listRunningHosts().stream()).toList();
    }

    public ExperimentProgress getProgress() {
        ExperimentProgress progress = scheduler.getProgress(cells.size());
        return new ExperimentProgress(
                progress.traceCount(),
                progress.finishedCount() + restagings.getFinishedCount(),
                progress.plannedCount() + restagings.getPlannedCount(),
                progress.retryCount(),
                progress.cellCount());
    }

    @Override
    public void close() {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            cells.forEach(cell -> executor.execute(cell::close));
        }
    }

    private void restageErasedFaults() {
        while (planRestagings()) {
            pool.restageJobs(restagings);
        }
    }

    private boolean planRestagings() {
        return !pool.hasGivenUp()
                && restagings.planJobs(cells.parallelStream()
                        .flatMap(cell -> cell.listOutcomes().stream())
                        .toList());
    }

    private boolean hasScheduler() {
        return context.share().agentIndex() == ExperimentScheduler.AGENT;
    }

    private Optional<ExperimentCell> createClockCell(ClockMode mode) {
        return Libfaketime.findLibrary().map(library -> {
            SupervisedCell cell = createCell();
            cell.enableClockShifts(library, mode);
            return cell;
        });
    }

    private synchronized SupervisedCell createCell() {
        int number = cells.size() * context.share().run().agentCount()
                + context.share().agentIndex();
        cells.add(new SupervisedCell(
                context.plan(),
                context.tasks(),
                tasks -> new ProcessCell(
                        number,
                        context,
                        proxy,
                        context.createLauncher(directory, sandbox, ProcessCell.HOST_COUNT),
                        tasks)));
        return cells.getLast();
    }
}
