package dev.effectcert.gateway;

import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.protocol.ClaimEntry;
import dev.effectcert.protocol.ClaimResult;
import java.util.Optional;

/**
 * Receives the valid requests of engine hosts and control racers, never those of canaries. Methods are called
 * concurrently on the gateway's event loops and must not block. The gateway records every {@link
 * dev.effectcert.evidence.event.DeliveryEvent}; the hooks record claims and gates.
 */
public interface GatewayHooks {
    /** Called before {@code attempt} is recorded. A refused attempt is recorded as such, and is no effect. */
    default Optional<Refusal> chooseRefusal(Attempt attempt) {
        return Optional.empty();
    }

    /** Called for each attempt once it is stored on a majority of replicas. */
    default void onAttemptStored(Attempt attempt, PendingResponse ack) {
        ack.sendResponse();
    }

    /** Called after the ack was written to an open connection. */
    default void onAttemptAcked(Attempt attempt) {}

    /** Called on a lane's event loop once a majority has stored the first {@code batchCount} batches of {@code stream}. */
    default void onBatchesStored(StreamId stream, long batchCount) {}

    /** Called at most once, when the hosts exceed the {@link TrafficLimits}. The hook records it and stops them. */
    default void onLimitExceeded(LimitExceeded event) {}

    default void onClaimEntry(Sender sender, ClaimEntry entry, PendingResponse response) {
        response.sendResponse();
    }

    default void onClaimResult(Sender sender, ClaimResult result, PendingResponse response) {
        response.sendResponse();
    }

    default void onGateEntry(Sender sender, int step, String executionId, PendingResponse response) {
        response.sendResponse();
    }
}
