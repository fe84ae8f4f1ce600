package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.CellEvent.CellStopped;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentsPlanned;
import dev.effectcert.evidence.event.ExperimentEvent.TraceFailed;
import dev.effectcert.evidence.event.ExperimentEvent.TracesPlanned;
import dev.effectcert.evidence.event.ExperimentEvent.WorkflowTraced;
import dev.effectcert.evidence.event.RunEvent.AgentDropped;
import dev.effectcert.evidence.event.RunEvent.PhaseAbandoned;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.ProfileStrength;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.text.Messages;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks that every workflow was traced and that every required experiment landed. */
final class CoverageChecker {
    private final RunDescription run;
    private final Map<Experiment, Scenario> scenarios;
    private final int cellCount;
    private final Map<Class<?>, List<EvidenceRecord>> recordsByType;
    private final List<Recorded<AgentDropped>> drops;

    /** Why the engine's cells could not take all jobs. */
    private record CellFailure(RecordId record, String description) {}

    CoverageChecker(RunDescription run, Map<Experiment, Scenario> scenarios, List<CellEvidence> cells) {
        this.run = run;
        this.scenarios = scenarios;
        cellCount = cells.size();
        recordsByType = cells.stream()
                .flatMap(cell -> cell.getRecords().stream())
                .collect(Collectors.groupingBy(record -> record.event().getClass()));
        drops = listEvents(AgentDropped.class).stream().distinct().toList();
    }

    boolean isDropped(int agent) {
        return RunHistory.isDropped(run, drops, agent);
    }

    /** Maps each planned experiment to whether a pass needs it. */
    Map<Experiment, Boolean> getPlannedExperiments() {
        Map<Experiment, Boolean> planned = new HashMap<>();
        for (Recorded<ExperimentsPlanned> record : listEvents(ExperimentsPlanned.class)) {

            record.event()
                    .experiments()
                    .forEach(experiment ->
                            planned.merge(experiment, record.event().required(), Boolean::logicalOr));
        }
        scenarios
                .values()
                .forEach(scenario -> planned.merge(scenario.experiment(), scenario.required(), Boolean::logicalOr));
        if (run.replay() != null) {
            planned.put(run.replay(), true);
        }
        return planned;
    }

    void checkCoverage(Collection<ExperimentResult> results, Consumer<Finding> findings) {
        Optional<CellFailure> stop = findCellFailure();
        List<Finding> missingTraces = new ArrayList<>();
        if (run.replay() == null && run.profile().findExperiments().isPresent()) {
            checkTraces(results, stop, missingTraces::add);
        }
        missingTraces.forEach(findings);
        if (missingTraces.isEmpty() && results.stream().noneMatch(ExperimentResult::isRequired)) {
            findings.accept(describeOmission("No experiment was planned.", stop));
        }
        if (missingTraces.isEmpty()) {
            checkFilter(results).ifPresent(findings);
            checkPoints(results, stop).ifPresent(findings);
        }
        if (run.replay() != null || ProfileStrength.isCertifying(run.profile())) {
            ClockCoverage.checkLibrary(results).ifPresent(findings);
        }
        for (ExperimentResult result : results) {
            // The engine need not reach the points of an optional experiment, but noise must not prevent it.
            if (result.isRequired() ? !result.isCovered() : result.lacksUndisturbedAttempt()) {
                findings.accept(describeMiss(result, stop).withExperiment(result.id()));
            }
        }
        for (ExperimentResult result : SurvivalCoverage.listMisses(results)) {
            Finding miss = describeMiss(result, stop);
            String message = "On hosts that kept running through the quiet window: " + miss.message();
            findings.accept(new Finding(miss.reason(), null, message, miss.records()).withExperiment(result.id()));
        }
    }

    private Optional<CellFailure> findCellFailure() {
        return Stream.concat(
                        listEvents(CellStopped.class).stream()
                                .map(stop -> new CellFailure(
                                        stop.id(),
                                        "A cell was stopped: "
                                                + Messages.abbreviateText(
                                                        stop.event().cause()))),
                        listEvents(PhaseAbandoned.class).stream()
                                .map(end -> new CellFailure(
                                        end.id(),
                                        "An agent took no further job: "
                                                + end.event().cause() + ".")))
                .findFirst();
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
    private Optional<Finding> checkPoints(Collection<ExperimentResult> results, Optional<CellFailure> stop) {
        if (run.profile()
                .findExperiments()
                .filter(settings -> settings.filter() == null && settings.samplePercent() == 100)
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
                .filter(record -> record.getAgent() == 0)
                .map(record -> record.event().trace())
                .filter(trace -> trace.base().equals(base))
                .flatMap(trace -> trace.points().stream())
                .filter(point -> !faultedPoints.contains(point))
                .findFirst()
                .map(point -> describeOmission(
                        "No experiment was planned %s.".formatted(Messages.abbreviateText(point.describePoint())),
                        stop));
    }

    private void checkTraces(
            Collection<ExperimentResult> results, Optional<CellFailure> stop, Consumer<Finding> findings) {
        List<Recorded<TracesPlanned>> plans = listEvents(TracesPlanned.class).stream()
                .filter(plan -> !isDropped(plan.getAgent()))
                .toList();
        List<Recorded<WorkflowTraced>> traces = listEvents(WorkflowTraced.class);
        if (plans.isEmpty()) {
            findings.accept(describeOmission("No trace was planned.", stop));
        }
        for (Recorded<TracesPlanned> plan : plans) {
            for (Experiment base : plan.event().bases()) {
                if (traces.stream()
                        .noneMatch(trace -> trace.getAgent() == plan.getAgent()
                                && trace.event().trace().base().equals(base))) {
                    checkMissingTrace(base, results, stop).ifPresent(findings);
                }
            }
        }
    }

    /** A fault whose undisturbed runs gave no trace only costs its pairs, which the certificate states. */
    private Optional<Finding> checkMissingTrace(
            Experiment base, Collection<ExperimentResult> results, Optional<CellFailure> stop) {
        String message = "A trace is missing. " + base.describeExperiment();
        Recorded<TraceFailed> failure = listEvents(TraceFailed.class).stream()
                .filter(record -> record.event().base().equals(base))
                .findFirst()
                .orElse(null);
        if (failure == null) {
            return Optional.of(describeOmission(message, stop));
        }
        List<ExperimentAttempt.Status> statuses = results.stream()
                .filter(result -> result.experiment().equals(base))
                .flatMap(result -> result.attempts().stream())
                .map(entry -> entry.attempt().status())
                .toList();
        boolean isDisturbed = statuses.contains(ExperimentAttempt.Status.LAB_NOISE);
        if (!base.injections().isEmpty() && !statuses.isEmpty() && !isDisturbed) {
            return Optional.empty();
        }
        return Optional.of(Finding.createForRun(
                isDisturbed ? Reason.EXPERIMENT_DISTURBED : Reason.EXPERIMENT_NOT_LANDED,
                message + " Cause: " + Messages.abbreviateText(failure.event().cause()),
                failure.id()));
    }

    private int countFailedTraces() {
        Set<Experiment> bases = listEvents(TraceFailed.class).stream()
                .map(failure -> failure.event().base())
                .collect(Collectors.toCollection(HashSet::new));
        listEvents(WorkflowTraced.class)
                .forEach(trace -> bases.remove(trace.event().trace().base()));
        return bases.size();
    }

    private Finding describeMiss(ExperimentResult result, Optional<CellFailure> stop) {
        String description = Messages.abbreviateText(result.experiment().describeExperiment());
        List<ExperimentAttempt> attempts = result.attempts().stream()
                .map(ExperimentResult.CellAttempt::attempt)
                .toList();
        if (attempts.isEmpty()) {
            return describeOmission("Experiment %s did not run. %s".formatted(result.id(), description), stop);
        }
        Optional<ExperimentAttempt> undisturbed = attempts.stream()
                .filter(attempt -> attempt.status() != ExperimentAttempt.Status.LAB_NOISE)
                .filter(attempt -> result.isRequired() || result.isDisturbed(attempt))
                .findFirst();
        Optional<Scenario> scenario = Optional.ofNullable(scenarios.get(result.experiment()));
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
                attempts.stream()
                        .map(attempt -> attempt.records().getFirst().id())
                        .toList());
    }

    /** An omission is the harness's, unless the engine failed in a cell. */
    private static Finding describeOmission(String message, Optional<CellFailure> stop) {
        return stop.map(failure -> Finding.createForRun(
                        Reason.EXPERIMENT_NOT_LANDED, message + " " + failure.description(), failure.record()))
                .orElseGet(() -> Finding.createForRun(Reason.PLAN_INCOMPLETE, message));
    }

    Coverage.Experiments countExperiments(Collection<ExperimentResult> results) {
        ToIntFunction<Predicate<ExperimentResult>> counter =
                condition -> (int) results.stream().filter(condition).count();
        List<Trace> traces = listEvents(WorkflowTraced.class).stream()
                .map(record -> record.event().trace())
                .filter(trace -> trace.base().injections().isEmpty())
                .toList();
        return new Coverage.Experiments(
                cellCount,
                counter.applyAsInt(ExperimentResult::isRequired),
                counter.applyAsInt(result -> result.isRequired() && result.hasLanded()),
                counter.applyAsInt(result -> result.isRequired() && result.isCovered() && !result.hasLanded()),
                counter.applyAsInt(result -> !result.isRequired() && result.hasLanded()),
                counter.applyAsInt(result -> !result.isRequired() && !result.isCovered()),
                countFailedTraces(),
                (int) drops.stream().map(Recorded::event).distinct().count(),
                (int) results.stream()
                        .flatMap(result -> result.attempts().stream())
                        .filter(entry -> entry.attempt().needsRetry())
                        .count(),
                traces.stream().anyMatch(trace -> !trace.workflowVisible()),
                traces.stream().anyMatch(Trace::dispatchDiffers),
                DrainCoverage.isDrainUntested(results) ? true : null,
                ClockCoverage.listClockFaults(results));
    }

    private <E extends Event> List<Recorded<E>> listEvents(Class<E> type) {
        return recordsByType.getOrDefault(type, List.of()).stream()
                .map(record -> new Recorded<>(record.id(), record.timeNs(), type.cast(record.event())))
                .toList();
    }
}
