package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.protocol.manifest.Timings;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.checker.MissingEffectAges.Age;
import dev.effectcert.verdict.classifier.RepeatClassifier;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.facts.Tolerances;
import dev.effectcert.verdict.history.Completeness;
import dev.effectcert.verdict.history.Disturbances;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.result.HarnessStalls;
import dev.effectcert.verdict.result.ResultTable;
import dev.effectcert.verdict.result.RetainedFinding;
import dev.effectcert.verdict.result.Retention;
import dev.effectcert.verdict.timeline.Clocks;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a finding counts for, whatever becomes of its deployment. The main task, the cells and the provisional judge share this
 * one rule: a finding is final once the records that prove it lie within the deployment's {@link Completeness}. Confined to one thread.
 */
public final class Finality {
    private static final Set<Reason> EXCUSABLE_REPEATS = Set.of(
            Reason.UNJUSTIFIED_REPEAT,
            Reason.UNDETERMINED_REPEAT,
            Reason.UNDECLARED_SETTING,
            Reason.REPEAT_DURING_LAB_NOISE);

    /** The manifest is wrong, unless a long stall of the harness has caused these. */
    private static final Set<Reason> CONTRADICTIONS =
            Set.of(Reason.RECOVERY_DEADLINE_EXCEEDED, Reason.OWNERSHIP_IS_LEASE);

    private static final Set<Reason> RESENDS = Set.of(Reason.ENDLESS_REDELIVERY, Reason.HORIZON_EXCEEDED);

    private final RunHistory history;
    private final Completeness completeness;
    private final MissingEffectAges ages;
    private final boolean isDrained;
    private final boolean hasLongStall;
    private final boolean isDisturbed;

    // Both are created on demand, since a deployment that ends normally needs neither.
    private @Nullable RepeatClassifier repeats;
    private @Nullable List<Fact> possibleLongPolls;

    /** {@code quietViolations} say why the deployment had no full quiet window. */
    Finality(RunHistory history, Completeness completeness, List<Finding> quietViolations) {
        this.history = history;
        this.completeness = completeness;
        ages = new MissingEffectAges(history, completeness);
        isDrained = completeness.isWhole() && quietViolations.isEmpty();
        hasLongStall = HarnessStalls.findLongStall(history).isPresent();
        isDisturbed = !completeness.isWhole()
                || quietViolations.stream().anyMatch(finding -> finding.reason() == Reason.QUIET_NOT_OBSERVED)
                || hasLongStall;
    }

    /** Returns whether an outbox would have sent the missing effect of {@code step} by now. */
    boolean isDrained(int step) {
        return isDrained || ages.classifyAge(step) == Age.LOST;
    }

    /** Classifies a finding about the whole deployment, or about a step that has no effect. */
    RetainedFinding classifyFinding(Requirement requirement, Finding finding) {
        Reason reason = finding.reason();
        Integer step = finding.step();
        Retention retention = Retention.DISCARDED;
        if (isFinalAtOnce(reason)) {
            retention = Retention.COUNTED;
        } else if (step != null && isPossibleLoss(requirement, reason)) {
            if (isDrained || ages.classifyAge(step) != Age.YOUNG) {
                retention = isDisturbed ? Retention.UNDECIDED : Retention.COUNTED;
            }
        } else if (step != null && completeness.isWhole() && isLasting(reason)) {
            retention = Retention.COUNTED;
        }
        return new RetainedFinding(requirement, finding, retention);
    }

    /** Classifies a finding about the attempts of {@code step}. If only its earlier attempts are final, it returns their violation. */
    RetainedFinding classifyFinding(Requirement requirement, Finding finding, StepRecords step) {
        Reason reason = finding.reason();
        if (completeness.isWhole() || step.getAttempts().isEmpty() || isFinalAtOnce(reason) || !isLasting(reason)) {
            return classifyFinding(requirement, finding);
        }
        // A disturbance just after a resend can show that its sender never read the ack.
        long marginNs = RESENDS.contains(reason)
                ? history.run().manifest().timings().ackTimeout().toNanos()
                : 0;
        StepRecords finalPart = step.selectAttempts(
                attempt -> completeness.coversRecord(attempt, marginNs) && !mayFollowLongPoll(step, attempt),
                history.steps());
        if (finalPart.getAttempts().size() == step.getAttempts().size()) {
            return new RetainedFinding(requirement, finding, Retention.COUNTED);
        }
        // The others can hide neither a repeat nor a violation, so one that is not final is no doubt.
        boolean isDoubt = reason.getStatus() == Status.UNMET
                || EXCUSABLE_REPEATS.contains(reason)
                || reason == Reason.EXECUTION_ID_REUSED;
        return findViolation(reason, finalPart)
                .map(violation -> new RetainedFinding(requirement, violation, Retention.COUNTED))
                .orElseGet(() ->
                        new RetainedFinding(requirement, finding, isDoubt ? Retention.UNDECIDED : Retention.DISCARDED));
    }

    /** The classifier gives {@code LOST_EFFECT} only if {@link #isDrained}. */
    private static boolean isFinalAtOnce(Reason reason) {
        return Retention.isUnconditional(reason) || reason == Reason.PAYLOAD_ALTERED || reason == Reason.LOST_EFFECT;
    }

    /** Returns whether another attempt at the work cannot make up for {@code reason}, since a rare defect does not recur. */
    private boolean isLasting(Reason reason) {
        return reason.getStatus() == Status.UNMET
                || EXCUSABLE_REPEATS.contains(reason)
                || RESENDS.contains(reason)
                || (CONTRADICTIONS.contains(reason) && !hasLongStall)
                || ResultTable.INDEPENDENT_OF_STALLS.contains(reason);
    }

    private static boolean isPossibleLoss(Requirement requirement, Reason reason) {
        return requirement == Requirement.NO_LOST_EFFECT
                && (reason == Reason.UNDETERMINED_LOSS || reason == Reason.HARNESS_STALLED);
    }

    /** Applies the check that has found {@code reason} to {@code step}. */
    private Optional<Finding> findViolation(Reason reason, StepRecords step) {
        if (reason == Reason.ENDLESS_REDELIVERY) {
            return new ResendAnalysis(history, step, _ -> true).findEndlessResends();
        }
        if (reason == Reason.HORIZON_EXCEEDED) {
            return new ResendAnalysis(history, step, _ -> true).findLateResend(/* countsOtherSteps= */ true);
        }
        if (!EXCUSABLE_REPEATS.contains(reason)) {
            return Optional.empty();
        }
        if (repeats == null) {
            repeats = new RepeatClassifier(history);
        }
        return repeats.classifyStep(step).filter(repeat -> repeat.reason().getStatus() == Status.UNMET);
    }

    /** A long poll can grant a step long before its executor starts, and it may take the quiet window to show that a wait is one. */
    private boolean mayFollowLongPoll(StepRecords step, Recorded<Attempt> attempt) {
        if (possibleLongPolls == null) {
            possibleLongPolls = listPossibleLongPolls();
        }
        if (possibleLongPolls.isEmpty() || !step.hasRepeat()) {
            return false;
        }
        Clocks clocks = history.clocks();
        Optional<Recorded<GateEntered>> entry =
                step.findGateEntry(attempt.event().executionId());
        Optional<Recorded<WorkflowSubmitted>> submission =
                history.log().findSubmission(history.plan().getWorkflowOfStep(step.getStep()));
        // Nothing grants a step of a complete workflow.
        Recorded<?> end = history.findCompletionOfStep(step.getStep())
                .filter(completion -> clocks.isBefore(completion, attempt))
                .<Recorded<?>>map(completion -> completion)
                .orElse(attempt);
        return possibleLongPolls.stream()
                // Without a gate entry, any host can have produced the delivery that another sent from an outbox.
                .filter(poll -> entry.isEmpty() || entry.get().event().sender().equals(poll.sender()))
                .anyMatch(poll -> poll.period()
                        .overlapsRange(new TimeRange(
                                submission
                                        .map(start -> clocks.convertTime(start, poll.agent())
                                                .minNs())
                                        .orElse(-TimeRange.INFINITY_NS),
                                clocks.convertTime(end, poll.agent()).maxNs())));
    }

    /** Lists the waits of unclassified shapes that the rules would read if they were long polls: the long ones, and those in a pause. */
    private List<Fact> listPossibleLongPolls() {
        Timings timings = history.run().manifest().timings();
        long minLengthNs = Tolerances.getRecordedShareNs(Tolerances.getRenewalIntervalNs(Math.min(
                Tolerances.getShortestTimeoutNs(timings.takeoverTimeout()),
                Tolerances.getShortestTimeoutNs(timings.sessionTimeout()))));
        return history.log().listEvents(ServiceDelayed.class).stream()
                .filter(delay -> !history.log()
                        .getCellTraits()
                        .isClassified(delay.event().request()))
                .map(delay -> Fact.createMeasured(
                        Kind.LONG_POLL,
                        delay.event().sender(),
                        delay,
                        delay.event().longestWaitNs()))
                .filter(poll -> poll.period().getLengthNs() >= minLengthNs
                        || new Disturbances(history)
                                .streamHostFacts(Objects.requireNonNull(poll.sender()), poll.agent(), poll.period())
                                .anyMatch(pause -> pause.kind() == Kind.PAUSE))
                .toList();
    }
}
