package dev.effectcert.verdict.history;

import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.event.Sender;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A period in which something recorded could have kept an executor from working normally.
 *
 * @param sender null if it affects every host of {@code agent}, or the services
 * @param period on the clock of {@code agent}
 * @param doubtNs how much of the start of {@code period} applies only if its record was made unusually late
 */
public record Disturbance(
        Kind kind, @Nullable Sender sender, int agent, TimeRange period, List<RecordId> records, long doubtNs) {

    public Disturbance(Kind kind, @Nullable Sender sender, int agent, TimeRange period, List<RecordId> records) {
        this(kind, sender, agent, period, records, 0);
    }

    /** Faults come before the measurements in which they also show. */
    public enum Kind {
        /** From a crash or any other exit until the host's next incarnation is ready. */
        EXIT,
        /** From the signal of a graceful stop until the host's next incarnation is ready. */
        STOP,
        SERVICE_OUTAGE,
        /** Replies from the services were discarded, and their connections reset. */
        BROKEN_LINK,
        PAUSE,
        WITNESS_PARTITION,
        /** A partition from services or peers. */
        LINK_PARTITION,
        /** The harness held an executor at a gate. That makes a step slow, and is no loss. */
        GATE_HOLD,
        /** The harness could hold the replies to a winning claim. */
        CLAIM_HOLD,
        LATE_ACK,
        CLOSED_CONNECTION,
        /** A measured stall of a host or its agent. */
        STALL,
        /** A measured wait for a service or a peer. */
        SERVICE_DELAY,
        /** A service delay in which a single request waited for the stall threshold. */
        LONG_SERVICE_DELAY,
        /** A slow status request, or a wait that may be a long poll. */
        SUSPECTED_SERVICE_DELAY,
        /** A request that waits for work. It disturbs nothing, but its reply can grant a step to a suspended host. */
        LONG_POLL,
        /** The harness version that recorded the run did not measure service latency. */
        UNMEASURED_SERVICE;

        public boolean isConfirmed() {
            return this != SUSPECTED_SERVICE_DELAY && this != UNMEASURED_SERVICE;
        }
    }

    static Disturbance createForRecord(
            Kind kind, @Nullable Sender sender, Recorded<?> record, long startNs, long endNs) {
        return new Disturbance(kind, sender, record.getAgent(), new TimeRange(startNs, endNs), List.of(record.id()));
    }

    /** Creates a disturbance that began up to {@code detectionDelayNs} before {@code record}, and normally a tenth of that. */
    static Disturbance createDetected(
            Kind kind, @Nullable Sender sender, Recorded<?> record, long detectionDelayNs, long endNs) {
        TimeRange period = new TimeRange(record.timeNs() - detectionDelayNs, endNs);
        return new Disturbance(
                kind,
                sender,
                record.getAgent(),
                period,
                List.of(record.id()),
                detectionDelayNs - detectionDelayNs / 10);
    }

    /** Creates a disturbance that lasted for the {@code durationNs} before {@code record}. */
    static Disturbance createMeasured(Kind kind, @Nullable Sender sender, Recorded<?> record, long durationNs) {
        return createForRecord(kind, sender, record, record.timeNs() - durationNs, record.timeNs());
    }
}
