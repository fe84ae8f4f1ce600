package dev.effectcert.agent;

import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkItems;
import dev.effectcert.agent.api.task.WorkReport;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.PhaseAbandoned;
import dev.effectcert.evidence.event.RunEvent.RemainingWorkSkipped;
import dev.effectcert.evidence.event.RunEvent.SchedulingDelayed;
import dev.effectcert.experiment.cell.CellCapacity;
import dev.effectcert.experiment.cell.CellLosses;
import dev.effectcert.experiment.cell.JobRunner;
import dev.effectcert.experiment.cell.SupervisedCell;
import dev.effectcert.experiment.run.Host;
import dev.effectcert.experiment.run.RunContext;
import dev.effectcert.experiment.scheduler.ExperimentPlanner;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The one cell of a task. It starts with the first item, which decides its kind. Thread-safe. */
final class CellWork implements TaskWork {
    private static final Duration DELAY_RECORD_PERIOD = Duration.ofSeconds(2);
    // An idle machine measures a few percent, and each record costs the witness a sync.
    private static final Duration MIN_RECORDED_DELAY = DELAY_RECORD_PERIOD.dividedBy(10);

    private final RunContext context;
    private final Workspace workspace;
    private final CellLosses losses;
    private final SupervisedCell cell;
    private final JobRunner runner;
    private final CompletableFuture<?> canaries;
    private final CellCapacity.CellTask usage;
    private boolean hasStarted;
    private boolean isSpecial;

    CellWork(RunContext context, CellWorkspace workspace, CellCapacity.CellTask usage, CellLosses losses) {
        this.context = context;
        this.workspace = workspace.getWorkspace();
        this.usage = usage;
        this.losses = losses;
        PhaseRunner.recordMonitoring(context);
        canaries = context.gateway().startCanaries();
        cell = workspace.createCell(context);
        runner = cell.createJobRunner(
                new ExperimentPlanner(context.share().run(), context.plan().getScenarios()));
        context.tasks().startTask(this::recordSchedulingDelays);
    }

    @Override
    public WorkReport runItem(WorkItem item) {
        Job job = Objects.requireNonNull(item.job(), () -> "item " + item.id() + " has no job for a cell");
        if (!hasStarted) {
            hasStarted = true;
            startCell(job);
        }
        usage.setState(CellCapacity.State.WORKING);
        JobRunner.JobReport report = runner.runBatch(item.listJobs());
        usage.setState(CellCapacity.State.IDLE);
        // A special cell may be retired by design, as after a jump of its clocks.
        if (!isSpecial) {
            losses.countJob(!cell.isReusable() && !cell.isRetired());
        }
        Optional<String> abandonCause = losses.findAbandonCause();
        // The judge would otherwise take the missing experiments for an omission of the harness.
        abandonCause.ifPresent(cause -> cell.recordEvent(new PhaseAbandoned(Phase.HEALING, cause)));
        return new WorkReport(
                report.needsRetry() || cell.isStopped(),
                usage.retireIfSurplus() || job.needsDedicatedCell() || !cell.isReusable() || abandonCause.isPresent(),
                WorkItems.fromBatches(report.followUps()),
                abandonCause.isPresent());
    }

    @Override
    public List<WorkItem> finishWork() {
        // A stopped cell seals at once, and the judge then finds what is missing.
        List<WorkItem> followUps = cell.isStopped() ? List.of() : WorkItems.fromBatches(runner.finishJobs());
        Waits.awaitResult(canaries);
        return followUps;
    }

    @Override
    public void runClosingWorkflows() {
        cell.runClosingWorkflow();
    }

    @Override
    public void skipRemainingWork() {
        context.recordEvent(new RemainingWorkSkipped());
        runner.skipRemainingAttempts();
    }

    @Override
    public boolean isStopped() {
        return cell.hasClosed();
    }

    @Override
    public boolean isTimeCritical() {
        return usage.isBusy();
    }

    @Override
    public List<Host> listHosts() {
        return List.copyOf(cell.listRunningHosts());
    }

    @Override
    public void close() {
        cell.close();
    }

    /** Saturated processors slow down a recovery without stalling any host. Blocks until the thread is interrupted. */
    private void recordSchedulingDelays() {
        long lastStallNs = context.gateway().getLastStallNs();
        while (true) {
            Waits.sleepFor(DELAY_RECORD_PERIOD);
            long stallNs = context.gateway().getLastStallNs();
            if (stallNs != lastStallNs) {
                lastStallNs = stallNs;
                usage.noteLabStall();
            }
            Duration delay = usage.estimateSchedulingDelay(DELAY_RECORD_PERIOD);
            if (usage.isBusy() && delay.compareTo(MIN_RECORDED_DELAY) >= 0) {
                context.recordEvent(new SchedulingDelayed(DELAY_RECORD_PERIOD.toNanos(), delay.toNanos()));
            }
        }
    }

    private void startCell(Job job) {
        // An upgrade cannot run on an ordinary cell.
        isSpecial = (job.experiment().hasUpgrade() || losses.isKindAvailable(job.getCellKind()))
                && cell.enableKindOf(job, workspace::findPowerLossFailure);
        boolean isStarted = runner.startCell();
        if (isSpecial) {
            losses.recordStart(job.getCellKind(), isStarted);
        }
    }
}
