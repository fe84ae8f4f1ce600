package dev.effectcert.evidence.event;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The life cycle and the responsiveness of the engine's processes. */
public sealed interface HostEvent extends Event {

    /** Recorded before the process is started. */
    record HostStarting(Sender sender) implements HostEvent {}

    /** The incarnation that is starting is its host's first of the new build, after the previous build. */
    record HostUpgraded(Sender sender) implements HostEvent {}

    /** The first successful health check. The agent keeps checking until the host exits. */
    record HostReady(Sender sender) implements HostEvent {}

    /**
     * The process has ended.
     *
     * @param requested false if the host exited by itself
     */
    record HostExited(Sender sender, int exitCode, boolean requested) implements HostEvent {}

    /**
     * The host sent nothing during the {@code durationNs} before this record, which exceeds {@link
     * dev.effectcert.plan.Plan#getStallThreshold}. A ready host is provably running outside these intervals. Before
     * version 0.3.0, only replies to health checks counted as traffic.
     *
     * @param starvedNs how long the machine denied the host a processor meanwhile; null unless that was a large part of the stall. It
     *     only says whose noise the stall was
     */
    record HostStalled(
            Sender sender, long durationNs, @Nullable Long starvedNs) implements HostEvent {
        public HostStalled(Sender sender, long durationNs) {
            this(sender, durationNs, null);
        }
    }

    /**
     * Throughout the {@code durationNs} before this record, the host was waiting for a service or a peer to answer a
     * request of one shape. Only waits of at least {@link dev.effectcert.plan.Plan#getServiceDelayThreshold} count. A
     * wait that continues is recorded in parts. Long polls are recorded too, and the judge tells them apart.
     *
     * @param request the shape: the request's statement, command or route, without ids and numbers
     * @param longestWaitNs the longest that one request had waited by the time of this record
     */
    record ServiceDelayed(Sender sender, String request, long durationNs, long longestWaitNs) implements HostEvent {
        /** The shape of requests in which the proxy can read nothing, as under TLS. */
        public static final String OPAQUE_SHAPE = "bytes";
        /** The shape of all requests beyond an incarnation's limit of distinct shapes. */
        public static final String OVERFLOW_SHAPE = "other requests";

        /** Returns whether the proxy paired each request with its reply. Any other shape begins with {@link #OPAQUE_SHAPE}. */
        public boolean hasFramedShape() {
            return !request.startsWith(OPAQUE_SHAPE) && !request.equals(OVERFLOW_SHAPE);
        }

        /** Returns whether the shape can stand for a long poll and for other requests at once. */
        public boolean hasAmbiguousShape() {
            return request.equals(OPAQUE_SHAPE) || request.equals(OVERFLOW_SHAPE);
        }
    }

    /**
     * The host took the {@code durationNs} before this record, at least {@link
     * dev.effectcert.plan.Plan#getServiceDelayThreshold}, over a status request. That can reveal a wait which the proxy
     * cannot see, as in a connection pool or behind other requests on one connection.
     */
    record StatusDelayed(Sender sender, long durationNs) implements HostEvent {}

    /**
     * How the services answered the host under no fault, from its hold at the gate of {@code step} or from the
     * submission of that step's workflow. The latter kind has no {@code waitingShapes}.
     *
     * @param promptShapes the framed shapes that occurred, and of which no request waited for {@link
     *     dev.effectcert.plan.Plan#getServiceDelayThreshold}
     * @param waitingShapes the shapes, framed or not, that had a request open for at least half of the hold
     */
    record RequestsProfiled(Sender sender, int step, List<String> promptShapes, List<String> waitingShapes)
            implements HostEvent {}

    /**
     * An experiment reset {@code connectionCount} connections of the host to services or peers, within the {@code
     * durationNs} before this record. Dropping a message resets one, and the drops of a batch together count as one.
     */
    record ConnectionsReset(Sender sender, int connectionCount, long durationNs) implements HostEvent {}

    /**
     * An experiment held a message between the host and a service or a peer throughout the {@code durationNs} before
     * this record.
     *
     * @param shape that of the request, also for its reply
     * @param fromHost whether the host sent the message
     * @param idleTraffic whether an idle host sends this shape too, so that it may renew a lease on the whole host
     * @param blockedMessageCount how many later messages waited behind it
     * @param connectionClosed whether either side closed the connection during the hold, other than by the server's end
     *     of file behind its held message
     * @param replyDelayNs if it was the host's reply to a peer, and neither idle traffic nor ahead of another message,
     *     the time from the request to that reply; otherwise null
     */
    record MessageHeld(
            Sender sender,
            String shape,
            boolean fromHost,
            boolean idleTraffic,
            int blockedMessageCount,
            boolean connectionClosed,
            long durationNs,
            @Nullable Long replyDelayNs)
            implements HostEvent {
        public MessageHeld(
                Sender sender,
                String shape,
                boolean fromHost,
                boolean idleTraffic,
                int blockedMessageCount,
                boolean connectionClosed,
                long durationNs) {
            this(sender, shape, fromHost, idleTraffic, blockedMessageCount, connectionClosed, durationNs, null);
        }

        public MessageHeld withoutBlockedMessages() {
            return new MessageHeld(sender, shape, fromHost, idleTraffic, 0, connectionClosed, durationNs, replyDelayNs);
        }
    }

    /**
     * Each process has read a wall clock that is {@code offsetNs} ahead of the machine's. This is neither a loss nor noise.
     *
     * @param host the one host concerned, or -1 for every host and service
     */
    record ClocksShifted(int host, long offsetNs) implements HostEvent {}

    /** An experiment could not shift a clock, or cannot prove that its process saw the shift. */
    record ClockShiftMissed(String cause) implements HostEvent {}

    /** A service exited by itself. The agent restarts it. */
    record ServiceExited(String service, int exitCode) implements HostEvent {}

    /** Recorded before the process is started. */
    record ServiceStarting(String service) implements HostEvent {}

    record ServiceReady(String service) implements HostEvent {}
}
