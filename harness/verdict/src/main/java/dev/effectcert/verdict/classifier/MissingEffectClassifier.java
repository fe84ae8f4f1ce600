package dev.effectcert.verdict.classifier;

import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.classifier.ownership.Certainty;
import dev.effectcert.verdict.classifier.ownership.EngineTimeouts;
import dev.effectcert.verdict.classifier.ownership.LossMatcher;
import dev.effectcert.verdict.history.Recorded;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Decides what a missing effect in a completed workflow means. The judging thread owns it. */
public final class MissingEffectClassifier {
    private final RunHistory history;
    private final EngineTimeouts timeouts;
    private final Reason provenReason;
    private final BitSet abandonedSteps = new BitSet();
    /** The abandoned steps that the receiver failed. */
    private final BitSet failedSteps = new BitSet();

    private final BitSet requiredSteps = new BitSet();
    private final Map<Integer, StepRecords> recordsByStep = new HashMap<>();

    /**
     * Creates the classifier.
     *
     * @param isDrained whether the run ended with a full quiet window. An engine may report completion before it empties
     *     its outbox, so only then is an effect proven lost
     */
    public MissingEffectClassifier(RunHistory history, boolean isDrained) {
        this.history = history;
        timeouts = EngineTimeouts.fromPlan(history.plan());
        provenReason = isDrained ? Reason.LOST_EFFECT : Reason.UNDETERMINED_LOSS;
        int stepCount = history.plan().getStepCount();

        history.log().listEvents(WorkflowCompleted.class).stream()
                .flatMap(completion -> completion.event().abandonedSteps().stream())
                .filter(step -> step >= 0 && step < stepCount)
                .forEach(abandonedSteps::set);
        abandonedSteps.stream()
                .forEach(step -> requiredSteps.set(Math.max(0, step - 1), Math.min(stepCount, step + 2)));
    }

    /** Returns the abandoned steps and their neighbors, all of which {@link #addStep} must see. */
    public BitSet getRequiredSteps() {
        return requiredSteps;
    }

    public void addStep(StepRecords step) {
        if (requiredSteps.get(step.getStep())) {
            recordsByStep.put(step.getStep(), step);
            failedSteps.set(step.getStep(), abandonedSteps.get(step.getStep()) && hasReceiverFailed(step));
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
        if (abandonedSteps.get(step) && isPartOfReportedFailure(workflow, step)) {
            return Optional.empty();
        }
        if (!abandonedSteps.get(step) || history.run().manifest().guarantee() != Guarantee.AT_MOST_ONCE) {
            return Optional.of(Finding.createForStep(
                    provenReason,
                    step,
                    "has no effect, but workflow " + workflow.index() + " was reported complete",
                    records));
        }
        Recorded<?> opening = findFirstAttempt(workflow, abandonedSteps.previousClearBit(step))
                .orElse(submission);
        Recorded<?> end = findFirstAttempt(workflow, abandonedSteps.nextClearBit(step))
                .filter(next -> !history.clocks().isBefore(next, opening))
                .orElse(completion);
        return classifyAbandonment(getRecords(step), opening, end, records);
    }

    /** Under any guarantee, a step that the receiver failed may end its workflow, with its siblings and later steps. */
    private boolean isPartOfReportedFailure(PlannedWorkflow workflow, int step) {
        return failedSteps.get(workflow.firstStep(), workflow.firstStep() + workflow.stepCount()).stream()
                .map(index -> workflow.firstStep() + index)
                .anyMatch(failed ->
                        failed <= step || workflow.getDependencies(failed).equals(workflow.getDependencies(step)));
    }

    /** A crash leaves one attempt without an ack, so only a second one shows that the engine retried and gave up. */
    private boolean hasReceiverFailed(StepRecords step) {
        // Only a staged fault withholds acks. Under load, a timeout and a crash could look the same.
        boolean isStaged =
                history.plan().getWorkflowOfStep(step.getStep()).purpose() == PlannedWorkflow.Purpose.SCENARIO;
        long unacknowledgedCount = step.listEvents(AckAnomaly.class).stream()
                .filter(anomaly -> anomaly.event().outcome() != AckOutcome.LATE)
                .count();
        return !step.listEvents(AttemptRefused.class).isEmpty()
                || (isStaged
                        && step.getAttempts().size() > 1
                        && unacknowledgedCount >= step.getAttempts().size());
    }

    private Optional<Finding> classifyAbandonment(
            StepRecords step, Recorded<?> opening, Recorded<?> end, List<RecordId> records) {
        if (new LossMatcher(history, timeouts, step, Certainty.PROVEN)
                .matchAbandonment(opening, end)
                .isPresent()) {
            return Optional.empty();
        }
        String predicate = "was abandoned without an effect, and no execution of it is known to have been lost";
        return new LossMatcher(history, timeouts, step, Certainty.POSSIBLE)
                .matchAbandonment(opening, end)
                .map(match -> Finding.createForStep(
                        match.labNoise().isPresent() ? Reason.HARNESS_STALLED : Reason.UNDETERMINED_LOSS,
                        step.getStep(),
                        predicate + ", but " + match.formatDescription(Certainty.POSSIBLE),
                        Stream.concat(records.stream(), match.listRecords().stream())
                                .toList()))
                .or(() -> Optional.of(Finding.createForStep(provenReason, step.getStep(), predicate, records)));
    }

    private StepRecords getRecords(int step) {
        return Objects.requireNonNull(recordsByStep.get(step));
    }

    /** In a branched workflow, adjacent steps need not run in order. */
    private Optional<Recorded<?>> findFirstAttempt(PlannedWorkflow workflow, int step) {
        return Optional.ofNullable(recordsByStep.get(step))
                .filter(_ -> !workflow.branched()
                        && history.plan().getWorkflowOfStep(step).equals(workflow))
                .flatMap(records -> records.getAttempts().stream().findFirst());
    }
}
