package dev.effectcert.evidence.event;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Events that only versions before 0.5.0 recorded, and that {@link LinkEvent.ConnectionEnded} replaced. They stay
 * decodable so that those bundles export and explain. The judge ignores them.
 */
public sealed interface RetiredEvent extends Event {
    /**
     * A service or a peer closed, reset or refused a connection of the host, or told the host to close it.
     *
     * @param requestPending whether the connection was refused, or a framed request on it was unanswered
     * @param dataUnanswered whether no reply had followed the host's last data in an unframed protocol
     * @param afterMessage whether the end was orderly; null before version 0.4.0
     * @param traffic null before version 0.4.0
     */
    record ConnectionClosed(
            Sender sender,
            boolean requestPending,
            boolean dataUnanswered,
            @Nullable Boolean afterMessage,
            @Nullable Traffic traffic)
            implements RetiredEvent {
        /** What the connection had carried, and the workflows that it was taken to own. */
        public record Traffic(
                String request,
                long waitNs,
                long ageNs,
                boolean toPeer,
                List<Integer> workflows,
                @Nullable String messageShape,
                @Nullable Boolean mayBePooled,
                @Nullable Long closedForNs) {}
    }

    /** The host itself closed a connection to a service or a peer that had been open for {@code ageNs}. */
    record ConnectionClosedByHost(
            Sender sender,
            long ageNs,
            @Nullable Long requestAgeNs,
            @Nullable List<Integer> workflows,
            @Nullable String request,
            @Nullable Integer otherConnectionCount,
            @Nullable Long claimWaitNs)
            implements RetiredEvent {}

    /** A fault, a service or a peer closed an idle connection. {@code index} counts these records of {@code sender}. */
    record IdleConnectionLost(Sender sender, int index, boolean toPeer) implements RetiredEvent {}

    /** The host wrote to the connection of the {@link IdleConnectionLost} with this {@code index}, or opened another. */
    record LostConnectionDiscarded(
            Sender sender, int index, @Nullable Long replacementAgeNs) implements RetiredEvent {}
}
