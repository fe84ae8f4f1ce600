package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.ExperimentEvent.ActionApplied;
import dev.effectcert.evidence.event.ExperimentEvent.ActionReleased;
import dev.effectcert.evidence.event.ExperimentEvent.PointReached;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.WorkflowEvent;
import dev.effectcert.evidence.event.WorkflowEvent.ScheduleDeleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.plan.HoldTimes;
import dev.effectcert.plan.RequiredHolds;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.verdict.timeline.Recorded;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks that each fault of a landed attempt lasted until its release was due, and that a live owner stayed at its gate for as long as it must. */
record HoldPremise(HoldTimes times, AttemptRecords records) {
    /** The times of one injection. Without a record of its release, it is taken to have ended at once. */
    private record Progress(int index, long pointNs, long applicationNs, long releaseNs) {
        boolean hasLasted(long endNs, Duration duration) {
            return endNs - applicationNs >= duration.toNanos();
        }
    }

    /** Returns a clause. */
    Optional<String> findProblem() {
        return IntStream.range(0, records.attempt().experiment().injections().size())
                .mapToObj(this::readProgress)
                .flatMap(progress -> findProblem(progress).stream())
                .findFirst();
    }

    private Progress readProgress(int index) {
        EvidenceRecord application =
                records.findProgress(ActionApplied.class, index).orElseThrow();
        return new Progress(
                index,
                records.getTimeNs(PointReached.class, index),
                application.timeNs(),
                records.findProgress(ActionReleased.class, index)
                        .orElse(application)
                        .timeNs());
    }

    private Optional<String> findProblem(Progress progress) {
        Experiment experiment = records.attempt().experiment();
        RequiredHolds holds = RequiredHolds.forInjection(times, experiment, progress.index());
        Injection injection = experiment.injections().get(progress.index());
        // Its crash follows the release, and must find a completion that was reported without a sync.
        Release release =
                injection.action() == ActionKind.CRASH_SYNCING_SERVICES ? Release.COMPLETION : injection.release();
        if (!isReleaseDue(release, holds, progress)) {
            return Optional.of("fault %d ended before its release was due".formatted(progress.index() + 1));
        }
        if (!hasActionFinished(injection.action(), progress) || !isBackgroundHeld(holds.ownerHold(), progress)) {
            return Optional.of("the retries or the other workflows were not held for long enough after fault %d"
                    .formatted(progress.index() + 1));
        }
        if (records.streamEvents(ScheduleDeleted.class)
                .anyMatch(deletion -> deletion.event().workflow()
                                == records.getTestedWorkflow().index()
                        && deletion.timeNs() - progress.releaseNs()
                                < times.getScheduleHorizon().toNanos())) {
            return Optional.of(
                    "the schedule was deleted within redeliveryHorizon of fault %d".formatted(progress.index() + 1));
        }
        return isOwnerHeld(holds.ownerHold(), progress)
                ? Optional.empty()
                : Optional.of("the owner left its gate less than %d ms after fault %d, with no successor"
                        .formatted(holds.ownerHold().toMillis(), progress.index() + 1));
    }

    private boolean isReleaseDue(Release release, RequiredHolds holds, Progress progress) {
        long releaseNs = progress.releaseNs();
        boolean hasTimedOut = progress.hasLasted(releaseNs, times.getHoldTimeout());
        return switch (release) {
            case AT_ONCE, LAST_RETRY -> true;
            case BELOW_STEP_TIMEOUT, RECOVERY_DEADLINE -> progress.hasLasted(releaseNs, holds.faultHold());
            case PAST_TIMEOUTS ->
                progress.hasLasted(releaseNs, holds.faultHold())
                        || (progress.hasLasted(releaseNs, times.getExpiryTime())
                                && (hasSuccessor(progress.pointNs(), releaseNs) || isCompletedBy(releaseNs)));
            case SUCCESSOR_AT_GATE, NEXT_STEP_AT_GATE ->
                hasTimedOut
                        || isCompletedBy(releaseNs)
                        || streamGateEntries().anyMatch(entry -> isBetween(entry, progress.pointNs(), releaseNs));
            case SUCCESSOR_AT_EFFECT ->
                hasTimedOut
                        || isCompletedBy(releaseNs)
                        || records.streamEvents(Attempt.class)
                                .anyMatch(attempt ->
                                        records.isTestedStep(attempt.event().step())
                                                && isBetween(attempt, progress.pointNs(), releaseNs));
            case NEXT_POINT ->
                hasTimedOut
                        || records.findProgress(PointReached.class, progress.index() + 1)
                                .filter(point -> point.timeNs() <= releaseNs)
                                .isPresent();
            case COMPLETION -> hasTimedOut || isCompletedBy(releaseNs);
        };
    }

    /** These actions decide for themselves when they end. */
    private boolean hasActionFinished(ActionKind action, Progress progress) {
        return switch (action) {
            case OCCUPY_WORKERS, SATURATE_HOST, HOLD_STEP_ON_EVERY_HOST ->
                records.findLastOtherOpeningNs(progress.applicationNs()).stream()
                        .anyMatch(openingNs -> progress.hasLasted(openingNs, times.getHoldTimeout()));
            case EXHAUST_RETRIES, WITHHOLD_ALL_ACKS ->
                progress.hasLasted(progress.releaseNs(), times.getHoldTimeout())
                        || progress.releaseNs() - progress.pointNs()
                                >= times.getTimings().redeliveryHorizon().toNanos()
                        || hasReplacedSender();
            default -> true;
        };
    }

    /** Another execution of a step, or another sender of its effect, ends a series of retries. */
    private boolean hasReplacedSender() {
        Map<Integer, List<?>> firstSendersByStep = new HashMap<>();
        BiPredicate<Integer, List<?>> isReplacement = (step, sender) -> records.isTestedStep(step)
                && !firstSendersByStep.computeIfAbsent(step, _ -> sender).equals(sender);
        return records.attempt().records().stream().anyMatch(record -> switch (record.event()) {
            case Attempt sent -> isReplacement.test(sent.step(), List.of(sent.sender(), sent.executionId()));
            case AttemptRefused sent -> isReplacement.test(sent.step(), List.of(sent.sender(), sent.executionId()));
            default -> false;
        });
    }

    /** The second workflows have live owners too. One that has had to give up its worker shows nothing. */
    private boolean isBackgroundHeld(Duration ownerHold, Progress progress) {
        return records.attempt().experiment().precondition() != Precondition.SECOND_WORKFLOW
                || records.findLastOtherOpeningNs(progress.applicationNs()).stream()
                        .allMatch(openingNs -> progress.hasLasted(openingNs, ownerHold));
    }

    /** Of several executions at their gates, the latest is the owner. */
    private boolean isOwnerHeld(Duration ownerHold, Progress progress) {
        List<Recorded<GateEntered>> heldEntries = streamGateEntries()
                .filter(entry ->
                        entry.timeNs() <= progress.pointNs() && records.findOpeningNs(entry) > progress.applicationNs())
                .toList();
        if (heldEntries.isEmpty()) {
            return true;
        }
        Recorded<GateEntered> owner = heldEntries.getLast();
        long openingNs = records.findOpeningNs(owner);
        return progress.hasLasted(openingNs, ownerHold)
                || hasSuccessor(progress.pointNs(), openingNs)
                || records.streamEvents(HostExited.class)
                        .anyMatch(exit ->
                                exit.event().sender().equals(owner.event().sender()));
    }

    /** Returns whether a step entered its gate again between {@code startNs} and {@code endNs}. */
    private boolean hasSuccessor(long startNs, long endNs) {
        Set<Integer> enteredSteps = new HashSet<>();
        return streamGateEntries()
                .anyMatch(entry -> !enteredSteps.add(entry.event().step()) && isBetween(entry, startNs, endNs));
    }

    private boolean isCompletedBy(long timeNs) {
        return records.streamEvents(WorkflowEvent.class)
                .anyMatch(record ->
                        (record.event() instanceof WorkflowCompleted || record.event() instanceof ScheduleDeleted)
                                && record.event().workflow()
                                        == records.getTestedWorkflow().index()
                                && record.timeNs() <= timeNs);
    }

    private Stream<Recorded<GateEntered>> streamGateEntries() {
        return records.streamEvents(GateEntered.class)
                .filter(entry -> records.isTestedStep(entry.event().step()));
    }

    private static boolean isBetween(Recorded<?> record, long startNs, long endNs) {
        return record.timeNs() > startNs && record.timeNs() <= endNs;
    }
}
