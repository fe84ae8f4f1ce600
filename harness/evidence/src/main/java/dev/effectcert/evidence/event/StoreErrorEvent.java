package dev.effectcert.evidence.event;

import dev.effectcert.plan.topology.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * The transient errors with which a service answered a host. An ordinary error, such as a unique violation or a 404, has
 * no record.
 */
public sealed interface StoreErrorEvent extends Event {
    Sender sender();

    sealed interface SingleError extends StoreErrorEvent {
        ErrorReply reply();
    }

    /** An experiment answered a request with the store's error. The store did not apply the request. */
    record RequestRejected(Sender sender, ErrorReply reply) implements SingleError {}

    /**
     * The store itself answered a request with an error, on another link than a claim link. Of those within the service
     * delay threshold that name no workflow, only the first has a record.
     */
    record RequestFailed(Sender sender, ErrorReply reply) implements SingleError {}

    /**
     * Throughout the {@code durationNs} before the record, an experiment rejected each request of {@code sender}.
     *
     * @param request the shape of those requests, or null for every shape
     */
    record RejectionsEnded(Sender sender, @Nullable String request, long durationNs) implements StoreErrorEvent {}

    /**
     * One error reply.
     *
     * @param request the shape of the request
     * @param code an SQLSTATE, the first word of a Redis error, or a status such as {@code HTTP 503} or {@code gRPC 14}
     * @param conflict whether the error reports a conflict with another transaction, and not an unavailable store
     * @param workflow the only workflow that the request or its transaction named, if there is one
     * @param transactionAgeNs for how long the transaction had been open, if an earlier request began one
     */
    record ErrorReply(
            NodeId target,
            String request,
            String code,
            boolean conflict,
            @Nullable Integer workflow,
            @Nullable Long transactionAgeNs) {}
}
