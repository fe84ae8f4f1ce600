package dev.effectcert.verdict.model;

import dev.effectcert.plan.Plan;
import dev.effectcert.protocol.manifest.Timings;
import dev.effectcert.verdict.facts.Tolerances;
import dev.effectcert.verdict.timeline.TimeRange;

/**
 * The least time that each declared timeout takes on an agent's clock. One that is not declared is infinite.
 *
 * @param stallNs a shorter stall or late ack leaves no record
 */
public record EngineTimeouts(long takeoverNs, long ackNs, long stepNs, long recoveryNs, long stallNs) {
    public static EngineTimeouts fromPlan(Plan plan) {
        Timings timings = plan.getManifest().timings();
        return new EngineTimeouts(
                Tolerances.getShortestTimeoutNs(timings.takeoverTimeout()),
                timings.ackTimeout().toNanos(),
                Tolerances.getShortestTimeoutNs(timings.stepTimeout()),
                timings.recoveryDeadline().toNanos(),
                plan.getStallThreshold().toNanos());
    }

    boolean hasTakeover() {
        return takeoverNs < TimeRange.INFINITY_NS;
    }

    /** Returns the time that a healthy executor has to record a step's completion. */
    long getSettlementNs() {
        return hasTakeover() ? takeoverNs : recoveryNs;
    }

    /** Returns the time by which a record normally follows its event at most. */
    public long getRecordDelayNs() {
        return Tolerances.getRecordDelayNs(stallNs);
    }
}
