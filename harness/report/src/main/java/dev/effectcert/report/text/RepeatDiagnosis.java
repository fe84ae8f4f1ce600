package dev.effectcert.report.text;

import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.evidence.event.PowerEvent.PowerLost;
import dev.effectcert.evidence.event.StoreErrorEvent;
import dev.effectcert.evidence.event.StoreErrorEvent.RequestRejected;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.verdict.Reason;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Infers the {@link LikelyCause} of a repeat. The rules run from the most specific evidence to the least. */
final class RepeatDiagnosis {
    private final RepeatHistory history;
    private final CausalRequests requests;
    private final boolean excusesLosses;
    private final PlannedWorkflow workflow;
    private final int stepIndex;
    private final StepExecution previous;
    private final StepExecution repeat;
    private final int owner;
    private final List<Injection> injections;
    private final boolean isAfterCompletion;

    private RepeatDiagnosis(RepeatHistory history, List<StoreRequest> requests, int step, boolean excusesLosses) {
        this.requests = new CausalRequests(history, requests);
        this.history = history;
        this.excusesLosses = excusesLosses;
        workflow = history.plan().getWorkflowOfStep(step);
        stepIndex = step - workflow.firstStep();
        previous = history.previous();
        repeat = history.repeat();
        owner = previous.executor().host();
        injections = history.listReachedInjections();
        isAfterCompletion = history.findLastIndex(WorkflowCompleted.class) >= 0;
    }

    /** Returns nothing unless {@code reason} is a forbidden repeat of {@code step}, of which {@code events} is the history. */
    static Optional<LikelyCause> findCause(
            Reason reason, Plan plan, int step, List<StepEvent> events, List<StoreRequest> requests) {
        return RepeatHistory.findRepeat(reason, plan, events)
                .filter(_ -> reason == Reason.REPEATED_EFFECT || reason == Reason.UNJUSTIFIED_REPEAT)
                .map(history ->
                        new RepeatDiagnosis(history, requests, step, reason == Reason.UNJUSTIFIED_REPEAT).inferCause());
    }

    private LikelyCause inferCause() {
        if (previous.attempt().executionId().equals(repeat.attempt().executionId())) {
            return LikelyCause.NEW_DELIVERY_ID;
        }
        if (history.findExperiment().filter(Experiment::hasUpgrade).isPresent()) {
            return LikelyCause.INCOMPATIBLE_RELEASES;
        }
        if (history.isBetweenStarts(event -> event.getEvent() instanceof PowerLost loss && loss.lostData())) {
            return LikelyCause.UNSYNCED_WRITE;
        }
        return explainByMemberFault()
                .or(this::explainLateRepeat)
                .or(() -> injections.stream()
                        .flatMap(injection -> explainByAction(injection.action()).stream())
                        .findFirst())
                .or(this::explainByWait)
                .or(this::explainByStaleRequest)
                .or(this::explainByRival)
                .or(this::explainByCrashOrStop)
                .or(this::explainByHold)
                .or(this::explainByFailedRequest)
                .orElseGet(this::inferCauseWithoutFault);
    }

    private Optional<LikelyCause> explainByMemberFault() {
        return injections.stream()
                .flatMap(injection -> switch (injection.action()) {
                    case CRASH_MEMBER,
                            PAUSE_MEMBER,
                            ISOLATE_MEMBER,
                            CRASH_UNREPLICATED_MEMBER,
                            FAIL_OVER_UNREPLICATED_MEMBER ->
                        history.hasChangedMember() ? Stream.of(LikelyCause.FAILOVER_LOST_WRITE) : Stream.empty();
                    case HOLD_MEMBER_LINKS ->
                        history.hasChangedMember() ? Stream.of(LikelyCause.LAGGING_REPLICA_READ) : Stream.empty();
                    default -> Stream.<LikelyCause>empty();
                })
                .findFirst();
    }

    /** Each of these actions tests one mechanism. */
    private Optional<LikelyCause> explainByAction(ActionKind action) {
        return Optional.ofNullable(
                switch (action) {
                    case SKEW_CLOCK_AHEAD, SKEW_CLOCK_BEHIND, SKEW_OTHER_CLOCK_AHEAD -> LikelyCause.CLOCK_COMPARISON;
                    case RACE_POLLS, STAGGER_POLLS ->
                        injections.size() > 1 ? LikelyCause.NON_ATOMIC_TAKEOVER : LikelyCause.NON_ATOMIC_CLAIM;
                    case OCCUPY_WORKERS -> LikelyCause.LEASE_EXPIRED_IN_QUEUE;
                    case SATURATE_HOST, HOLD_STEP_ON_EVERY_HOST -> LikelyCause.LEASE_NOT_RENEWED;
                    case FAIL_BODY -> LikelyCause.FAILURE_RETRIED_TWICE;
                    default -> null;
                });
    }

    private Optional<LikelyCause> explainByWait() {
        return history.findExperiment()
                .map(experiment -> experiment.workflow().waitKind())
                .map(kind -> switch (kind) {
                    case SIGNAL -> LikelyCause.SIGNAL_RESUMES_TWICE;
                    case SHORT_TIMER, LONG_TIMER -> LikelyCause.TIMER_FIRED_TWICE;
                    case TICK -> LikelyCause.TICK_FIRED_TWICE;
                });
    }

    /** After completion, a cell has often gone on to another experiment, of which only some faults can matter. */
    private Optional<LikelyCause> explainLateRepeat() {
        int completionIndex = history.findLastIndex(WorkflowCompleted.class);
        if (completionIndex < 0) {
            return Optional.empty();
        }
        if (injections.stream().anyMatch(injection -> injection.action().isClockJump())) {
            return Optional.of(LikelyCause.PERIODIC_TASK);
        }
        if (history.findLastIndex(RequestRejected.class) >= 0
                && injections.stream().anyMatch(injection -> injection.action() == ActionKind.STOP_ALL_HOSTS)) {
            return Optional.of(LikelyCause.STOP_REQUEUES_FINISHED_STEP);
        }
        int restartIndex = history.findLastIndex(event -> event.getEvent() instanceof HostExited
                && event.hosts().contains(repeat.executor().host()));
        if (history.findLastIndex(WorkflowSubmitted.class) > Math.max(completionIndex, restartIndex)) {
            return Optional.of(LikelyCause.START_NOT_IDEMPOTENT);
        }
        if (restartIndex > completionIndex) {
            return Optional.of(LikelyCause.RESTART_RERUNS_COMPLETED_STEP);
        }
        if (history.findLastIndex(event -> event.hosts().contains(StepEvent.SERVICES)) > completionIndex) {
            return Optional.of(LikelyCause.STORE_REOPENED_WORKFLOW);
        }
        return history.findLastIndex(ExperimentStarted.class) > completionIndex
                ? Optional.of(LikelyCause.SETTLED_STEP_RERUN)
                : Optional.empty();
    }

    private Optional<LikelyCause> explainByStaleRequest() {
        // A resubmission, or a fault of the successor, would explain the repeat by itself.
        boolean hasOtherCause = history.isBetweenStarts(event -> event.getEvent() instanceof WorkflowSubmitted
                || event.getEvent() instanceof FaultStarted
                || history.startsHold(event));
        return hasOtherCause || requests.listStaleRequests().isEmpty()
                ? Optional.empty()
                : Optional.of(LikelyCause.STALE_OWNER_WRITE);
    }

    /** These causes need no fault on the owner. */
    private Optional<LikelyCause> explainByRival() {
        if (history.findLastIndex(WorkflowSubmitted.class) > previous.startIndex()) {
            return Optional.of(LikelyCause.START_NOT_IDEMPOTENT);
        }
        int faultIndex = history.findLastIndex(FaultStarted.class);
        if (history.followsTakeover()
                && faultIndex >= 0
                && faultIndex < previous.startIndex()
                && !history.mayOutlastLease(previous.startIndex(), repeat.startIndex())) {
            return Optional.of(LikelyCause.NON_ATOMIC_TAKEOVER);
        }
        // In the main deployment, the restart of any host but the repeater is probably unrelated.
        boolean isBystanderRestart = history.isBetweenStarts(event -> event.getEvent() instanceof HostExited
                        && (!injections.isEmpty()
                                || event.hosts().contains(repeat.executor().host())))
                && !history.hasFault(owner, Fault.Kind.CRASH)
                && !history.hasFault(owner, Fault.Kind.STOP)
                && history.findLastIndex(history::startsHold) < 0;
        return isBystanderRestart ? Optional.of(LikelyCause.STARTUP_RECOVERY) : Optional.empty();
    }

    private Optional<LikelyCause> explainByCrashOrStop() {
        if (history.hasFault(owner, Fault.Kind.STOP)) {
            return Optional.of(LikelyCause.UNSAFE_DRAIN);
        }
        boolean hasStoreCrashed = history.hasFault(StepEvent.SERVICES, Fault.Kind.CRASH);
        if (!history.hasFault(owner, Fault.Kind.CRASH)) {
            return hasStoreCrashed ? Optional.of(LikelyCause.STORE_LOST_DATA) : Optional.empty();
        }
        if (!injections.isEmpty() && isAtLaterStep(injections.getFirst().point())) {
            return Optional.of(LikelyCause.RECOVERY_REPLAYS_FINISHED_STEP);
        }
        if (history.findLastIndex(AttemptRefused.class) > history.findLastIndex(FaultStarted.class)) {
            return Optional.of(LikelyCause.RETRY_RERUNS_BODY);
        }
        if (history.isBetweenStarts(
                event -> event.kind() == StepEvent.Kind.RETRY && !event.hosts().contains(owner))) {
            return Optional.of(LikelyCause.RECOVERY_NOT_CRASH_SAFE);
        }
        if (hasStoreCrashed) {
            return Optional.of(LikelyCause.STORE_LOST_DATA);
        }
        return excusesLosses ? Optional.empty() : Optional.of(LikelyCause.RERUN_AFTER_CRASH);
    }

    private boolean isAtLaterStep(Point point) {
        return (point.kind() == Point.Kind.GATE || point.kind() == Point.Kind.EFFECT)
                && (workflow.branched() ? point.step() != stepIndex : point.step() > stepIndex);
    }

    private Optional<LikelyCause> explainByHold() {
        int holdIndex = history.findLastIndex(history::startsHold);
        if (holdIndex < 0) {
            return Optional.empty();
        }
        List<Integer> heldHosts = history.events().get(holdIndex).hosts();
        boolean heldRunningStep = heldHosts.contains(owner) && holdIndex > previous.startIndex();
        if (injections.stream().anyMatch(injection -> injection.point().kind().isMessage())) {
            return Optional.of(
                    heldRunningStep && holdIndex < previous.effectIndex() && !excusesLosses
                            ? LikelyCause.FENCE_CHECKED_TOO_EARLY
                            : LikelyCause.STALE_READ);
        }
        if (heldRunningStep && !isAfterCompletion) {
            return Optional.of(LikelyCause.MISSING_FENCE);
        }
        boolean hasHeldHostStarted =
                heldHosts.contains(repeat.executor().host()) || (heldHosts.contains(owner) && !heldRunningStep);
        return hasHeldHostStarted ? Optional.of(LikelyCause.DISPLACED_OWNER_CONTINUES) : Optional.empty();
    }

    private Optional<LikelyCause> explainByFailedRequest() {
        boolean hasFailedDelivery = history.isBetweenStarts(
                event -> (event.getEvent() instanceof AckAnomaly ack && ack.outcome() != AckOutcome.LATE)
                        || event.getEvent() instanceof AttemptRefused);
        if (hasFailedDelivery) {
            return Optional.of(LikelyCause.RETRY_RERUNS_BODY);
        }
        if (history.findExperiment()
                .filter(experiment -> experiment.precondition() == Precondition.SECOND_WORKFLOW)
                .isPresent()) {
            return Optional.of(LikelyCause.SHARED_RENEWAL_ENDED);
        }
        int failureIndex = history.findLastIndex(event -> event.getEvent() instanceof ConnectionsReset
                || event.getEvent() instanceof StoreErrorEvent
                || (event.getEvent() instanceof ConnectionEnded end && end.requestState() != RequestState.IDLE)
                || history.startsFault(event, Fault.Kind.LOST_REPLY, Fault.Kind.RESET));
        return failureIndex < 0 ? Optional.empty() : Optional.of(LikelyCause.STORE_ERROR_MISHANDLED);
    }

    private LikelyCause inferCauseWithoutFault() {
        boolean wasSlow = history.mayOutlastLease(previous.startIndex(), previous.effectIndex());
        if (isAfterCompletion) {
            return LikelyCause.SETTLED_STEP_RERUN;
        }
        if (!history.mayOutlastLease(previous.startIndex(), repeat.startIndex())) {
            return inferClaimDefect();
        }
        if (previous.effectIndex() < repeat.startIndex()) {
            return wasSlow ? LikelyCause.SLOW_STEP_NOT_RECORDED : LikelyCause.COMPLETION_NOT_RECORDED;
        }
        return history.plan().getManifest().hasConnectionOwnership()
                ? LikelyCause.LOCK_RELEASED_EARLY
                : LikelyCause.LEASE_NOT_RENEWED;
    }

    private LikelyCause inferClaimDefect() {
        if (workflow.branched()) {
            return LikelyCause.BRANCH_SCHEDULED_TWICE;
        }
        return repeat.executor().host() != owner ? LikelyCause.NON_ATOMIC_CLAIM : LikelyCause.CLAIM_SHARED_WITHIN_HOST;
    }
}
