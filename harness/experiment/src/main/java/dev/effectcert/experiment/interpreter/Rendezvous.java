package dev.effectcert.experiment.interpreter;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.experiment.interpreter.Approach.Wave;
import dev.effectcert.experiment.interpreter.state.Stopwatch;
import dev.effectcert.experiment.interpreter.state.TestedWorkflow;
import dev.effectcert.plan.HoldTimes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings the workflows of a round to their points for one injection, and applies one fault to those that are parked in time. The others
 * are dropped. Not thread-safe.
 */
final class Rendezvous {
    /** The share of the parking time for which a few parked workflows may keep a majority waiting. */
    private static final int MINORITY_PERCENT = 30;

    private enum Phase {
        /** The workflows run to the starts of their approaches. */
        GATHERING,
        /** They leave these in waves. */
        PARKING,
        APPLIED
    }

    private final List<Participant> participants;
    private final SharedFault fault;
    private final HoldTimes times;
    private final Duration longApproachTime;
    private final RivalHold rivals;
    private final boolean isFirst;
    private final Recorder clock;
    /** Since the last arrival, or since the wave began. */
    private final Stopwatch sinceProgress;

    private final Iterator<Wave> laterWaves = List.of(Wave.values()).iterator();
    private Phase phase = Phase.GATHERING;
    private Wave wave = Wave.ACKS_BEFORE_REPLIES;
    private int arrivalCount;
    private boolean areAllSubmitted;
    private boolean wasMoving;
    /** The effects behind an ack have waited for as long as that was held. */
    private @Nullable Stopwatch blockerAge;

    private @Nullable SharedRelease release;

    /**
     * @param waitTime the longest wait of the workflows
     * @param isFirst whether no injection precedes this one
     */
    Rendezvous(
            List<Participant> participants,
            HoldTimes times,
            Duration waitTime,
            RivalHold rivals,
            boolean isFirst,
            Recorder clock) {
        this.participants = new ArrayList<>(participants);
        this.times = times;
        this.rivals = rivals;
        this.isFirst = isFirst;
        this.clock = clock;
        fault = new SharedFault(
                this.participants, participants.getFirst().getInjection().action(), times);
        // A slow step can precede a later injection.
        Duration gateHold = isFirst
                ? times.getSettlementHold()
                : Collections.max(List.of(times.getSettlementHold(), times.getLeaseBound()));
        longApproachTime = gateHold.plus(times.getHeartbeatTime()).plus(waitTime);
        sinceProgress = new Stopwatch(clock);
        areAllSubmitted = !isFirst;
    }

    boolean isParking() {
        return phase == Phase.PARKING;
    }

    boolean awaitsHeartbeat() {
        return phase == Phase.GATHERING
                && areAllSubmitted
                && participants.stream().anyMatch(Participant::isPeriodic);
    }

    /** Must be called if the round's workflows start late. */
    void restartTimeout() {
        sinceProgress.restart();
    }

    boolean isApplied() {
        return phase == Phase.APPLIED;
    }

    /** Returns whether the interpreters must act on a change at once. */
    boolean advanceRendezvous() {
        if (phase == Phase.APPLIED) {
            return release != null && release.advanceRelease();
        }
        dropParticipants(participant -> participant.isDropped() || participant.hasMissedPoint());
        return phase == Phase.GATHERING ? gatherWorkflows() : parkWorkflows();
    }

    private boolean gatherWorkflows() {
        List<Participant> pending = participants.stream()
                .filter(participant -> !participant.detectArrival())
                .toList();
        if (arrivalCount != participants.size() - pending.size()) {
            arrivalCount = participants.size() - pending.size();
            sinceProgress.restart();
        }
        boolean awaitsLongApproach = pending.stream().anyMatch(Participant::hasLongApproach);
        if (sinceProgress.hasReached(times.getReactionTime()) && resolveDeadlock()) {
            return true;
        }
        boolean isOverdue = (isFirst || arrivalCount > 0)
                && sinceProgress.hasReached(
                        awaitsLongApproach
                                ? longApproachTime
                                : times.getReactionTime().multipliedBy(2));
        if (isOverdue) {
            dropParticipants(
                    participant -> pending.contains(participant) && (areAllSubmitted || participant.hasLongApproach()));
        }
        boolean isUrgent = findHoldTime().isPresent();
        if (isUrgent && pending.size() > arrivalCount) {
            // The early ones would be the only participants of the fault, so they are left to a later round.
            boolean isDue = hasUsedParkingTime(MINORITY_PERCENT);
            dropParticipants(participant -> isDue && participant.findHoldTime().isPresent());
            return isDue;
        }
        boolean startsSubmissions = !areAllSubmitted && (isOverdue || isUrgent || !awaitsLongApproach);
        if (startsSubmissions) {
            areAllSubmitted = true;
            participants.forEach(Participant::allowSubmission);
            sinceProgress.restart();
        }
        if (isUrgent || (!startsSubmissions && (isOverdue || (pending.isEmpty() && isHeartbeatNear())))) {
            phase = Phase.PARKING;
            findOwner().ifPresent(this::holdRivals);
            startWave(laterWaves.next());
            return true;
        }
        directClaimsToOwner();
        return startsSubmissions;
    }

    /** Those who wait under an earlier fault keep it from the release that others await. Returns whether the smaller group was dropped. */
    private boolean resolveDeadlock() {
        List<Participant> underFault =
                participants.stream().filter(Participant::waitsUnderFault).toList();
        List<Participant> awaitingRelease = participants.stream()
                .filter(participant -> participant.awaitsSharedRelease() && !participant.detectArrival())
                .toList();
        List<Participant> minority = underFault.size() < awaitingRelease.size() ? underFault : awaitingRelease;
        dropParticipants(minority::contains);
        return !minority.isEmpty();
    }

    /** A heartbeat cannot be brought about, so the parking begins shortly before the next one. */
    private boolean isHeartbeatNear() {
        Duration minLead = times.getParkingTime().dividedBy(2);
        Duration maxLead = times.getParkingTime().multipliedBy(4).dividedBy(5);
        return participants.stream()
                .filter(Participant::isPeriodic)
                .findFirst()
                .map(participant -> {
                    Duration lead = participant.predictTimeToPoint();
                    return lead.compareTo(maxLead) <= 0
                            && (lead.compareTo(minLead) >= 0
                                    || participant.getPeriod().compareTo(maxLead) <= 0);
                })
                .orElse(true);
    }

    /** After an earlier fault, the engine alone chooses the successors. */
    private void directClaimsToOwner() {
        boolean isMoving = isFirst && participants.stream().anyMatch(Participant::isMoving);
        if (isMoving && !wasMoving) {
            findOwner().ifPresent(this::holdRivals);
        } else if (!isMoving) {
            rivals.releasePolls();
        }
        wasMoving = isMoving;
    }

    /** Returns the host that runs the most workflows, or else the one that gets the submissions. */
    private Optional<Integer> findOwner() {
        return Participants.findMostFrequent(
                        participants.stream().flatMap(participant -> participant.findHost().stream()))
                .or(() -> isFirst ? Optional.of(TestedWorkflow.FIRST_HOST) : Optional.empty());
    }

    private void holdRivals(int owner) {
        if (fault.hitsOneHost()) {
            rivals.holdPolls(owner);
        }
    }

    private void startWave(Wave nextWave) {
        wave = nextWave;
        sinceProgress.restart();
        participants.forEach(participant -> participant.startWave(nextWave));
    }

    private boolean parkWorkflows() {
        boolean isLastWave = !laterWaves.hasNext();
        if (wave == Wave.GATEWAY_POINTS && unblockEffects()) {
            return true;
        }
        boolean isOverdue = findHoldTime().isPresent()
                ? hasUsedParkingTime(wave.getDeadlinePercent())
                : sinceProgress.hasReached(isLastWave ? longApproachTime : times.getReactionTime());
        // Behind a held reply, a later request comes only on another connection, which the next wave does not block.
        boolean isWaveOver = (wave == Wave.LATER_REQUESTS && hasParkedReply())
                || participants.stream()
                        .allMatch(
                                participant -> isLastWave ? participant.isParked() : participant.hasFinishedWave(wave));
        if (!isOverdue && !isWaveOver) {
            return false;
        }
        if (isLastWave) {
            applyFault();
        } else {
            startWave(laterWaves.next());
        }
        return true;
    }

    /** A host may send no further effects until those in flight are acknowledged. The others then follow in one batch. */
    private boolean unblockEffects() {
        List<Participant> blockers = participants.stream()
                .filter(participant -> participant.findHoldTime().isPresent())
                .toList();
        long blockedCount = participants.stream()
                .filter(participant -> !participant.hasFinishedWave(wave))
                .count();
        if (blockerAge != null
                || blockedCount <= blockers.size()
                || !blockers.stream().allMatch(Participant::isParked)
                || !hasUsedParkingTime(MINORITY_PERCENT)) {
            return false;
        }
        blockerAge = blockers.getFirst().getHoldAge();
        dropParticipants(blockers::contains);
        return true;
    }

    private boolean hasUsedParkingTime(int percent) {
        Duration limit = times.getParkingTime().multipliedBy(percent).dividedBy(100);
        return findHoldTime().filter(holdTime -> holdTime.compareTo(limit) >= 0).isPresent();
    }

    private boolean hasParkedReply() {
        return participants.stream()
                .anyMatch(participant -> participant.isParked()
                        && (participant.getWave() == Wave.LATER_REPLIES
                                || participant.getWave() == Wave.FIRST_REPLIES));
    }

    private Optional<Duration> findHoldTime() {
        return Stream.concat(
                        participants.stream().flatMap(participant -> participant.findHoldTime().stream()),
                        Stream.ofNullable(blockerAge).map(Stopwatch::getElapsedTime))
                .max(Comparator.naturalOrder());
    }

    private void applyFault() {
        phase = Phase.APPLIED;
        rivals.releasePolls();
        if (fault.applyFault()) {
            release = new SharedRelease(participants, times, clock);
        }
    }

    private void dropParticipants(Predicate<Participant> isDropped) {
        Participants.dropMatching(participants, isDropped);
    }
}
