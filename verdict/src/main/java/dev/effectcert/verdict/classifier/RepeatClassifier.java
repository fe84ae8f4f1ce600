package dev.effectcert.verdict.classifier;

import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.RunEvent.ScenarioEnded;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.classifier.ownership.EngineTimeouts;
import dev.effectcert.verdict.classifier.ownership.Loss;
import dev.effectcert.verdict.classifier.ownership.OwnershipModel;
import dev.effectcert.verdict.classifier.ownership.Search;
import dev.effectcert.verdict.history.Recorded;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.text.Messages;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Decides whether a step's repeats are forbidden, unjustified, explained or undetermined. Thread-safe. */
public final class RepeatClassifier {
    private final RunHistory history;
    private final OwnershipModel model;
    private final OwnershipModel modelWithStepTimeout;

    /** {@code relaysDeliveries} is whether {@link #isRelayed} holds for any step of the run. */
    public RepeatClassifier(RunHistory history, boolean relaysDeliveries) {
        this.history = history;
        EngineTimeouts timeouts = EngineTimeouts.fromPlan(history.plan());
        model = new OwnershipModel(history, timeouts, relaysDeliveries);
        modelWithStepTimeout = new OwnershipModel(history, timeouts.withShortestStepTimeout(), relaysDeliveries);
    }

    /** Returns whether one host ran the body of {@code step}, and another was the first to send that execution. */
    public static boolean isRelayed(StepRecords step) {
        return step.getExecutions().stream()
                .anyMatch(execution ->
                        execution.attempts().getFirst().event().sender().host()
                                != execution.executor().host());
    }

    /** Returns the one finding about the repeats of {@code step}, if it has any. */
    public Optional<Finding> classifyStep(StepRecords step) {
        return step.hasRepeat() ? Optional.of(classifyRepeats(step)) : Optional.empty();
    }

    private Finding classifyRepeats(StepRecords step) {
        Guarantee guarantee = history.run().manifest().guarantee();
        if (guarantee != Guarantee.EFFECTIVELY_ONCE) {
            return createFinding(
                    step,
                    Reason.REPEATED_EFFECT,
                    "which " + Messages.formatConstant(guarantee) + " forbids",
                    List.of());
        }
        if (step.getAttempts().stream()
                        .map(attempt -> attempt.event().logicalId())
                        .distinct()
                        .count()
                > 1) {
            return createFinding(step, Reason.REPEATED_EFFECT, "under different logical ids", List.of());
        }
        return model.matchRepeats(step, Search.STRICT, type -> !type.isAvoidable())
                .or(() -> model.matchRepeats(step, Search.STRICT, _ -> true))
                .map(losses -> describeExplained(step, losses))
                .orElseGet(() -> describeUnexplained(step));
    }

    private Finding describeExplained(StepRecords step, List<Loss> losses) {
        String types = losses.stream()
                .map(loss -> Messages.formatConstant(loss.type()))
                .distinct()
                .collect(Collectors.joining(", "));
        boolean isAvoidable = losses.stream().anyMatch(loss -> loss.type().isAvoidable());
        String scenario = history.plan().getScenariosAndSpares().stream()
                .filter(candidate -> candidate.step() == step.getStep()
                        && history.log().listEvents(ScenarioEnded.class).stream()
                                .anyMatch(end -> end.event().scenario() == candidate.id()))
                .map(candidate -> "in scenario " + candidate.name() + ", ")
                .findFirst()
                .orElse("");
        return createFinding(
                step,
                isAvoidable ? Reason.AVOIDABLE_REPEAT : Reason.EXPLAINED_REPEAT,
                scenario + "explained by: " + types,
                losses.stream().map(Loss::record).toList());
    }

    private Finding describeUnexplained(StepRecords step) {
        String hint = history.run().manifest().timings().stepTimeout() == null
                        && modelWithStepTimeout
                                .matchRepeats(step, Search.STRICT, _ -> true)
                                .isPresent()
                ? "; timings.stepTimeout would permit this, if the engine runs a slow step again by design"
                : "";
        Optional<List<Loss>> possibleLosses = model.matchRepeats(step, Search.POSSIBLE_LOSSES, _ -> true)
                .or(() -> model.matchRepeats(step, Search.SLOW_EXECUTIONS, _ -> true));
        if (possibleLosses.isPresent()) {
            return createFinding(
                    step,
                    Reason.UNDETERMINED_REPEAT,
                    "and the records neither prove nor rule out a lost execution for each repeat" + hint,
                    possibleLosses.get().stream().map(Loss::record).toList());
        }
        Optional<Recorded<WorkflowCompleted>> completion = history.findCompletionOfStep(step.getStep())
                .filter(record -> step.getExecutions().stream()
                        .anyMatch(execution -> history.clocks().isBefore(record, execution.start())));
        return createFinding(
                step,
                Reason.UNJUSTIFIED_REPEAT,
                (completion.isPresent() ? "one of them after the workflow was reported complete, " : "")
                        + "with more repeats than executions that were lost before them" + hint,
                completion.stream().map(Recorded::id).toList());
    }

    /**
     * Numbers the effects by arrival, as the step's displayed history does. Cites the first two, then {@code context}, then
     * the others, since a finding keeps few records.
     */
    private Finding createFinding(StepRecords step, Reason reason, String circumstance, List<RecordId> context) {
        int agent = history.run()
                .getAgentOfGroup(
                        history.plan().getWorkflowOfStep(step.getStep()).group());
        Comparator<Recorded<Attempt>> displayOrder = Comparator.<Recorded<Attempt>>comparingLong(
                        attempt -> history.clocks().estimateTimeNs(attempt, agent))
                .thenComparing(Recorded::id);
        List<Recorded<Attempt>> effects = new ArrayList<>();
        step.getExecutions().forEach(execution -> effects.add(Collections.min(execution.attempts(), displayOrder)));
        effects.sort(displayOrder);
        List<RecordId> records = new ArrayList<>();
        effects.forEach(effect -> records.add(effect.id()));
        records.addAll(2, context);
        String predicate = "was witnessed as " + effects.size() + " distinct deliveries or executions, effect 1 from "
                + Messages.formatSender(effects.getFirst().event().sender()) + " and effect 2 from "
                + Messages.formatSender(effects.get(1).event().sender()) + ", " + circumstance;
        return Finding.createForStep(reason, step.getStep(), predicate, records);
    }
}
