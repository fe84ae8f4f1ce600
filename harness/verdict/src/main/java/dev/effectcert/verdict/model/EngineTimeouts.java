package dev.effectcert.verdict.model;

import dev.effectcert.plan.Plan;
import dev.effectcert.protocol.manifest.Timings;
import dev.effectcert.verdict.facts.Certainty;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.timeline.TimeRange;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The least time that each declared timeout takes on an agent's clock. One that is not declared is infinite.
 *
 * @param stallNs a shorter stall or late ack leaves no record
 * @param hasConnectionOwnership whether an owner keeps its step for as long as its connection lives, and has no lease
 */
public record EngineTimeouts(
        long takeoverNs, long ackNs, long stepNs, long recoveryNs, long stallNs, boolean hasConnectionOwnership) {
    /** A store's timers round, and its clock drifts, so a lease or a step may time out early by 1 part in this many. */
    private static final long TOLERANCE_DIVISOR = 50;

    public static EngineTimeouts fromPlan(Plan plan) {
        Timings timings = plan.getManifest().timings();
        return new EngineTimeouts(
                applyTolerance(timings.takeoverTimeout()),
                timings.ackTimeout().toNanos(),
                applyTolerance(timings.stepTimeout()),
                timings.recoveryDeadline().toNanos(),
                plan.getStallThreshold().toNanos(),
                plan.getManifest().hasConnectionOwnership());
    }

    private static long applyTolerance(@Nullable Duration timeout) {
        return timeout == null
                ? TimeRange.INFINITY_NS
                : Math.min(
                        TimeRange.INFINITY_NS,
                        TimeUnit.NANOSECONDS.convert(timeout.minus(timeout.dividedBy(TOLERANCE_DIVISOR))));
    }

    boolean hasTakeover() {
        return takeoverNs < TimeRange.INFINITY_NS;
    }

    boolean hasLease() {
        return hasTakeover() && !hasConnectionOwnership;
    }

    /** Returns the time that a healthy executor has to record a step's completion. */
    long getSettlementNs() {
        return hasTakeover() ? takeoverNs : recoveryNs;
    }

    /** Returns the time by which a record normally follows its event at most. */
    long getRecordDelayNs() {
        return stallNs / Fact.RECORD_DELAY_DIVISOR;
    }

    /** Returns by how much a search of {@code certainty} takes a record to have followed its event. */
    long getRecordDelayNs(Certainty certainty) {
        return certainty == Certainty.PROVEN ? getRecordDelayNs() : stallNs;
    }
}
