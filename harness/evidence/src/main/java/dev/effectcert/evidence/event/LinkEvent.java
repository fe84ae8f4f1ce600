package dev.effectcert.evidence.event;

import dev.effectcert.plan.topology.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the proxy saw of a host's connections. These records do not say what a connection held. */
public sealed interface LinkEvent extends Event {
    /**
     * A connection that {@code sender} had opened to {@code target} has ended, or was refused. So has one that a member had
     * opened to {@code sender}, if a call on it was unfinished; {@code target} is then that member, and the end may be that of one HTTP/2 stream. Ends that are part of
     * normal operation have no record:
     *
     * <ul>
     *   <li>any end after the exit of {@code sender};
     *   <li>an end that directly follows the connection's only exchange, or a request that gets no reply by design;
     *   <li>under lease ownership, an end by the host, and an {@link Initiator#ANNOUNCEMENT}.
     * </ul>
     *
     * @param claimLink whether it carried only claims, and so no renewal and no completion write
     * @param request the shape of its latest unanswered request, or else of its latest one; empty if it had none
     * @param ageNs for how long it had been open
     */
    record ConnectionEnded(
            Sender sender,
            NodeId target,
            boolean claimLink,
            Initiator initiator,
            RequestState requestState,
            String request,
            long ageNs)
            implements LinkEvent {}

    /**
     * The host has opened a connection to {@code target} after the harness reset one on the same link. Each reset
     * connection has at most one such record.
     */
    record ConnectionReopened(Sender sender, NodeId target) implements LinkEvent {}

    /** An experiment has begun to hold a message. Its release is a {@link HostEvent.MessageHeld}. */
    record MessageHoldStarted(Sender sender, String shape, boolean fromHost, boolean idleTraffic)
            implements LinkEvent {}

    /** The host has begun TLS or GSSAPI encryption with {@code target}. Each incarnation has one record for each target. */
    record TrafficEncrypted(Sender sender, NodeId target) implements LinkEvent {}

    /**
     * The proxy has ceased to frame a connection of a known protocol to {@code target}, and so sees none of its errors. Each
     * incarnation has one record for each target and feature.
     *
     * @param feature the option of the protocol that caused it, such as compression; null after a parse error
     */
    record FramingLost(
            Sender sender, NodeId target, @Nullable String feature) implements LinkEvent {}

    /**
     * In a cell under no fault, step 0 of a workflow was dispatched to {@code sender}, and one message of its claim was
     * held while a rival claimed the step. Recorded when the workflow has ended.
     *
     * @param shape the {@link HostEvent.MessageHeld#shape} of that message, whose request named the step
     * @param fromHost whether the message was the request, and not its reply
     * @param rival the rival's state when the message was released
     * @param holder the result of {@code sender}; {@code UNKNOWN} if it had none, or if it went on during the hold
     * @param requestCounts for each gate entry of the workflow, how many requests of this shape its host had sent since
     *     the previous entry or the submission; then how many the last of those hosts sent afterwards
     */
    record ClaimRaced(
            Sender sender,
            String shape,
            boolean fromHost,
            ClaimState rival,
            ClaimState holder,
            List<Integer> requestCounts)
            implements LinkEvent {}

    enum ClaimState {
        WON,
        LOST,
        /** It has no result, one request that names the step has waited for half of the hold, and no stall explains that. */
        WAITING,
        UNKNOWN
    }

    enum Initiator {
        HOST,
        /** The target closed, reset or refused it, or sent an error or a message unasked upon which the host closed it. */
        TARGET,
        /** A reply that succeeded announced the end, so the host knows of it and no request has failed. */
        ANNOUNCEMENT,
        /** A fault of the proxy reset it. */
        HARNESS
    }

    enum RequestState {
        /** The host need not notice the end, so the connection can stay in its pool. */
        IDLE,
        /** It was refused, a message on it was dropped, or a framed request was unanswered or answered with the end. */
        PENDING,
        /** In an unframed protocol, no reply had followed the host's last data. */
        UNKNOWN
    }
}
