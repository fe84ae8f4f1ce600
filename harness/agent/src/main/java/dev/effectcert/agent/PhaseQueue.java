package dev.effectcert.agent;

import dev.effectcert.agent.api.Progress;
import dev.effectcert.agent.api.Progress.Failure;
import dev.effectcert.evidence.Phase;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import dev.effectcert.evidence.event.RunEvent.DrainDeadlinePassed;
import dev.effectcert.experiment.cell.Experiments;
import dev.effectcert.experiment.run.Host;
import dev.effectcert.experiment.run.RunContext;
import dev.effectcert.gateway.Gateway;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.supervisor.task.Waits;
import dev.effectcert.transport.HttpStatusException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs the phases of one run in the background, in the order in which the coordinator enters them. Thread-safe. */
final class PhaseQueue {
    private final RunContext context;
    private final Gateway gateway;
    private final TaskScope tasks;
    private final PhaseRunner runner;
    private final Experiments experiments;
    private volatile @Nullable Phase phase;
    private CompletableFuture<?> phaseTask = CompletableFuture.completedFuture(true);
    private PhaseTimer phaseTimer = new PhaseTimer(0);
    private boolean drainDeadlinePassed;
    private boolean isQuietExtended;

    PhaseQueue(RunContext context, PhaseRunner runner, Experiments experiments) {
        this.context = context;
        this.runner = runner;
        this.experiments = experiments;
        gateway = context.gateway();
        tasks = context.tasks();
    }

    @Nullable
    Phase getPhase() {
        return phase;
    }

    /** Runs every phase up to {@code target} that has not been entered, in order. */
    synchronized void enterPhase(Phase target) {
        for (Phase next : Phase.SEQUENCE) {
            Phase current = phase;
            if (next.compareTo(target) <= 0 && (current == null || next.compareTo(current) > 0)) {
                queuePhase(next);
            }
        }
    }

    synchronized List<Integer> dropAgents(List<Integer> agents) {
        if (!agents.stream().allMatch(context.share().run()::isCellAgent)) {
            throw new HttpStatusException(
                    422,
                    "only an agent that holds no host of the main deployment can be dropped, but agents is " + agents);
        }
        if (!experiments.listDroppedAgents().containsAll(agents)) {
            // An abort leaves only a committed seal prepared.
            gateway.abortSeal();
            if (!gateway.isSealPrepared()) {
                agents.forEach(experiments::dropAgent);
                // After the drain deadline no host is left to repeat an experiment, and the run cannot pass.
                if (!drainDeadlinePassed && (phase == Phase.HEALING || phase == Phase.QUIET)) {
                    queuePhase(Phase.HEALING);
                }
            }
        }
        return experiments.listDroppedAgents();
    }

    synchronized Progress pollProgress(@Nullable ClockMarker previousPoll, @Nullable Failure failure) {
        if (previousPoll != null) {
            context.recordEvent(previousPoll);
        }
        Duration quiet = gateway.getAccruedQuiet();
        isQuietExtended |= quiet.compareTo(context.plan().getQuietWindow()) >= 0;
        boolean isDone = phase != null
                && phaseTask.isDone()
                && !phaseTask.isCancelled()
                && (phase != Phase.QUIET
                        || quiet.compareTo(context.plan().getTotalQuiet()) >= 0
                        || gateway.isSealPrepared());
        long nowNs = gateway.getRecorder().getTimeNs();
        return new Progress(
                phase,
                isDone,
                phaseTimer.recordPoll(nowNs, previousPoll == null),
                nowNs,
                runner.getCounts(),
                quiet,
                gateway.isQuietDelayed(),
                isQuietExtended,
                Duration.ofMillis(gateway.getCounters().storageDelayMs()),
                failure);
    }

    synchronized void skipRemainingWork() {
        runner.skipRemainingWork();
    }

    synchronized void passDrainDeadline() {
        if (phase != Phase.QUIET) {
            throw new HttpStatusException(422, "the drain deadline applies to phase QUIET, but the phase is " + phase);
        }
        if (!drainDeadlinePassed) {
            drainDeadlinePassed = true;
            context.recordEvent(new DrainDeadlinePassed());
            queueTask(() -> tasks.runInParallel(runner.listHosts(), Host::shutDownProcess));
        }
    }

    private synchronized void queuePhase(Phase next) {
        phase = next;
        isQuietExtended = false;
        phaseTimer = new PhaseTimer(gateway.getRecorder().getTimeNs());
        queueTask(() -> runner.runPhase(next));
    }

    private synchronized void queueTask(Runnable task) {
        CompletableFuture<?> previousTask = phaseTask;
        phaseTask = tasks.forkTask(() -> {
            Waits.awaitResult(previousTask);
            task.run();
        });
    }
}
