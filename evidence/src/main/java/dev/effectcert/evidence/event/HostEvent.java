package dev.effectcert.evidence.event;

/** The life cycle and the responsiveness of the engine's processes. */
public sealed interface HostEvent extends Event {

    /** Recorded before the process is started. */
    record HostStarting(Sender sender) implements HostEvent {}

    /** The first successful health check. The agent keeps checking until the host exits. */
    record HostReady(Sender sender) implements HostEvent {}

    /**
     * The process has ended.
     *
     * @param requested false if the host exited by itself
     */
    record HostExited(Sender sender, int exitCode, boolean requested) implements HostEvent {}

    /**
     * No health check succeeded during the {@code durationNs} before this record, which exceeds {@link
     * dev.effectcert.plan.Plan#getStallThreshold}. A ready host is provably responsive outside these intervals.
     */
    record HostStalled(Sender sender, long durationNs) implements HostEvent {}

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

    /** A service exited by itself. The agent restarts it. */
    record ServiceExited(String service, int exitCode) implements HostEvent {}

    record ServiceReady(String service) implements HostEvent {}
}
