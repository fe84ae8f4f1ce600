package dev.effectcert.experiment.interpreter;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.action.Action;
import dev.effectcert.experiment.action.Actions;
import dev.effectcert.plan.HoldTimes;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.BatchKey;
import dev.effectcert.proxy.message.Message;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Selects the parked workflows that can share one fault, and applies it. Not thread-safe.
 *
 * @param participants the list of the {@link Rendezvous}, from which the others are removed
 */
record SharedFault(List<Participant> participants, ActionKind action, HoldTimes times) {
    /** Fewer connections are more likely to have fixed roles, such as a client's and a worker's. */
    private static final int MIN_POOL_SIZE = 3;

    boolean hitsOneHost() {
        return BatchKey.classifyAction(action) == BatchKey.Sharing.HOST;
    }

    /** Returns false if no participant is left. */
    boolean applyFault() {
        dropParticipants(participant -> !participant.isParked()
                || participant.hasPassedPoint()
                || !participant.isUndisturbed(times.getSettleTime())
                || participant.hasWaitedPastLease(times.getHeartbeatTime())
                || participant.findHoldTime().orElse(Duration.ZERO).compareTo(times.getSettleTime()) > 0);
        if (hitsOneHost()) {
            Participants.findMostFrequent(participants.stream().map(SharedFault::getSender))
                    .ifPresent(owner -> dropParticipants(
                            participant -> !getSender(participant).equals(owner)));
        }
        if (action == ActionKind.DELAY_MESSAGE) {
            dropForeignHeartbeats();
            freeOneConnection();
        }
        if (participants.isEmpty()) {
            return false;
        }
        List<Action> faults = Actions.applySharedAction(
                participants.getFirst().getInjection(),
                participants.stream()
                        .map(participant -> participant.getAction().getContext())
                        .toList());
        for (int index = 0; index < faults.size(); index++) {
            participants.get(index).getAction().setFault(faults.get(index));
        }
        return true;
    }

    /** A delayed heartbeat may end the lease of a workflow whose own delayed message, on another connection, would not. */
    private void dropForeignHeartbeats() {
        List<Long> connectionIds = participants.stream()
                .filter(participant -> !participant.isPeriodic())
                .map(participant -> getMessage(participant).connectionId())
                .toList();
        dropParticipants(participant -> participant.isPeriodic()
                && connectionIds.stream()
                        .anyMatch(id -> id != getMessage(participant).connectionId()));
    }

    /** The delays may have exhausted a pool, and a host without a connection could show no defect. */
    private void freeOneConnection() {
        List<Long> connectionIds = participants.stream()
                .map(participant -> getMessage(participant).connectionId())
                .distinct()
                .toList();
        if (connectionIds.size() >= MIN_POOL_SIZE) {
            dropParticipants(participant -> getMessage(participant).connectionId() == connectionIds.getLast());
        }
    }

    private void dropParticipants(Predicate<Participant> isDropped) {
        Participants.dropMatching(participants, isDropped);
    }

    private static Sender getSender(Participant participant) {
        return participant.getAction().getContext().trigger().sender();
    }

    private static Message getMessage(Participant participant) {
        return Objects.requireNonNull(
                participant.getAction().getContext().trigger().message());
    }
}
