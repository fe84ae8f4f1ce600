package dev.effectcert.protocol.manifest;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The timings that an engine declares.
 *
 * @param takeoverTimeout the least time before another executor takes over a claimed step; null if none ever does
 * @param recoveryDeadline the most time before an interrupted step is taken over or, without takeover, before its
 *     restarted host resumes or abandons it
 * @param ackTimeout how long a host waits for an ack before it treats the attempt as failed
 * @param redeliveryHorizon the longest silence after which a healthy host may send again
 * @param stepTimeout the time after which the engine runs a step again although its owner is alive; null if it never does
 * @param sessionTimeout under connection ownership, the least time for which an owner is unreachable before its
 *     connection is ended; null if undeclared
 * @param clockSkewTolerance the largest difference between wall clocks under which the guarantee holds; null if
 *     undeclared
 */
public record Timings(
        @Nullable Duration takeoverTimeout,
        Duration recoveryDeadline,
        Duration ackTimeout,
        Duration redeliveryHorizon,
        @Nullable Duration stepTimeout,
        @Nullable Duration sessionTimeout,
        @Nullable Duration clockSkewTolerance) {
    /** Creates timings without {@code sessionTimeout} and {@code clockSkewTolerance}. */
    public Timings(
            @Nullable Duration takeoverTimeout,
            Duration recoveryDeadline,
            Duration ackTimeout,
            Duration redeliveryHorizon,
            @Nullable Duration stepTimeout) {
        this(takeoverTimeout, recoveryDeadline, ackTimeout, redeliveryHorizon, stepTimeout, null, null);
    }
}
