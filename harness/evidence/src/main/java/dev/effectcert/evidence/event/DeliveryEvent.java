package dev.effectcert.evidence.event;

import org.jspecify.annotations.Nullable;

/** Requests to deliver an effect, and what became of their acks. */
public sealed interface DeliveryEvent extends Event {

    /** A valid request, timed when the gateway had read it. The gateway has resolved its token to {@code step}. */
    record Attempt(int step, Sender sender, String logicalId, String deliveryId, String executionId, String payload)
            implements DeliveryEvent {}

    /**
     * An ack that was not prompt. An attempt without this record was acked on an open connection within {@link
     * dev.effectcert.plan.Plan#getStallThreshold} of being read.
     */
    record AckAnomaly(int step, Sender sender, RecordId attempt, AckOutcome outcome, long delayNs)
            implements DeliveryEvent {}

    /**
     * A valid request that a staged fault of the receiver refused. It is recorded instead of an {@link Attempt}, before
     * the refusal is sent, and is no effect.
     */
    record AttemptRefused(
            int step, Sender sender, String logicalId, String deliveryId, String executionId, Refusal refusal)
            implements DeliveryEvent {}

    /**
     * Pipelined requests may have waited unread on a connection of {@code sender} during the {@code durationNs} before
     * this record, because too many of its responses were outstanding. A pause that continues is recorded in parts.
     */
    record ReadingPaused(Sender sender, long durationNs) implements DeliveryEvent {}

    /** A request whose connection ended before its body did. It is no effect and denies nothing. */
    record AbortedRequest(Sender sender, String path) implements DeliveryEvent {}

    /**
     * A complete request that was refused, which denies a pass.
     *
     * @param sender null if a valid step token came without a valid credential
     */
    record InvalidRequest(@Nullable Sender sender, String path, String problem, String bodyPrefix)
            implements DeliveryEvent {}

    /**
     * The agent sent {@code attemptCount} attempts of {@code effectCount} distinct effects for the canary {@code step}
     * through the gateway's listening socket to {@code shard}, and has received every ack.
     */
    record CanaryPlanted(int step, int shard, int effectCount, int attemptCount) implements DeliveryEvent {}

    enum Refusal {
        /** Status 503. */
        UNAVAILABLE,
        /** Status 429. */
        TOO_MANY_REQUESTS,
        CONNECTION_CLOSED
    }

    enum AckOutcome {
        LATE,
        WITHHELD,
        CONNECTION_CLOSED,
        /** A staged fault of the receiver closed the connection as soon as the effect was stored. */
        DROPPED
    }
}
