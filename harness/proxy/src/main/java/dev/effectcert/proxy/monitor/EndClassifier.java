package dev.effectcert.proxy.monitor;

import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.proxy.ConnectionEnd;
import dev.effectcert.proxy.ConnectionEnd.Cause;
import dev.effectcert.proxy.framing.CloseNotice;

/**
 * Describes the end of one connection in the terms of a {@link dev.effectcert.evidence.event.LinkEvent.ConnectionEnded}.
 * "Directly" means within the service delay threshold.
 *
 * @param unanswered {@code PENDING} or {@code UNKNOWN} if a framed or an unframed request has no reply
 * @param isNewlyOpened whether the end directly follows the opening
 * @param isUnused whether no request has been answered
 * @param followsOnlyExchange whether the end directly follows the only request, or the start of its reply
 * @param followsTargetData whether the end directly follows data from the target
 * @param mayFollowReply whether the end directly follows the end of a request
 */
record EndClassifier(
        ConnectionEnd end,
        RequestState unanswered,
        boolean isNewlyOpened,
        boolean isUnused,
        boolean followsOnlyExchange,
        boolean followsTargetData,
        boolean mayFollowReply) {

    /** A driver that has read the announcement of an end may close first, so the order of the closes decides last. */
    Initiator findInitiator() {
        if (end.cause() == Cause.FAULT) {
            return Initiator.HARNESS;
        }
        boolean isClosedByHost = end.cause() == Cause.CLIENT;
        boolean isPending = unanswered == RequestState.PENDING;
        return switch (end.notice()) {
            case ERROR, ERROR_REPLY -> Initiator.TARGET;
            case BY_SERVER -> isPending ? Initiator.TARGET : Initiator.ANNOUNCEMENT;
            case BY_CLIENT, ONE_WAY_REQUEST -> isPending && !isClosedByHost ? Initiator.TARGET : Initiator.HOST;
            case NONE -> isClosedByHost && !mayFollowError() ? Initiator.HOST : Initiator.TARGET;
        };
    }

    RequestState findRequestState() {
        if (end.cause() == Cause.REFUSED || end.notice() == CloseNotice.ERROR_REPLY) {
            return RequestState.PENDING;
        }
        if (end.hasLostMessage() && (end.isFramed() || end.cause() == Cause.FAULT)) {
            return RequestState.PENDING;
        }
        if (unanswered != RequestState.IDLE) {
            return unanswered;
        }
        // The handshakes of MongoDB and AMQP are no requests, and a full server may close before it reads one.
        if (isNewlyOpened && isUnused && findInitiator() == Initiator.TARGET) {
            return RequestState.PENDING;
        }
        return mayFollowError() && mayFollowReply ? RequestState.UNKNOWN : RequestState.IDLE;
    }

    /** Returns whether the end is part of normal operation, and so has no record. */
    boolean isRoutine(boolean hasConnectionOwnership) {
        if (end.notice() == CloseNotice.ONE_WAY_REQUEST) {
            return true;
        }
        // A host that opens a connection for each operation may begin each with a handshake, which cannot own a lease.
        boolean endsOperation = followsOnlyExchange || (isNewlyOpened && !hasConnectionOwnership);
        return switch (findInitiator()) {
            case HARNESS -> false;
            case HOST, ANNOUNCEMENT -> !hasConnectionOwnership || followsOnlyExchange || (isNewlyOpened && isUnused);
            case TARGET -> mayFollowError() && endsOperation && !isFailedExchange();
        };
    }

    private boolean isFailedExchange() {
        return end.cause() == Cause.SERVER && (isUnused || unanswered != RequestState.IDLE);
    }

    /** In an unframed protocol, any message from the target can be an error that announces the end. */
    private boolean mayFollowError() {
        return !end.isFramed() && end.notice() == CloseNotice.NONE && followsTargetData;
    }
}
