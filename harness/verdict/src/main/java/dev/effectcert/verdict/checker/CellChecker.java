package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.CellEvent.CellStopped;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.classifier.MissingEffectClassifier;
import dev.effectcert.verdict.classifier.RepeatClassifier;
import dev.effectcert.verdict.history.Completeness;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepReader;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.result.HarnessStalls;
import dev.effectcert.verdict.result.RetainedFinding;
import dev.effectcert.verdict.text.Messages;
import dev.effectcert.verdict.timeline.AgentActivity;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the steps of one cell, with the checkers of the main deployment. The controls, the races and the completeness
 * of the evidence are checked for the whole run only. Confined to one thread.
 */
public final class CellChecker {
    /** A cell may stay idle, and may declare a workflow that it does not need. Its coverage is judged by experiment. */
    private static final Set<Reason> RUN_WIDE_REASONS = Set.of(Reason.NOTHING_DELIVERED, Reason.PLAN_INCOMPLETE);

    private final CellEvidence cell;
    private final RunHistory history;
    private final EffectCounter effects;

    private final RecoveryTallies tallies;
    private final Finality finality;
    private final MissingEffectClassifier missingEffects;
    private final Map<Requirement, Checker> checkers = new EnumMap<>(Requirement.class);

    /** These assume that nothing else has disturbed an owner at its gate, which another experiment may have. */
    private final Map<Requirement, Checker> scenarioCheckers = new EnumMap<>(Requirement.class);

    public CellChecker(CellEvidence cell, AgentActivity activity) {
        this.cell = cell;
        history = RunHistory.scanEvidence(cell, cell.getPlan());
        effects = new EffectCounter(history);

        tallies = new RecoveryTallies(history);
        List<Finding> quietViolations = listQuietViolations(history);
        finality =
                new Finality(history, Completeness.createForCell(history, cell.getAgent(), activity), quietViolations);
        missingEffects = new MissingEffectClassifier(history, finality::isDrained);
        checkers.put(
                Requirement.DELIVERY_WORKS,
                new CompositeChecker(
                        new DeliveryWorksChecker(history, effects, missingEffects), new GateChecker(history)));
        checkers.put(
                Requirement.STABLE_IDENTITY,
                new CompositeChecker(new StableIdentityChecker(effects), new ExecutionIdChecker(history)));
        checkers.put(Requirement.NO_LOST_EFFECT, new NoLostEffectChecker(history, missingEffects));
        checkers.put(Requirement.CRASH_RECOVERY, new SurvivorChecker(history));
        checkers.put(Requirement.BOUNDED_REDELIVERY, new BoundedRedeliveryChecker(history, effects, quietViolations));
        scenarioCheckers.put(Requirement.CRASH_RECOVERY, new TakeoverChecker(history));
        scenarioCheckers.put(Requirement.PAUSE_RECOVERY, new OwnershipKindChecker(history, tallies.getFaults()));
        scenarioCheckers.put(Requirement.PARALLEL_BRANCHES, tallies.getBranches());
    }

    /** Only a cell that was given work can send anything. */
    private static List<Finding> listQuietViolations(RunHistory history) {
        if (history.log().listEvents(WorkflowSubmitted.class).isEmpty()) {
            return List.of();
        }
        return history.log().listEvents(CellStopped.class).stream()
                .findFirst()
                .map(stop -> List.of(Finding.createForRun(
                        Reason.PROCESS_FAILED,
                        "The cell ended before its quiet window, because "
                                + Messages.abbreviateLines(stop.event().cause()),
                        stop.id())))
                // A violation without records is a missing seal, and the view of a cell has no other agent's seal.
                .orElseGet(() -> new QuietWindow(history, /* isCell= */ true)
                        .listViolations().stream()
                                .filter(violation -> !violation.records().isEmpty())
                                .toList());
    }

    /** Passes every finding to {@code listener}, with the cell's own indexes. */
    public void runCheckers(IntPredicate isScenarioStep, Consumer<RetainedFinding> listener) {
        int stepCount = history.plan().getStepCount();
        List<StepRecords> steps = new ArrayList<>();
        new StepReader(cell, history, IntStream.range(0, stepCount), Integer.MAX_VALUE)
                .readSteps(stepCount, Function.identity(), steps::add);

        RepeatClassifier repeats = new RepeatClassifier(history);
        for (StepRecords step : steps) {
            effects.addStep(step);
            missingEffects.addStep(step);
            if (Closing.runsOnFakedMonotonicClocks(history, step.getStep())) {
                continue;
            }
            Optional<Finding> repeat = repeats.classifyStep(step);
            repeat.ifPresent(createConsumer(Requirement.SINGLE_EFFECT, step, listener));
            checkers.forEach((requirement, checker) ->
                    checker.checkStep(step, repeat, createConsumer(requirement, step, listener)));
            if (isScenarioStep.test(step.getStep())) {
                tallies.addStep(step);
                scenarioCheckers.forEach((requirement, checker) ->
                        checker.checkStep(step, repeat, createConsumer(requirement, step, listener)));
            }
        }
        checkers.forEach((requirement, checker) -> checker.checkRun(createConsumer(requirement, null, listener)));
    }

    public boolean hasLongStall() {
        return HarnessStalls.findLongStall(history).isPresent();
    }

    public RecoveryTallies getTallies() {
        return tallies;
    }

    public long countAbandonedSteps() {
        return CheckerSuite.countAbandonedSteps(history);
    }

    private Consumer<Finding> createConsumer(
            Requirement requirement, @Nullable StepRecords step, Consumer<RetainedFinding> listener) {
        return finding -> {
            if (!RUN_WIDE_REASONS.contains(finding.reason())) {
                listener.accept(
                        step == null
                                ? finality.classifyFinding(requirement, finding)
                                : finality.classifyFinding(requirement, finding, step));
            }
        };
    }
}
