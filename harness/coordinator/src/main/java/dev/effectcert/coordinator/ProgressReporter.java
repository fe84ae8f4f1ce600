package dev.effectcert.coordinator;

import dev.effectcert.agent.api.task.Progress;
import dev.effectcert.agent.api.task.TaskStatus;
import dev.effectcert.coordinator.estimate.RemainingTimeEstimator;
import dev.effectcert.coordinator.estimate.RemainingTimeEstimator.RunState;
import dev.effectcert.coordinator.estimate.RunModel;
import dev.effectcert.coordinator.task.ItemCounts;
import dev.effectcert.coordinator.task.ScheduledRun;
import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.protocol.Json;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Outcome;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sums up a run's tasks for a listener. Confined to the run's thread. */
final class ProgressReporter {
    private final Plan plan;
    private final Consumer<RunProgress> listener;
    private final Supplier<RunModel> modelFactory;
    private @Nullable RemainingTimeEstimator estimator;
    private Progress.Counts mainCounts = RunProgress.STARTING.counts();
    private Progress.Counts totals = RunProgress.STARTING.counts();
    private @Nullable Finding violation;
    private final int stepCountBeforeLoad;
    private int nextPhaseIndex;
    private boolean isPublished;

    /** {@code modelFactory} enumerates experiments, so it is called only once the tasks have been submitted. */
    ProgressReporter(Plan plan, Supplier<RunModel> modelFactory, Consumer<RunProgress> listener) {
        this.plan = plan;
        this.listener = listener;
        stepCountBeforeLoad = plan.getWorkflows().stream()
                .takeWhile(workflow -> workflow.purpose() != PlannedWorkflow.Purpose.LOAD)
                .mapToInt(PlannedWorkflow::stepCount)
                .sum();
        this.modelFactory = modelFactory;
    }

    void reportTasks(
            ScheduledRun run,
            List<TaskRecord> tasks,
            Function<TaskRecord, List<TaskStatus>> statuses,
            Optional<Finding> firstViolation) {
        violation = firstViolation.orElse(null);
        List<TaskRecord> leased = tasks.stream().filter(TaskRecord::holdsLease).toList();
        List<TaskStatus> mainStatuses = leased.stream()
                .filter(TaskRecord::hasMainWork)
                .flatMap(task -> statuses.apply(task).stream())
                .toList();
        mainCounts = mainStatuses.stream()
                .map(TaskStatus::counts)
                .reduce(Progress.Counts::addCounts)
                .orElse(mainCounts);
        ItemCounts items = ItemCounts.countItems(run, tasks);
        totals = new Progress.Counts(
                mainCounts.readyHosts(),
                mainCounts.effects(),
                mainCounts.provenRaces(),
                mainCounts.landedFaults(),
                mainCounts.completedWorkflows(),
                items.experiments());
        Phase phase = selectPhase(run, leased, mainStatuses, items);
        boolean hasMainWorkEnded = !run.skipsWork()
                && !items.hasMainWork()
                && tasks.stream().anyMatch(task -> task.hasMainWork() && task.failure() == null);
        if (hasMainWorkEnded && mainStatuses.isEmpty() && nextPhaseIndex == 0) {
            // A resumed run must not appear to repeat the work of a task that has sealed.
            nextPhaseIndex = Phase.SEQUENCE.indexOf(Phase.HEALING);
        }
        if (!mainStatuses.isEmpty() || hasMainWorkEnded) {
            // The stages "experiments" and "judging" follow the phase that stands for them.
            reportSkippedPhases(phase, hasMainWorkEnded && (phase == Phase.HEALING || leased.isEmpty()));
        }
        Duration quietRemaining = phase == Phase.QUIET ? computeRemainingQuiet(leased, statuses) : null;
        Duration remaining = run.skipsWork()
                ? quietRemaining
                : estimateRemainingTime(
                        new RunState(phase, totals.effects(), items.queuedItems(), tasks, quietRemaining));
        listener.accept(new RunProgress(
                selectStage(run, phase, items, leased, mainStatuses),
                totals,
                quietRemaining,
                remaining,
                violation,
                null));
    }

    /** Has no effect after {@link #reportPublished}. */
    void reportStage(String stage) {
        if (!isPublished) {
            listener.accept(new RunProgress(stage, totals, null, null, violation, null));
        }
    }

    void reportPublished(Outcome outcome) {
        isPublished = true;
        listener.accept(RunProgress.createPublished(totals, outcome));
    }

    private Duration estimateRemainingTime(RunState state) {
        if (estimator == null) {
            estimator = new RemainingTimeEstimator(modelFactory.get());
        }
        return estimator.estimateRemainingTime(state, System.nanoTime());
    }

    /** A phase can end between two polls or two coordinators, and a log should still show each. */
    private void reportSkippedPhases(Phase current, boolean includesCurrent) {
        int currentIndex = Phase.SEQUENCE.indexOf(current);
        for (int index = nextPhaseIndex; index < currentIndex + (includesCurrent ? 1 : 0); index++) {
            reportStage(Json.MAPPER.convertValue(Phase.SEQUENCE.get(index), String.class));
        }
        nextPhaseIndex = currentIndex + 1;
    }

    /** Returns the phase of the main work. Once that has ended, the healing phase lasts as long as the cells have work. */
    private Phase selectPhase(
            ScheduledRun run, List<TaskRecord> leased, List<TaskStatus> mainStatuses, ItemCounts items) {
        if (!items.hasMainWork()) {
            return items.hasCellWork() ? Phase.HEALING : Phase.QUIET;
        }
        int phaseIndex = leased.stream().anyMatch(task -> task.hasMainWork() && task.hasRunningItem())
                ? mainStatuses.stream().mapToInt(TaskStatus::phaseCount).min().orElse(0)
                : 0;
        Phase phase = Phase.SEQUENCE.get(Math.min(phaseIndex, Phase.SEQUENCE.indexOf(Phase.HEALING)));
        return phase == Phase.LOAD
                        && run.loadPolicy() == ScheduledRun.LoadPolicy.AFTER_CELLS
                        && items.hasCellWork()
                        && mainCounts.effects() <= stepCountBeforeLoad
                ? Phase.SCENARIOS
                : phase;
    }

    private static String selectStage(
            ScheduledRun run, Phase phase, ItemCounts items, List<TaskRecord> leased, List<TaskStatus> mainStatuses) {
        if (run.isAborted()) {
            return "aborting";
        }
        if (leased.isEmpty() || (items.hasMainWork() && mainStatuses.isEmpty())) {
            return phase == Phase.QUIET ? "judging" : RunProgress.STARTING.stage();
        }
        return phase == Phase.HEALING && !items.hasMainWork()
                ? "experiments"
                : Json.MAPPER.convertValue(phase, String.class);
    }

    private Duration computeRemainingQuiet(List<TaskRecord> leased, Function<TaskRecord, List<TaskStatus>> statuses) {
        return leased.stream()
                .flatMap(task -> statuses.apply(task).stream())
                .filter(status -> status.stage() == TaskStatus.Stage.ACTIVE)
                .map(status -> plan.getTotalQuiet().minus(status.quietAccrued()))
                .reduce(Duration.ZERO, BinaryOperator.maxBy(Comparator.naturalOrder()));
    }
}
