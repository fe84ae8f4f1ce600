package dev.effectcert.verdict.facts;

import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.text.Messages;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A period in which something recorded could have kept an executor from working normally.
 *
 * @param sender null if it affects every host of {@code agent}, or the services
 * @param period on the clock of {@code agent}
 * @param doubtNs how much of the start of {@code period} applies only if its record was made unusually late
 */
public record Fact(
        Kind kind, @Nullable Sender sender, int agent, TimeRange period, List<RecordId> records, long doubtNs) {
    /** A record normally follows its event within 1 part in this many of the stall threshold. */
    public static final int RECORD_DELAY_DIVISOR = 10;

    public Fact(Kind kind, @Nullable Sender sender, int agent, TimeRange period, List<RecordId> records) {
        this(kind, sender, agent, period, records, 0);
    }

    public enum Kind {
        /** From a crash or any other exit until the host's next incarnation is ready. */
        EXIT("its exit"),
        /** From the signal of a graceful stop until the host's next incarnation is ready. */
        STOP("its graceful stop"),
        /** From a crash until the services are recorded ready. */
        SERVICE_OUTAGE("a service outage"),
        /** The part of an outage in which no claim can have been granted. */
        SERVICES_DOWN("a service outage"),
        BROKEN_LINK("a connection that the harness reset"),
        CLOSED_LINK("a connection that a service or a peer closed"),
        CLOSED_HOLD("a connection that was closed while the harness held its traffic"),
        /** The engine has peer links and no service, so its hosts keep their state on each other. */
        PEER_EXIT("the exit of a peer"),
        PAUSE("a pause of %s"),
        WITNESS_PARTITION("a partition from the witness of %s"),
        LINK_PARTITION("a partition from services or peers of %s"),
        /** The message blocked no other, and is no part of the traffic of an idle host. */
        MESSAGE_HOLD("a message that the harness held for %s"),
        /** A request that an idle host sends too: a poll, a recovery scan or the renewal of a host's lease. */
        POLL_HOLD("a periodic request that the harness held for %s"),
        /** Any other held message. It can keep a host from renewing the lease of any step. */
        LINK_HOLD("messages that the harness held for %s"),
        /** From the start of a winning claim in a race until its report, in which the harness holds its replies. */
        CLAIM_HOLD("a claim that was held for %s"),
        /** It makes a step slow, and is no loss. */
        GATE_HOLD("a hold at the gate of %s"),
        SLOW_STEP("the declared stepTimeout"),
        LATE_ACK("an ack that was outstanding for %s"),
        CLOSED_ATTEMPT("an attempt whose connection closed before the ack"),
        REFUSED_ATTEMPT("an attempt that the receiver refused"),
        /** One framed request, which is normally answered at once, waited for all of {@code takeoverTimeout}. */
        SLOW_STORE("a request that a service left unanswered for %s"),
        /** A request that waits for work. It disturbs nothing, but its reply can grant a step to a paused host. */
        LONG_POLL("a long poll whose reply may have been late"),

        AGENT_STALL("a stall of the lab's agent of %s"),
        DISK_STALL("a stall of the lab's disk of %s"),
        HOST_STALL("%s without any traffic from the host"),
        SERVICE_DELAY("%s of waiting for a service"),
        SLOW_CLAIM("a claim that took %s"),
        /**
         * It can be the host's sign of life, or the mere acknowledgement of a grant. It begins with the request, and
         * the reply follows after {@code doubtNs}.
         */
        REPLY_HOLD("its reply to a peer, which the harness held for %s"),
        STATUS_DELAY("%s of slow status requests"),
        UNFRAMED_CLOSED_LINK("a connection of an unknown protocol that a service or a peer closed"),
        UNATTRIBUTED_CLOSED_LINK("a closed connection that is not known to have held the step"),
        /** It can be the completion write, or a notification that follows it. */
        UNATTRIBUTED_STALE_LINK("a write to a connection that a fault had closed"),
        /** A request that fails on it need not reach the proxy. */
        STALE_POOLED_LINK("an idle connection that a fault had closed, and that it had not yet replaced"),
        /** The engine has a service too, which may hold all of its state. */
        PEER_EXIT_BESIDE_SERVICE("the exit of a peer"),
        /** The harness version that recorded the run did not measure service latency. */
        UNMEASURED_SERVICE("service latency that was not measured");

        private static final Set<Kind> NOISE = EnumSet.range(AGENT_STALL, UNMEASURED_SERVICE);

        private final String template;

        Kind(String template) {
            this.template = template;
        }

        public boolean isHeldMessage() {
            return this == MESSAGE_HOLD || this == POLL_HOLD || this == LINK_HOLD;
        }

        /** Returns whether this kind is a fact that keeps an executor from being served by its store. */
        public boolean isHold() {
            return isHeldMessage()
                    || this == PAUSE
                    || this == LINK_PARTITION
                    || this == CLAIM_HOLD
                    || this == SLOW_STORE;
        }

        public boolean delaysStore() {
            return isHold()
                    || (isNoise() && this != UNATTRIBUTED_STALE_LINK && this != STALE_POOLED_LINK)
                    || this == SERVICE_OUTAGE;
        }

        public boolean isLabStall() {
            return this == AGENT_STALL || this == DISK_STALL;
        }

        /** Returns whether this kind can only raise doubt, and never explains a repeat. */
        public boolean isNoise() {
            return NOISE.contains(this);
        }
    }

    public long getStartNs() {
        return period.minNs();
    }

    public long getEndNs() {
        return period.maxNs();
    }

    public static List<TimeRange> mergePeriods(Stream<Fact> disturbances) {
        return TimeRange.mergeRanges(disturbances.map(Fact::period).toList());
    }

    /** Returns the one of {@code causes} that covers the most of {@code range}. */
    public static Fact findMainCause(List<Fact> causes, TimeRange range) {
        return Collections.max(
                causes,
                Comparator.comparingLong(
                        cause -> range.intersectRange(cause.period).getLengthNs()));
    }

    /** Returns a noun phrase, such as "a pause of 3000 ms". */
    public String formatDescription() {
        return kind.template.replace(
                "%s", period.isBounded() ? Messages.formatDuration(period.getLengthNs()) : "an unknown time");
    }

    public Fact withPeriod(TimeRange newPeriod) {
        return new Fact(kind, sender, agent, newPeriod, records);
    }

    public static Fact createForRecord(
            Kind kind, @Nullable Sender sender, Recorded<?> record, long startNs, long endNs) {
        return new Fact(kind, sender, record.getAgent(), new TimeRange(startNs, endNs), List.of(record.id()));
    }

    /** Creates a disturbance that began up to {@code detectionDelayNs} before {@code record}. */
    public static Fact createDetected(
            Kind kind, @Nullable Sender sender, Recorded<?> record, long detectionDelayNs, long endNs) {
        TimeRange period = new TimeRange(record.timeNs() - detectionDelayNs, endNs);
        return new Fact(
                kind,
                sender,
                record.getAgent(),
                period,
                List.of(record.id()),
                detectionDelayNs - detectionDelayNs / RECORD_DELAY_DIVISOR);
    }

    /** Creates a disturbance that lasted for the {@code durationNs} before {@code record}. */
    public static Fact createMeasured(Kind kind, @Nullable Sender sender, Recorded<?> record, long durationNs) {
        return createForRecord(kind, sender, record, record.timeNs() - durationNs, record.timeNs());
    }
}
