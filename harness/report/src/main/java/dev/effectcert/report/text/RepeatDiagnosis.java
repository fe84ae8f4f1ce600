package dev.effectcert.report.text;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Plan;
import dev.effectcert.verdict.Reason;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Infers a {@link LikelyCause} from what happened to a step between two of its executions. */
final class RepeatDiagnosis {
    private final Plan plan;
    private final List<StepEvent> events;
    private final StepExecution previous;
    private final StepExecution repeat;

    private RepeatDiagnosis(Plan plan, List<StepEvent> events, StepExecution previous, StepExecution repeat) {
        this.plan = plan;
        this.events = events;
        this.previous = previous;
        this.repeat = repeat;
    }

    /** Returns nothing unless {@code reason} is a forbidden repeat, of which {@code events} is the history. */
    static Optional<LikelyCause> findCause(Reason reason, Plan plan, boolean isBranched, List<StepEvent> events) {
        List<StepExecution> executions = StepExecution.listExecutions(
                events.stream().map(StepEvent::getEvent).toList());
        if (executions.size() < 2 || (reason != Reason.REPEATED_EFFECT && reason != Reason.UNJUSTIFIED_REPEAT)) {
            return Optional.empty();
        }
        // Losses excuse the earlier repeats first.
        int index = reason == Reason.REPEATED_EFFECT ? 1 : executions.size() - 1;
        LikelyCause cause = new RepeatDiagnosis(plan, events, executions.get(index - 1), executions.get(index))
                .inferCause(reason == Reason.UNJUSTIFIED_REPEAT);
        return Optional.of(
                isBranched && cause == LikelyCause.NON_ATOMIC_CLAIM ? LikelyCause.BRANCH_SCHEDULED_TWICE : cause);
    }

    private LikelyCause inferCause(boolean excusesLosses) {
        int owner = previous.executor().host();
        int repeater = repeat.executor().host();
        boolean isAfterCompletion = precedesRepeat(event -> event.getEvent() instanceof WorkflowCompleted);
        boolean hasOwnerCrashed = hasFault(owner, Fault.Kind.CRASH);
        if (previous.attempt().executionId().equals(repeat.attempt().executionId())) {
            return LikelyCause.NEW_DELIVERY_ID;
        }
        int submissionIndex = findLastIndex(event -> event.getEvent() instanceof WorkflowSubmitted);
        boolean isResubmitted = submissionIndex > previous.startIndex();
        int restartIndex = findLastIndex(event -> event.hosts().contains(repeater)
                && (event.getEvent() instanceof HostExited
                        || startsFault(event, Fault.Kind.CRASH)
                        || startsFault(event, Fault.Kind.STOP)));
        if (repeat.executor().incarnation() > 1
                && restartIndex > (isResubmitted ? submissionIndex : -1)
                && (isAfterCompletion || (owner != repeater && !hasOwnerCrashed && !isTakeover()))) {
            return LikelyCause.STARTUP_RECOVERY;
        }
        if (isResubmitted) {
            return LikelyCause.START_NOT_IDEMPOTENT;
        }
        if (hasServiceCrashed() && (isAfterCompletion || !hasOwnerCrashed)) {
            return LikelyCause.STORE_LOST_DATA;
        }
        if (hasOwnerCrashed && !excusesLosses) {
            return LikelyCause.RERUN_AFTER_CRASH;
        }
        if (hasFault(owner, Fault.Kind.STOP)) {
            return LikelyCause.UNSAFE_DRAIN;
        }
        if (wasCutOff(repeater) || (wasCutOff(owner) && !isAfterCompletion)) {
            return LikelyCause.MISSING_FENCE;
        }
        if (precedesRepeat(
                event -> event.getEvent() instanceof AckAnomaly || event.getEvent() instanceof AttemptRefused)) {
            return LikelyCause.RETRY_RERUNS_BODY;
        }
        return isAfterCompletion ? LikelyCause.SETTLED_STEP_RERUN : inferCauseWithoutFault();
    }

    private LikelyCause inferCauseWithoutFault() {
        long gapNs = events.get(repeat.startIndex()).offsetNs()
                - events.get(previous.startIndex()).offsetNs();
        // No lease is as short as the stall threshold.
        if (gapNs < plan.getStallThreshold().toNanos()) {
            return isTakeover() ? LikelyCause.NON_ATOMIC_TAKEOVER : LikelyCause.NON_ATOMIC_CLAIM;
        }
        return previous.effectIndex() < repeat.startIndex()
                ? LikelyCause.SETTLED_STEP_RERUN
                : LikelyCause.LEASE_NOT_RENEWED;
    }

    /** Returns whether the earlier of the two executions had itself replaced another. */
    private boolean isTakeover() {
        return previous.number() > 1
                || events.subList(0, previous.startIndex()).stream()
                        .anyMatch(event -> event.getEvent() instanceof GateEntered);
    }

    private boolean hasServiceCrashed() {
        return isBetweenStarts(event -> event.hosts().contains(StepEvent.SERVICES));
    }

    /** A hold is recorded when it ends, which may be after the repeat has started. */
    private boolean wasCutOff(int host) {
        return events.subList(0, Math.max(previous.effectIndex(), repeat.effectIndex())).stream()
                .filter(event -> event.hosts().contains(host))
                .anyMatch(event -> event.getEvent() instanceof MessageHeld held
                        ? held.durationNs() > plan.getStallThreshold().toNanos()
                        : event.getEvent() instanceof ConnectionsReset
                                || startsFault(event, Fault.Kind.PAUSE)
                                || startsFault(event, Fault.Kind.PARTITION));
    }

    private boolean hasFault(int host, Fault.Kind kind) {
        return isBetweenStarts(event -> event.hosts().contains(host) && startsFault(event, kind));
    }

    private boolean startsFault(StepEvent event, Fault.Kind kind) {
        return event.getEvent() instanceof FaultStarted started
                && plan.getFaults().get(started.fault()).kind() == kind;
    }

    private boolean isBetweenStarts(Predicate<StepEvent> condition) {
        return events.subList(previous.startIndex(), repeat.startIndex()).stream()
                .anyMatch(condition);
    }

    private boolean precedesRepeat(Predicate<StepEvent> condition) {
        return findLastIndex(condition) >= 0;
    }

    /** Searches the events before the repeat started, and returns -1 if none matches. */
    private int findLastIndex(Predicate<StepEvent> condition) {
        return IntStream.range(0, repeat.startIndex())
                .filter(index -> condition.test(events.get(index)))
                .max()
                .orElse(-1);
    }
}
