package dev.effectcert.verdict.classifier;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.facts.Certainty;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.match.Matcher;
import dev.effectcert.verdict.model.EngineTimeouts;
import dev.effectcert.verdict.model.LossSearch;
import dev.effectcert.verdict.model.Match;
import dev.effectcert.verdict.model.Premises;
import dev.effectcert.verdict.model.Setting;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides what a missing effect in a completed workflow means. The judging thread owns it. */
public final class MissingEffectClassifier {
    private final RunHistory history;
    private final EngineTimeouts timeouts;
    private final IntPredicate isDrained;
    private final BitSet abandonedSteps = new BitSet();
    private final BitSet requiredSteps = new BitSet();
    private final Map<Integer, StepRecords> recordsByStep = new HashMap<>();

    /** The abandoned steps that the receiver provably failed. */
    private final BitSet failedSteps = new BitSet();

    /** The other abandoned steps that it may have failed, each with the reason of the doubt. */
    private final NavigableMap<Integer, Reason> doubtsByStep = new TreeMap<>();

    /** Created on demand, because only an at-most-once engine needs it. */
    private @Nullable WorkflowOwners owners;

    /**
     * Creates the classifier.
     *
     * @param isDrained whether an outbox would have sent the effect of a step. An engine may report completion before it empties
     *     its outbox, so only then is an effect proven lost
     */
    public MissingEffectClassifier(RunHistory history, IntPredicate isDrained) {
        this.history = history;
        timeouts = EngineTimeouts.fromPlan(history.plan());
        this.isDrained = isDrained;
        int stepCount = history.plan().getStepCount();

        history.log().listEvents(WorkflowCompleted.class).stream()
                .flatMap(completion -> completion.event().abandonedSteps().stream())
                .filter(step -> step >= 0 && step < stepCount)
                .forEach(abandonedSteps::set);
        abandonedSteps.stream()
                .forEach(step -> requiredSteps.set(Math.max(0, step - 1), Math.min(stepCount, step + 2)));
    }

    /** Returns the abandoned steps and their neighbors, all of which {@link #addStep} must see in order. */
    public BitSet getRequiredSteps() {
        return requiredSteps;
    }

    public void addStep(StepRecords step) {
        if (requiredSteps.get(step.getStep())) {
            recordsByStep.put(step.getStep(), step);
            addFailure(step);
        }
    }

    /** Returns a finding if {@code step} has no effect, and the guarantee does not allow that. */
    public Optional<Finding> classifyStep(int step) {
        if (history.steps().isDelivered(step)) {
            return Optional.empty();
        }
        PlannedWorkflow workflow = history.plan().getWorkflowOfStep(step);
        Recorded<WorkflowSubmitted> submission =
                history.log().findSubmission(workflow).orElse(null);
        Recorded<WorkflowCompleted> completion =
                history.log().findCompletion(workflow).orElse(null);
        if (submission == null || completion == null) {
            return Optional.empty();
        }
        List<RecordId> records = List.of(submission.id(), completion.id());
        Optional<Finding> violation = Optional.of(Finding.createForStep(
                getProvenReason(step),
                step,
                "has no effect, but workflow " + workflow.index() + " was reported complete",
                records));
        if (!abandonedSteps.get(step)) {
            return violation;
        }
        if (isPartOfReportedFailure(step)) {
            return Optional.empty();
        }
        if (history.run().manifest().guarantee() == Guarantee.AT_MOST_ONCE) {
            Recorded<?> opening = findOpening(workflow, step, submission);
            Recorded<?> end = findNextStart(workflow, step)
                    .filter(next -> !history.clocks().isBefore(next, opening))
                    .orElse(completion);
            violation = classifyAbandonment(getRecords(step), submission, opening, end, records);
        }
        return violation.map(finding -> findPossibleFailure(workflow, step, records)
                .filter(_ -> finding.reason() != Reason.HARNESS_STALLED)
                .orElse(finding));
    }

    /** Returns whether {@code step} was reported abandoned, and the receiver's failure of it or of another step allows that. */
    public boolean isPartOfReportedFailure(int step) {
        PlannedWorkflow workflow = history.plan().getWorkflowOfStep(step);
        return abandonedSteps.get(step)
                && failedSteps.get(workflow.firstStep(), workflow.firstStep() + workflow.stepCount()).stream()
                        .anyMatch(index -> isEndedBy(workflow, step, workflow.firstStep() + index));
    }

    private Optional<Finding> findPossibleFailure(PlannedWorkflow workflow, int step, List<RecordId> records) {
        return doubtsByStep
                .subMap(workflow.firstStep(), workflow.firstStep() + workflow.stepCount())
                .entrySet()
                .stream()
                .filter(doubt -> isEndedBy(workflow, step, doubt.getKey()))
                .min(Map.Entry.comparingByValue())
                .map(doubt -> Finding.createForStep(
                        doubt.getValue(),
                        step,
                        "was abandoned without an effect, and the attempts of step " + doubt.getKey()
                                + " may have had no ack in time",
                        records));
    }

    /** Under any guarantee, a step that the receiver failed may end its workflow, with its siblings and later steps. */
    private static boolean isEndedBy(PlannedWorkflow workflow, int step, int failedStep) {
        return failedStep <= step || workflow.getDependencies(failedStep).equals(workflow.getDependencies(step));
    }

    private void addFailure(StepRecords records) {
        int step = records.getStep();
        PlannedWorkflow workflow = history.plan().getWorkflowOfStep(step);
        Recorded<?> submission = history.log().findSubmission(workflow).orElse(null);
        Recorded<?> completion = history.log().findCompletion(workflow).orElse(null);
        if (!abandonedSteps.get(step) || submission == null || completion == null) {
            return;
        }
        DeliveryFailures failures = new DeliveryFailures(history, timeouts, records, completion);
        if (failures.isProven()) {
            failedSteps.set(step);
            return;
        }
        List<Sender> senders = Stream.concat(
                        records.listEvents(GateEntered.class).stream()
                                .map(entry -> entry.event().sender()),
                        records.getAttempts().stream()
                                .map(attempt -> attempt.event().sender()))
                .distinct()
                .toList();
        StepRecords previous = step == workflow.firstStep() ? null : getRecords(step - 1);
        // The doubt of the first of several abandoned steps covers the others.
        if (senders.isEmpty() && (previous == null || !abandonedSteps.get(step - 1))) {
            senders = history.incarnations().listAll();
        }
        failures.findDoubt(findOpening(workflow, step, submission), previous, senders)
                .ifPresent(reason -> doubtsByStep.put(step, reason));
    }

    /** Returns a record before which the abandoned {@code step} cannot have begun. */
    private Recorded<?> findOpening(PlannedWorkflow workflow, int step, Recorded<?> submission) {
        return findFirstAttempt(workflow, abandonedSteps.previousClearBit(step)).orElse(submission);
    }

    private Optional<Finding> classifyAbandonment(
            StepRecords step, Recorded<?> submission, Recorded<?> opening, Recorded<?> end, List<RecordId> records) {
        if (owners == null) {
            owners = new WorkflowOwners(history);
        }
        LossSearch proofSearch = new LossSearch(history, step, Premises.createProven(history.plan()));
        Predicate<Sender> isCandidate = owners.selectCandidates(step, opening);
        if (proofSearch.matchAbandonment(opening, end, isCandidate) instanceof Matcher.Assignment) {
            return Optional.empty();
        }
        String predicate = "was abandoned without an effect, and no execution of it is known to have been lost";
        LossSearch doubtSearch = new LossSearch(history, step, Premises.createPossible(history.plan()));
        // An earlier effect that was sent late does not bound a step that had already begun.
        boolean beganEarlier = step.listEvents(GateEntered.class).stream()
                .anyMatch(entry -> history.clocks().isBefore(entry, opening));
        return Optional.of(
                switch (doubtSearch.matchAbandonment(beganEarlier ? submission : opening, end, _ -> true)) {
                    case Matcher.Assignment(Match match) ->
                        Finding.createForStep(
                                match.labNoise().isPresent() ? Reason.HARNESS_STALLED : Reason.UNDETERMINED_LOSS,
                                step.getStep(),
                                predicate + ", but "
                                        + findOmission(step, opening, end, isCandidate)
                                                .orElseGet(() -> match.formatDescription(Certainty.POSSIBLE)),
                                Stream.concat(records.stream(), match.listRecords().stream())
                                        .toList());
                    case Matcher.Undecided() ->
                        Finding.createForStep(
                                Reason.UNDETERMINED_LOSS,
                                step.getStep(),
                                predicate + ", but it has too many records to try every loss",
                                records);
                    case Matcher.Counterexample<Match> _ ->
                        Finding.createForStep(getProvenReason(step.getStep()), step.getStep(), predicate, records);
                });
    }

    private Reason getProvenReason(int step) {
        return isDrained.test(step) ? Reason.LOST_EFFECT : Reason.UNDETERMINED_LOSS;
    }

    /** Describes the loss that would be proven if the manifest declared a setting that it omits. */
    private Optional<String> findOmission(
            StepRecords step, Recorded<?> opening, Recorded<?> end, Predicate<Sender> isCandidate) {
        for (Setting setting : Setting.listOmitted(history.run().manifest())) {
            LossSearch search = new LossSearch(history, step, Premises.createDeclaring(history.plan(), setting));
            if (search.matchAbandonment(opening, end, isCandidate) instanceof Matcher.Assignment(Match match)) {
                return Optional.of(setting.formatAdvice(match));
            }
        }
        return Optional.empty();
    }

    private StepRecords getRecords(int step) {
        return Objects.requireNonNull(recordsByStep.get(step));
    }

    /** A body can enqueue the next step, so only a step that never reached its gate was abandoned before that one began. */
    private Optional<Recorded<?>> findNextStart(PlannedWorkflow workflow, int step) {
        int nextStep = abandonedSteps.nextClearBit(step);
        return findFirstAttempt(workflow, nextStep)
                .map(attempt -> getRecords(nextStep)
                        .findEvent(
                                GateEntered.class,
                                _ -> getRecords(step)
                                        .listEvents(GateEntered.class)
                                        .isEmpty())
                        .<Recorded<?>>map(entry -> entry)
                        .orElse(attempt));
    }

    /** In a branched workflow, adjacent steps need not run in order. */
    private Optional<Recorded<?>> findFirstAttempt(PlannedWorkflow workflow, int step) {
        return Optional.ofNullable(recordsByStep.get(step))
                .filter(_ -> !workflow.branched()
                        && history.plan().getWorkflowOfStep(step).equals(workflow))
                .flatMap(records -> records.getAttempts().stream().findFirst());
    }
}
