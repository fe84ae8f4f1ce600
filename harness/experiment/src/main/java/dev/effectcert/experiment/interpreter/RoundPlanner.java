package dev.effectcert.experiment.interpreter;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.experiment.cell.api.Cell;
import dev.effectcert.experiment.interpreter.state.BackgroundWorkflows;
import dev.effectcert.experiment.interpreter.state.MessageHolds;
import dev.effectcert.experiment.trace.IdleTraffic;
import dev.effectcert.plan.HoldTimes;
import dev.effectcert.plan.experiment.BatchKey;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.supervisor.task.Waits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Finds out, with fault-free workflows on one cell, how many experiments fit a round and how each reaches its points. Its methods block. */
final class RoundPlanner {
    /** More workflows would not reach their points within the parking time. */
    private static final int MAX_ROUND_SIZE = 32;

    private final Cell cell;
    private final HoldTimes times;
    private final IdleTraffic idleTraffic;
    private final Supplier<List<EvidenceRecord>> cellRecords;
    private final SharedObservations observations;
    /** Those of the current batch, which include any that noise has touched. */
    private final Map<WorkflowShape, DryRun> dryRuns = new HashMap<>();

    RoundPlanner(
            Cell cell,
            HoldTimes times,
            IdleTraffic idleTraffic,
            Supplier<List<EvidenceRecord>> cellRecords,
            SharedObservations observations) {
        this.cell = cell;
        this.times = times;
        this.idleTraffic = idleTraffic;
        this.cellRecords = cellRecords;
        this.observations = observations;
    }

    RoundQueue planRounds(List<Experiment> experiments) {
        dryRuns.clear();
        dryRuns.putAll(observations.getDryRuns());
        // A spare worker lets the owner itself run a step twice. The rivals have enough for all takeovers.
        int spareCount = experiments.getFirst().precondition() == Precondition.SECOND_WORKFLOW ? 2 : 1;
        int neededCount = Math.min(experiments.size(), MAX_ROUND_SIZE) + spareCount;
        Map<Experiment, List<?>> slowPoints = new HashMap<>();
        experiments.forEach(experiment -> slowPoints.put(experiment, listSlowPoints(experiment)));
        if (observations.needsProbe(neededCount)) {
            WorkerProbe probe = new WorkerProbe(cell, neededCount, times.getReactionTime());
            cell.setListener(probe);
            Waits.runBlocking(() -> observations.addProbe(probe.runInRealTime(), neededCount));
        }
        return new RoundQueue(
                experiments, slowPoints::get, Math.min(observations.getWorkerCount() - spareCount, MAX_ROUND_SIZE));
    }

    /** Workflows arrive at a slow point together only if it is the same point of the same workflow. */
    private List<?> listSlowPoints(Experiment experiment) {
        return experiment.injections().stream()
                .filter(BatchKey::isShared)
                .map(Injection::point)
                .map(point -> findApproach(experiment.workflow(), point).isSlow()
                        ? List.of(experiment.workflow(), point)
                        : List.of())
                .toList();
    }

    /** Runs no workflow for the points that {@link #planRounds} has seen. */
    Approach findApproach(WorkflowShape shape, Point point) {
        return point.kind().isMessage()
                ? dryRuns.computeIfAbsent(shape, this::runWithoutFaults).findApproach(point)
                : Approach.createWithoutMessage(point);
    }

    private DryRun runWithoutFaults(WorkflowShape shape) {
        long startNs = cell.getRecorder().getTimeNs();
        DryRun dryRun = new DryRun(shape, cell.getRecorder(), times.getReactionTime());
        Interpreter interpreter = new Interpreter(
                cell,
                times,
                new MessageHolds(cell, idleTraffic),
                new BackgroundWorkflows(cell),
                dryRun,
                new Experiment(shape, Precondition.NONE, List.of()),
                /* isTraced= */ false);
        cell.setListener(interpreter);
        cell.getInterception().setInterceptor(interpreter);
        Waits.runBlocking(interpreter::runInRealTime);
        // Without a wait, a slow point may be that of a host's first workflow.
        if (interpreter.hasSucceeded()
                && (shape.waitKind() != null || !dryRun.hasSlowPoint())
                && ExperimentAttempt.findNoise(cellRecords.get(), cell.getStallThreshold(), startNs)
                        .isEmpty()) {
            observations.getDryRuns().putIfAbsent(shape, dryRun);
        }
        return dryRun;
    }
}
