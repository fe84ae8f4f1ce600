package dev.effectcert.experiment.interpreter;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.experiment.interpreter.state.Stopwatch;
import dev.effectcert.plan.HoldTimes;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Injection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a shared fault is healed. A longer fault can excuse more, so each experiment whose own release would have come at a
 * clearly different time is withdrawn. Not thread-safe.
 */
final class SharedRelease {
    private final List<Participant> participants;
    private final HoldTimes times;
    private final Recorder clock;
    private final boolean endsProcess;
    private final Stopwatch faultAge;
    /** Those whose event came at once, so that alone their fault would have ended before any timeout. */
    private final Set<Participant> briefParticipants = new HashSet<>();

    private @Nullable Stopwatch sinceFirstDue;
    private boolean isReleased;

    SharedRelease(List<Participant> participants, HoldTimes times, Recorder clock) {
        this.participants = List.copyOf(participants);
        this.times = times;
        this.clock = clock;
        ActionKind action = participants.getFirst().getInjection().action();
        endsProcess = action == ActionKind.CRASH_HOST || action == ActionKind.STOP_HOST;
        faultAge = new Stopwatch(clock);
    }

    /** Returns whether this call has released the fault. */
    boolean advanceRelease() {
        if (isReleased) {
            return false;
        }
        for (Participant participant : participants) {
            SharedAction action = participant.getAction();
            Injection injection = participant.getInjection();
            if (injection.release().awaitsGateOrCompletion()
                    && action.hasAwaitedEvent()
                    && !faultAge.hasReached(times.getSettleTime())) {
                briefParticipants.add(participant);
            } else if (sinceFirstDue == null && action.isReleaseDue() && !briefParticipants.contains(participant)) {
                sinceFirstDue = new Stopwatch(clock);
            }
        }
        isReleased = isOverdue()
                || isBriefForMost()
                || participants.stream()
                        .allMatch(participant -> participant.getAction().isReleaseDue());
        if (isReleased) {
            participants.forEach(this::releaseParticipant);
        }
        return isReleased;
    }

    /** A wait for the others would take the fault past the time in which it is certain to end no lease. */
    private boolean isBriefForMost() {
        long dueCount = briefParticipants.stream()
                .filter(participant -> participant.getAction().isReleaseDue())
                .count();
        return !endsProcess
                && 2 * dueCount > participants.size()
                && faultAge.hasReached(times.getBriefHold().dividedBy(2));
    }

    /** A host that stays down for longer excuses nothing more, unless its successor meanwhile meets its {@code stepTimeout}. */
    private boolean isOverdue() {
        return sinceFirstDue != null
                && sinceFirstDue.hasReached(times.getHoldBelowStepTimeout())
                && (!endsProcess || times.getTimings().stepTimeout() != null);
    }

    private void releaseParticipant(Participant participant) {
        if (!participant.getAction().isReleaseDue()) {
            participant.withdrawExperiment("the fault ended for the others in its batch");
        } else if (briefParticipants.contains(participant)
                && !endsProcess
                && faultAge.hasReached(times.getReactionTime())) {
            participant.withdrawExperiment("the fault went on for the others in its batch");
        }
        participant.getAction().releaseFault();
    }
}
