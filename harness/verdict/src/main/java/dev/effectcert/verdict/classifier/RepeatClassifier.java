package dev.effectcert.verdict.classifier;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.facts.Certainty;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.match.Matcher;
import dev.effectcert.verdict.model.EngineTimeouts;
import dev.effectcert.verdict.model.EngineTraits;
import dev.effectcert.verdict.model.LossSearch;
import dev.effectcert.verdict.model.Match;
import dev.effectcert.verdict.model.Premises;
import dev.effectcert.verdict.model.Rule;
import dev.effectcert.verdict.model.Setting;
import dev.effectcert.verdict.text.Messages;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Decides whether a step's repeats are forbidden, unjustified, explained or undetermined. Thread-safe. */
public final class RepeatClassifier {
    private static final int MAX_NAMED_EFFECTS = 16;

    private final RunHistory history;
    private final TimingHints hints;
    private final EngineTraits traits;
    private final Premises provenPremises;
    private final Premises possiblePremises;

    public RepeatClassifier(RunHistory history) {
        this.history = history;
        hints = new TimingHints(history, EngineTimeouts.fromPlan(history.plan()));
        provenPremises = Premises.createProven(history.plan());
        possiblePremises = Premises.createPossible(history.plan());
        traits = history.run().manifest().guarantee() == Guarantee.EFFECTIVELY_ONCE
                ? EngineTraits.fromHistory(history)
                : new EngineTraits(false, false, false, 0);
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
        if (matchRepeats(step, provenPremises) instanceof Matcher.Assignment(Match match)) {
            return describeExplained(step, match);
        }
        return switch (matchRepeats(step, possiblePremises)) {
            case Matcher.Assignment(Match match) -> describeDoubt(step, match);
            case Matcher.Undecided() ->
                createFinding(
                        step,
                        Reason.UNDETERMINED_REPEAT,
                        "and the step has too many executions to try every order",
                        List.of());
            case Matcher.Counterexample(int lossCount) -> describeUnjustified(step, lossCount);
        };
    }

    private Matcher.Result<Match> matchRepeats(StepRecords step, Premises premises) {
        return new LossSearch(history, step, premises).matchRepeats(traits);
    }

    /** The lab's own noise comes first, since another run can remove it. */
    private Finding describeDoubt(StepRecords step, Match match) {
        Optional<Finding> omission = findOmittedSetting(step);
        if (omission.isPresent()
                && matchRepeats(step, Premises.createNoisy(history.plan()))
                        instanceof Matcher.Assignment(Match noisyMatch)
                && noisyMatch.labNoise().isPresent()) {
            return describeUndetermined(step, noisyMatch);
        }
        return omission.orElseGet(() -> describeUndetermined(step, match));
    }

    private Optional<Finding> findOmittedSetting(StepRecords step) {
        for (Setting setting : Setting.listOmitted(history.run().manifest())) {
            Premises declaring = Premises.createDeclaring(history.plan(), setting);
            if (matchRepeats(step, declaring) instanceof Matcher.Assignment(Match match)
                    && explainsLaterTicks(step, declaring)) {
                return Optional.of(createFinding(
                        step, Reason.UNDECLARED_SETTING, "and " + setting.formatAdvice(match), match.listRecords()));
            }
        }
        return Optional.empty();
    }

    /** One defect repeats many ticks, and a setting that explains only the first of them is not its cause. */
    private boolean explainsLaterTicks(StepRecords step, Premises declaring) {
        PlannedWorkflow workflow = history.plan().getWorkflowOfStep(step.getStep());
        return !workflow.isSchedule()
                || history.sample()
                        .streamRetainedSteps(
                                history,
                                IntStream.range(step.getStep() + 1, workflow.firstStep() + workflow.stepCount()))
                        .filter(StepRecords::hasRepeat)
                        .allMatch(tick -> matchRepeats(tick, declaring) instanceof Matcher.Assignment);
    }

    /** Returns whether the repeats of {@code step} are explained only because it may have been claimed before it was due. */
    public boolean needsClaimAhead(StepRecords step) {
        return step.hasRepeat()
                && matchRepeats(step, provenPremises) instanceof Matcher.Assignment(Match match)
                && match.losses().stream().noneMatch(loss -> loss.type().rule() == Rule.STEP_TIMEOUT)
                && !(matchRepeats(step, provenPremises.withoutClaimsAhead()) instanceof Matcher.Assignment);
    }

    private Finding describeExplained(StepRecords step, Match match) {
        boolean isAvoidable =
                match.losses().stream().anyMatch(loss -> loss.type().isAvoidable());
        return createFinding(
                step,
                isAvoidable ? Reason.AVOIDABLE_REPEAT : Reason.EXPLAINED_REPEAT,
                "because " + match.formatDescription(Certainty.PROVEN),
                match.listRecords());
    }

    private Finding describeUndetermined(StepRecords step, Match match) {
        return createFinding(
                step,
                match.labNoise().isPresent() ? Reason.REPEAT_DURING_LAB_NOISE : Reason.UNDETERMINED_REPEAT,
                "and no loss is proven to lie between their claims, but " + match.formatDescription(Certainty.POSSIBLE)
                        + hints.formatEarlyTakeover(step),
                match.listRecords());
    }

    private Finding describeUnjustified(StepRecords step, int lossCount) {
        Optional<Recorded<WorkflowCompleted>> completion = history.findCompletionOfStep(step.getStep())
                .filter(record -> step.getExecutions().stream()
                        .anyMatch(execution -> history.clocks().isBefore(record, execution.start())));
        return createFinding(
                step,
                Reason.UNJUSTIFIED_REPEAT,
                (completion.isPresent() ? "one of them after the workflow was reported complete, " : "")
                        + "with more repeats than executions that were lost before them"
                        + (lossCount > 0 ? ", which were at most " + lossCount : "")
                        + hints.formatStepTimeout(step) + hints.formatEarlyTakeover(step),
                completion.stream().map(Recorded::id).toList());
    }

    /**
     * Numbers the effects by their start, as the step's displayed history does. Cites the first two, then {@code context}, then
     * the others, since a finding keeps few records.
     */
    private Finding createFinding(StepRecords step, Reason reason, String circumstance, List<RecordId> context) {
        int agent = history.run()
                .getAgentOfGroup(
                        history.plan().getWorkflowOfStep(step.getStep()).group());
        Comparator<Recorded<?>> displayOrder = Comparator.<Recorded<?>>comparingLong(
                        record -> history.clocks().estimateTimeNs(record, agent))
                .thenComparing(Recorded::id);
        List<Recorded<Attempt>> effects = step.getExecutions().stream()
                .sorted(Comparator.comparing(
                        execution -> execution.start().event() instanceof GateEntered
                                ? execution.start()
                                : Collections.min(execution.attempts(), displayOrder),
                        displayOrder))
                .map(execution -> Collections.min(execution.attempts(), displayOrder))
                .toList();
        List<RecordId> records = new ArrayList<>();
        effects.forEach(effect -> records.add(effect.id()));
        records.addAll(2, context);
        String predicate = "was witnessed as " + effects.size() + " distinct deliveries or executions, "
                + formatEffects(effects) + ", " + circumstance;
        return Finding.createForStep(reason, step.getStep(), predicate, records);
    }

    private static String formatEffects(List<Recorded<Attempt>> effects) {
        List<String> clauses = new ArrayList<>();
        for (int index = 0; index < Math.min(effects.size(), MAX_NAMED_EFFECTS); index++) {
            clauses.add("effect " + (index + 1) + " from "
                    + Messages.formatSender(effects.get(index).event().sender()));
        }
        String last = effects.size() > MAX_NAMED_EFFECTS
                ? (effects.size() - MAX_NAMED_EFFECTS) + " more"
                : clauses.removeLast();
        return String.join(", ", clauses) + " and " + last;
    }
}
