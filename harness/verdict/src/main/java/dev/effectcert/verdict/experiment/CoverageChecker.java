package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.CellEvent.CellStopped;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentsPlanned;
import dev.effectcert.evidence.event.ExperimentEvent.TraceFailed;
import dev.effectcert.evidence.event.ExperimentEvent.TracesPlanned;
import dev.effectcert.evidence.event.ExperimentEvent.WorkflowTraced;
import dev.effectcert.evidence.event.MemberEvent.FailoverSuspected;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent.PhaseAbandoned;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.ProfileStrength;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.ExperimentFailure;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.result.ExperimentResult;
import dev.effectcert.verdict.text.Messages;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks that every workflow was traced and that every required experiment landed, by the records of the cells that count. */
final class CoverageChecker {
    private final RunDescription run;
    private final Map<Experiment, Scenario> scenarios;
    private final int cellCount;
    private final Map<Class<?>, List<TaskEvent<Event>>> eventsByType;
    private final Optional<CellFailure> stop;
    private final Optional<BudgetCoverage> budget;

    /** Record ids are unique only within a task. */
    private record TaskEvent<E extends Event>(@Nullable Integer task, RecordId id, E event) {
        Finding createFinding(Reason reason, String message) {
            return Finding.createForRun(reason, message, id).withTask(task);
        }
    }

    /** Why the engine's cells could not take all jobs. */
    private record CellFailure(TaskEvent<?> record, String description) {}

    CoverageChecker(RunDescription run, Map<Experiment, Scenario> scenarios, CellSelection cells) {
        this.run = run;
        this.scenarios = scenarios;
        cellCount = cells.counted().size() + cells.discarded().size();
        eventsByType = streamEvents(cells.counted().stream())
                .collect(Collectors.groupingBy(record -> record.event().getClass()));
        stop = streamEvents(Stream.concat(
                        cells.counted().stream(), cells.discarded().stream().filter(cell -> !cell.isLost())))
                .flatMap(record -> findCellFailure(record).stream())
                .findFirst();
        budget = BudgetCoverage.create(
                run,
                scenarios.values(),
                listEvents(WorkflowTraced.class).stream()
                        .map(record -> record.event().trace())
                        .toList());
    }

    private static Stream<TaskEvent<Event>> streamEvents(Stream<JudgedCell> cells) {
        return cells.map(JudgedCell::getCell)
                .flatMap(cell -> cell.getRecords().stream()
                        .map(record -> new TaskEvent<>(cell.findTaskNumber(), record.id(), record.event())));
    }

    /** Maps each planned experiment to whether a pass needs it. */
    Map<Experiment, Boolean> getPlannedExperiments() {
        Map<Experiment, Boolean> planned = new HashMap<>();
        for (TaskEvent<ExperimentsPlanned> record : listEvents(ExperimentsPlanned.class)) {

            record.event()
                    .experiments()
                    .forEach(experiment ->
                            planned.merge(experiment, record.event().required(), Boolean::logicalOr));
        }
        budget.ifPresent(coverage -> coverage.addSelectedExperiments(planned));
        scenarios
                .values()
                .forEach(scenario -> planned.merge(scenario.experiment(), scenario.required(), Boolean::logicalOr));
        if (run.replay() != null) {
            planned.put(run.replay(), true);
        }
        return planned;
    }

    void checkCoverage(Collection<ExperimentResult> results, Consumer<Finding> findings) {
        List<Finding> missingTraces = new ArrayList<>();
        if (run.replay() == null && run.profile().findExperiments().isPresent()) {
            checkTraces(results, missingTraces::add);
        }
        missingTraces.forEach(findings);
        if (missingTraces.isEmpty() && results.stream().noneMatch(ExperimentResult::isRequired)) {
            findings.accept(describeOmission("No experiment was planned."));
        }
        if (missingTraces.isEmpty()) {
            checkFilter(results).ifPresent(findings);
            checkPoints(results).ifPresent(findings);
        }
        if (run.replay() != null || ProfileStrength.isCertifying(run.profile())) {
            ClockCoverage.checkLibrary(results).ifPresent(findings);
            PowerLossCoverage.checkCertifyingRun(results).ifPresent(findings);
        }
        // A trace runs it once in any case, but only a planned experiment gets a further attempt.
        boolean isDispatchPlanned = getPlannedExperiments().containsKey(Trace.DISPATCHED_WORKFLOW);
        List<ExperimentResult> plannedResults = results.stream()
                .filter(result -> isDispatchPlanned || !result.experiment().equals(Trace.DISPATCHED_WORKFLOW))
                .toList();
        for (ExperimentResult result : plannedResults) {
            // The engine need not reach the points of an optional experiment, but noise must not prevent it.
            if (result.isRequired() ? !result.isCovered() : result.lacksUndisturbedAttempt()) {
                findings.accept(describeMiss(result).withExperiment(result.id()));
            }
        }
        for (ExperimentResult result : SurvivalCoverage.listMisses(plannedResults)) {
            Finding miss = describeMiss(result);
            String message = "On hosts that kept running through the quiet window: " + miss.message();
            findings.accept(new Finding(miss.reason(), null, message, miss.records())
                    .withTask(miss.task())
                    .withExperiment(result.id()));
        }
    }

    private static Optional<CellFailure> findCellFailure(TaskEvent<Event> record) {
        return switch (record.event()) {
            case CellStopped(String cause) ->
                Optional.of(new CellFailure(record, "A cell was stopped: " + Messages.abbreviateText(cause)));
            case PhaseAbandoned end ->
                Optional.of(new CellFailure(record, "An agent took no further job: " + end.cause() + "."));
            default -> Optional.empty();
        };
    }

    /** The scenarios run under any filter, so a mistyped one would otherwise give a pass. */
    private Optional<Finding> checkFilter(Collection<ExperimentResult> results) {
        return run.profile()
                .findExperiments()
                .filter(settings -> run.replay() == null && settings.filter() != null)
                .filter(settings ->
                        results.stream().map(ExperimentResult::experiment).noneMatch(settings.compileFilter()))
                .map(settings -> Finding.createForRun(
                        Reason.EXPERIMENT_NOT_LANDED,
                        "The profile's experiments.filter \"%s\" selected no experiment of this engine."
                                .formatted(settings.filter())));
    }

    /** Every version's planner has a fault for each point of the plain workflow, so this holds for any stored run. */
    private Optional<Finding> checkPoints(Collection<ExperimentResult> results) {
        if (run.profile()
                .findExperiments()
                .filter(Profile.Experiments::selectsAll)
                .isEmpty()) {
            return Optional.empty();
        }
        Experiment base = new Experiment(WorkflowShape.TWO_STEPS, Precondition.NONE, List.of());
        Set<Point> faultedPoints = results.stream()
                .map(ExperimentResult::experiment)
                .filter(experiment -> experiment.injections().size() == 1
                        && experiment.withInjections(List.of()).equals(base))
                .map(experiment -> experiment.injections().getFirst().point())
                .collect(Collectors.toSet());
        return listEvents(WorkflowTraced.class).stream()
                .map(record -> record.event().trace())
                .filter(trace -> trace.base().equals(base))
                .flatMap(trace -> trace.points().stream())
                .filter(point -> !faultedPoints.contains(point))
                .findFirst()
                .map(point -> describeOmission(
                        "No experiment was planned %s.".formatted(Messages.abbreviateText(point.describePoint()))));
    }

    private void checkTraces(Collection<ExperimentResult> results, Consumer<Finding> findings) {
        List<TaskEvent<TracesPlanned>> plans = listEvents(TracesPlanned.class);
        if (plans.isEmpty()) {
            findings.accept(describeOmission("No trace was planned."));
        }
        Set<Experiment> tracedBases = listTracedBases();
        Stream.concat(
                        plans.stream().flatMap(plan -> plan.event().bases().stream()),
                        budget.stream().flatMap(coverage -> coverage.listBases().stream()))
                .distinct()
                .filter(base -> !tracedBases.contains(base))
                .forEach(base -> checkMissingTrace(base, results).ifPresent(findings));
    }

    private Set<Experiment> listTracedBases() {
        return listEvents(WorkflowTraced.class).stream()
                .map(record -> record.event().trace().base())
                .collect(Collectors.toSet());
    }

    /** A fault whose undisturbed runs gave no trace only costs its pairs, which the certificate states. */
    private Optional<Finding> checkMissingTrace(Experiment base, Collection<ExperimentResult> results) {
        String message = "A trace is missing. " + base.describeExperiment();
        TaskEvent<TraceFailed> failure = listEvents(TraceFailed.class).stream()
                .filter(record -> record.event().base().equals(base))
                .findFirst()
                .orElse(null);
        if (failure == null) {
            return Optional.of(describeOmission(message));
        }
        List<ExperimentAttempt.Status> statuses = results.stream()
                .filter(result -> result.experiment().equals(base))
                .flatMap(result -> result.listCountedAttempts().stream())
                .map(entry -> entry.attempt().status())
                .toList();
        boolean isDisturbed = statuses.contains(ExperimentAttempt.Status.LAB_NOISE);
        if (!base.injections().isEmpty() && !statuses.isEmpty() && !isDisturbed) {
            return Optional.empty();
        }
        return Optional.of(failure.createFinding(
                isDisturbed ? Reason.EXPERIMENT_DISTURBED : Reason.EXPERIMENT_NOT_LANDED,
                message + " Cause: " + Messages.abbreviateText(failure.event().cause())));
    }

    private int countFailedTraces() {
        Set<Experiment> bases = listEvents(TraceFailed.class).stream()
                .map(failure -> failure.event().base())
                .collect(Collectors.toCollection(HashSet::new));
        bases.removeAll(listTracedBases());
        return bases.size();
    }

    private Finding describeMiss(ExperimentResult result) {
        String description = Messages.abbreviateText(result.experiment().describeExperiment());
        List<ExperimentResult.CellAttempt> counted = result.listCountedAttempts();
        List<ExperimentAttempt> attempts =
                counted.stream().map(ExperimentResult.CellAttempt::attempt).toList();
        if (attempts.isEmpty()) {
            return describeOmission("Experiment %s %s. %s"
                    .formatted(
                            result.id(),
                            result.attempts().isEmpty() ? "did not run" : "landed in no batch, and did not run alone",
                            description));
        }
        Optional<ExperimentAttempt> undisturbed = attempts.stream()
                .filter(attempt -> attempt.status() != ExperimentAttempt.Status.LAB_NOISE)
                .filter(attempt -> result.isRequired() || result.isDisturbed(attempt))
                .findFirst();
        Optional<Scenario> scenario = Optional.ofNullable(scenarios.get(result.experiment()));
        Integer task = counted.getFirst().cell().findTaskNumber();
        Reason engineReason = scenario.isPresent() ? Reason.SCENARIO_NOT_STAGED : Reason.EXPERIMENT_NOT_LANDED;
        return new Finding(
                        undisturbed.isPresent() ? engineReason : Reason.EXPERIMENT_DISTURBED,
                        null,
                        "Experiment %s landed in none of its %s attempts; in one, %s. %s"
                                .formatted(
                                        result.id()
                                                + scenario.map(named -> " (scenario " + named.name() + ")")
                                                        .orElse(""),
                                        attempts.size(),
                                        undisturbed.orElse(attempts.getFirst()).cause(),
                                        description),
                        counted.stream()
                                .filter(entry -> Objects.equals(entry.cell().findTaskNumber(), task))
                                .map(entry ->
                                        entry.attempt().records().getFirst().id())
                                .toList())
                .withTask(task);
    }

    /** An omission is the harness's, unless the engine failed in a cell. */
    private Finding describeOmission(String message) {
        return stop.map(failure -> failure.record()
                        .createFinding(Reason.EXPERIMENT_NOT_LANDED, message + " " + failure.description()))
                .orElseGet(() -> Finding.createForRun(Reason.PLAN_INCOMPLETE, message));
    }

    Coverage.Experiments countExperiments(Collection<ExperimentResult> results) {
        ToIntFunction<Predicate<ExperimentResult>> counter =
                condition -> (int) results.stream().filter(condition).count();
        List<Trace> traces = listEvents(WorkflowTraced.class).stream()
                .map(record -> record.event().trace())
                .filter(trace -> trace.base().injections().isEmpty())
                .toList();
        int batchedCount = counter.applyAsInt(ExperimentResult::hasLandedOnlyInBatches);
        return new Coverage.Experiments(
                cellCount,
                counter.applyAsInt(ExperimentResult::isRequired),
                counter.applyAsInt(result -> result.isRequired() && result.hasLanded()),
                counter.applyAsInt(result -> result.isRequired() && result.isCovered() && !result.hasLanded()),
                counter.applyAsInt(result -> !result.isRequired() && result.hasLanded()),
                counter.applyAsInt(result -> !result.isRequired() && !result.isCovered()),
                countFailedTraces(),
                null,
                (int) results.stream()
                        .flatMap(result -> result.listCountedAttempts().stream())
                        .filter(entry -> entry.attempt().needsRetry())
                        .count(),
                traces.stream().anyMatch(trace -> !trace.workflowVisible()),
                traces.stream().anyMatch(Trace::dispatchDiffers),
                DrainCoverage.isDrainUntested(results) ? true : null,
                ClockCoverage.listClockFaults(results),
                eventsByType.containsKey(FailoverSuspected.class)
                        ? listEvents(FailoverSuspected.class).size()
                        : null,
                PowerLossCoverage.countExperiments(results),
                batchedCount == 0 ? null : batchedCount,
                budget.map(coverage -> coverage.describeBudget(results)).orElse(null),
                sampleFailures(results));
    }

    private static Coverage.@Nullable Failures sampleFailures(Collection<ExperimentResult> results) {
        List<ExperimentFailure> failures = ExperimentFailure.sortByNovelty(results.stream()
                .flatMap(result -> result.findings().stream()
                        .map(finding -> new ExperimentFailure(result.experiment(), finding.reason()))
                        .filter(ExperimentFailure::isAgainstEngine)
                        .limit(1))
                .toList());
        return failures.isEmpty()
                ? null
                : new Coverage.Failures(
                        failures.size(),
                        failures.stream().limit(Finding.MAX_LISTED_COUNT).toList());
    }

    private <E extends Event> List<TaskEvent<E>> listEvents(Class<E> type) {
        return eventsByType.getOrDefault(type, List.of()).stream()
                .map(record -> new TaskEvent<>(record.task(), record.id(), type.cast(record.event())))
                .toList();
    }
}
