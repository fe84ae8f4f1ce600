package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.Phase;
import dev.effectcert.evidence.event.RunEvent.AgentDropped;
import dev.effectcert.experiment.run.Host;
import dev.effectcert.experiment.run.RunContext;
import dev.effectcert.proxy.LinkProxy;
import dev.effectcert.supervisor.Machine;
import dev.effectcert.supervisor.engine.RunDirectory;
import dev.effectcert.supervisor.sandbox.Sandbox;
import dev.effectcert.supervisor.task.Waits;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;

/** This agent's experiments in one run, and their cells, which run until it is closed. Thread-safe. */
public final class Experiments implements AutoCloseable {
    private final RunContext context;
    private final LinkProxy proxy;
    private final RunDirectory directory;
    private final Sandbox sandbox;
    private final CellCapacity capacity;
    private final ExperimentScheduler scheduler;
    private final List<SupervisedCell> cells = new CopyOnWriteArrayList<>();
    private final CellPool<ExperimentCell> pool;
    private final AtomicBoolean hasShareGrown = new AtomicBoolean();
    private volatile CompletableFuture<?> completion = CompletableFuture.completedFuture(true);

    public Experiments(RunContext context, LinkProxy proxy, RunDirectory directory, Sandbox sandbox, int maxCellCount) {
        this.context = context;
        this.proxy = proxy;
        this.directory = directory;
        this.sandbox = sandbox;
        capacity = new CellCapacity(maxCellCount, Machine.CURRENT, sandbox::getUsageShare);
        pool = new CellPool<>(capacity, this::createCell, context.tasks());
        scheduler =
                new ExperimentScheduler(context.share().run(), context.share().agentIndex());
    }

    /** Starts the run's experiments, if it has any, in the processor time that the main deployment leaves. */
    public void startExperiments() {
        if (context.share().run().hasCells()) {

            completion = context.tasks().forkTask(() -> pool.runJobs(List.of(scheduler::planRun)));
        }
    }

    /** Starts no further experiment until {@link #finishExperiments}, unless this agent takes no part in the load. */
    public void yieldToLoad() {
        capacity.setPhase(context.listOwnGroups().isEmpty() ? Phase.HEALING : Phase.LOAD);
    }

    /** Blocks until the experiments have ended. The main deployment must have no further work. */
    public void finishExperiments() {
        capacity.setPhase(Phase.HEALING);
        Waits.awaitResult(completion);
        if (hasShareGrown.getAndSet(false)) {
            pool.runJobs(List.of(scheduler::planRun));
        }
        while (!cells.isEmpty()) {
            // A stall that began in the last experiment is recorded only once it has passed the threshold.
            Waits.sleepFor(context.plan().getStallThreshold().multipliedBy(2));
            List<CellPool.Job<ExperimentCell>> retries = scheduler.listLateRetries();
            if (retries.isEmpty()) {
                return;
            }
            pool.runJobs(retries);
        }
    }

    public void skipRemainingExperiments() {
        pool.skipRemainingJobs();
    }

    /** Takes over a part of the experiments of {@code agent}, which the next {@link #finishExperiments} runs. Idempotent. */
    public void dropAgent(int agent) {
        // The judge takes a plan that follows this record for one that covers the larger share.
        if (scheduler.dropAgent(agent)) {
            context.recordEvent(new AgentDropped(agent));
            hasShareGrown.set(true);
        }
    }

    public List<Integer> listDroppedAgents() {
        return scheduler.listDroppedAgents();
    }

    public List<Host> listHosts() {
        return cells.stream().flatMap(cell -> cell.listRunningHosts().stream()).toList();
    }

    public ExperimentProgress getProgress() {
        return scheduler.getProgress(cells.size());
    }

    @Override
    public void close() {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            cells.forEach(cell -> executor.execute(cell::close));
        }
    }

    private ExperimentCell createCell() {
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
