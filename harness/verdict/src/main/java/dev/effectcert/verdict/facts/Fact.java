package dev.effectcert.verdict.facts;

import static dev.effectcert.verdict.facts.Certainty.POSSIBLE;
import static dev.effectcert.verdict.facts.Certainty.PROVEN;

import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.text.Messages;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A period in which something recorded could have kept an executor from working normally.
 *
 * @param sender null if it affects every host of {@code agent}, or the services
 * @param period on the clock of {@code agent}
 * @param startUncertaintyNs how much of the start of {@code period} applies only if its record was made unusually late
 */
public record Fact(
        Kind kind,
        @Nullable Sender sender,
        int agent,
        TimeRange period,
        List<RecordId> records,
        long startUncertaintyNs) {
    public Fact(Kind kind, @Nullable Sender sender, int agent, TimeRange period, List<RecordId> records) {
        this(kind, sender, agent, period, records, 0);
    }

    /** What a fact says about an executor, whichever fault or observation it comes from. */
    public enum Category {
        /** Its process ended, or was told to. */
        EXIT,
        /** It and its store did not hear from each other. */
        UNREACHABLE,
        /** A service that it uses was down. */
        OUTAGE,
        CONNECTION_END,
        /** The receiver refused its attempt, or kept the ack from it. */
        REFUSAL,
        /** It was running normally, but a rule reads this circumstance. */
        CONDITION
    }

    /** The source of a fact. One whose certainty is {@link Certainty#POSSIBLE} is noise. */
    public enum Kind {
        /** From a crash or any other exit until the host's next incarnation is ready. */
        EXIT(Category.EXIT, PROVEN, "its exit"),
        /** From the signal of a graceful stop until the host's next incarnation is ready. */
        STOP(Category.EXIT, PROVEN, "its graceful stop"),

        PAUSE(Category.UNREACHABLE, PROVEN, "a pause of %s"),
        LINK_PARTITION(Category.UNREACHABLE, PROVEN, "a partition from services or peers of %s"),
        /** The message blocked no other, and is no part of the traffic of an idle host. */
        MESSAGE_HOLD(Category.UNREACHABLE, PROVEN, "a message that the harness held for %s"),
        /** As {@link #MESSAGE_HOLD}, of a request whose reply decides who wins a race. */
        CLAIM_REQUEST_HOLD(Category.UNREACHABLE, PROVEN, "a claim request that the harness held for %s"),
        /** A request that an idle host sends too: a poll, a recovery scan or the renewal of a host's lease. */
        POLL_HOLD(Category.UNREACHABLE, PROVEN, "a periodic request that the harness held for %s"),
        /** Any other held message. It can keep a host from renewing the lease of any step. */
        LINK_HOLD(Category.UNREACHABLE, PROVEN, "messages that the harness held for %s"),
        /** From the start of a winning claim in a race until its report, in which the harness holds its replies. */
        CLAIM_HOLD(Category.UNREACHABLE, PROVEN, "a claim that was held for %s"),
        /** A pause or an isolation. It touches only the executors that the member served. */
        MEMBER_HOLD(Category.UNREACHABLE, PROVEN, "a pause or an isolation of its serving member of %s"),
        /** It touches no executor whose workflow went on meanwhile, since the store then needs no such link to serve it. */
        MEMBER_LINK_HOLD(Category.UNREACHABLE, PROVEN, "links between members that the harness held for %s"),
        /** One framed request, which is normally answered at once, waited for all of {@code takeoverTimeout}. */
        SLOW_STORE(Category.UNREACHABLE, PROVEN, "a request that a service left unanswered for %s"),
        REJECTION_HOLD(Category.UNREACHABLE, PROVEN, "requests that the harness answered with errors for %s"),
        /** Until the crash of the services. It touches only an executor that had to wait for them. */
        SYNC_HOLD(Category.UNREACHABLE, PROVEN, "syncs of the services that the harness held for %s"),
        /** The agent recorded nothing for a whole lease. Every link passes through it. */
        AGENT_FREEZE(Category.UNREACHABLE, PROVEN, "a freeze of the lab's agent of %s"),
        AGENT_STALL(Category.UNREACHABLE, POSSIBLE, "a stall of the lab's agent of %s"),
        DISK_STALL(Category.UNREACHABLE, POSSIBLE, "a stall of the lab's disk of %s"),
        HOST_STALL(Category.UNREACHABLE, POSSIBLE, "%s without any traffic from the host"),
        /** Every rule reads it as a {@link #HOST_STALL}. It differs only in whose noise it is. */
        HOST_STARVATION(Category.UNREACHABLE, POSSIBLE, "%s in which the lab starved the host of processor time"),
        SERVICE_DELAY(Category.UNREACHABLE, POSSIBLE, "%s of waiting for a service"),
        STATUS_DELAY(Category.UNREACHABLE, POSSIBLE, "%s of slow status requests"),
        /** It hit a member that can have pushed the step unseen, or that can lead the lock service of a pushing server. */
        UNSEEN_MEMBER_FAULT(
                Category.UNREACHABLE, POSSIBLE, "a fault of %s in a member that is not known to have served it"),
        /** The executor waited for no request meanwhile. A renewal that expects no reply can still have been blocked. */
        UNNOTICED_SYNC_HOLD(
                Category.UNREACHABLE,
                POSSIBLE,
                "syncs that the harness held for %s, and for which no request is known to have waited"),
        SLOW_CLAIM(Category.UNREACHABLE, POSSIBLE, "a claim that took %s"),
        /**
         * It can be the host's sign of life, or the mere acknowledgement of a grant. It begins with the request, and
         * the reply follows after {@code startUncertaintyNs}.
         */
        REPLY_HOLD(Category.UNREACHABLE, POSSIBLE, "its reply to a peer, which the harness held for %s"),

        /** From a crash until the services are recorded ready. */
        SERVICE_OUTAGE(Category.OUTAGE, PROVEN, "a service outage"),

        /** From the exit of one member among several until it is ready. It touches only the executors that it served. */
        MEMBER_OUTAGE(Category.OUTAGE, PROVEN, "a crash of its serving member"),
        RESET(Category.CONNECTION_END, PROVEN, "a connection that the harness reset"),
        /** It ended every connection just before the gate, and the host opened none until its body had begun. */
        UNNOTICED_RESET(Category.CONNECTION_END, PROVEN, "a reset of all its connections"),
        CLOSED_HOLD(Category.CONNECTION_END, PROVEN, "a connection that was closed while the harness held its traffic"),
        /** The peer knew the workflow, and a request of the executor to it failed. */
        PEER_EXIT(Category.CONNECTION_END, PROVEN, "the exit of a peer"),
        DISCARDED_CONNECTION(
                Category.CONNECTION_END,
                PROVEN,
                "a connection that it closed after an error that the harness had sent"),
        UNRELATED_PEER_EXIT(Category.CONNECTION_END, POSSIBLE, "the exit of a peer"),
        CLOSED_CONNECTION(
                Category.CONNECTION_END, POSSIBLE, "a closed connection that is not known to have held the step"),

        WITNESS_PARTITION(Category.REFUSAL, PROVEN, "a partition from the witness of %s"),
        LATE_ACK(Category.REFUSAL, PROVEN, "an ack that was outstanding for %s"),
        CLOSED_ATTEMPT(Category.REFUSAL, PROVEN, "an attempt whose connection closed before the ack"),
        REFUSED_ATTEMPT(Category.REFUSAL, PROVEN, "an attempt that the receiver refused"),

        /** The part of an outage in which no claim can have been granted. */
        SERVICES_DOWN(Category.CONDITION, PROVEN, "a service outage"),
        /** It makes a step slow, and is no loss. */
        GATE_HOLD(Category.CONDITION, PROVEN, "a hold at the gate of %s"),
        SLOW_STEP(Category.CONDITION, PROVEN, "the declared stepTimeout"),
        /** A request that waits for work. It disturbs nothing, but its reply can grant a step to a paused host. */
        LONG_POLL(Category.CONDITION, PROVEN, "a long poll whose reply may have been late"),
        /** It followed the execution's effect, or aborted a transaction that was open at the execution's start. */
        STORE_ERROR(Category.CONDITION, PROVEN, "an error of the store"),
        /** As {@link #STORE_ERROR}, but of a request that named no workflow; or any error of an unavailable store. */
        UNATTRIBUTED_ERROR(Category.CONDITION, POSSIBLE, "an error of the store that is not known to concern the step"),
        /** From a member's call that named the workflow until the end of its connection, by which it had not finished. */
        INTERRUPTED_CALL(
                Category.CONDITION, PROVEN, "a call whose connection ended after %s while the host was unreachable"),
        /** Only says whose noise a wait was. */
        SCHEDULING_DELAY(Category.CONDITION, POSSIBLE, "%s that the lab's threads waited for a processor"),
        CLOCK_SKEW(Category.CONDITION, PROVEN, "a wall clock that the harness had skewed"),
        /** From the first idle connection that a fault ended, for as long as the process lives. */
        STALE_POOL(
                Category.CONDITION,
                POSSIBLE,
                "an idle connection that a fault had closed, and that its pool may have kept"),
        /** The host had replaced the connection when the execution entered its gate. */
        SURVIVED_RESET(Category.CONDITION, POSSIBLE, "a request that failed on a reset connection before its gate");

        private final Category category;
        private final Certainty certainty;
        private final String template;

        Kind(Category category, Certainty certainty, String template) {
            this.category = category;
            this.certainty = certainty;
            this.template = template;
        }

        public Category getCategory() {
            return category;
        }

        public boolean isHeldMessage() {
            return this == MESSAGE_HOLD
                    || this == CLAIM_REQUEST_HOLD
                    || this == POLL_HOLD
                    || this == LINK_HOLD
                    || this == REJECTION_HOLD;
        }

        /** Returns whether this kind provably keeps an executor from being served by its store. */
        public boolean isHold() {
            return category == Category.UNREACHABLE && !isNoise();
        }

        /** Returns whether this kind holds all traffic between a host and its store. */
        public boolean cutsOffHost() {
            return this == PAUSE || this == LINK_PARTITION;
        }

        public boolean delaysStore() {
            return category == Category.UNREACHABLE || category == Category.OUTAGE;
        }

        /** Returns whether this kind is the failure of one attempt, and begins with that attempt. */
        public boolean concernsOneAttempt() {
            return this == REFUSED_ATTEMPT || this == CLOSED_ATTEMPT || this == LATE_ACK;
        }

        public boolean hitsMembers() {
            return this == MEMBER_HOLD || this == MEMBER_LINK_HOLD || this == MEMBER_OUTAGE;
        }

        public boolean isLabStall() {
            return this == AGENT_STALL || this == DISK_STALL;
        }

        public boolean isHostStall() {
            return this == HOST_STALL || this == HOST_STARVATION;
        }

        public boolean isLabNoise() {
            return isLabStall() || this == HOST_STARVATION;
        }

        /** Returns whether this kind can only raise doubt, and never explains a repeat. */
        public boolean isNoise() {
            return certainty == POSSIBLE;
        }
    }

    public long getStartNs() {
        return period.minNs();
    }

    public long getEndNs() {
        return period.maxNs();
    }

    public static List<TimeRange> mergePeriods(Stream<Fact> facts) {
        return TimeRange.mergeRanges(facts.map(Fact::period).toList());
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

    public Fact withKind(Kind newKind) {
        return new Fact(newKind, sender, agent, period, records, startUncertaintyNs);
    }

    public Fact withPeriod(TimeRange newPeriod) {
        return new Fact(kind, sender, agent, newPeriod, records);
    }

    /** Returns this fact without its part before {@code earliestNs}. */
    public Fact withEarliestStart(long earliestNs) {
        long startNs = Math.clamp(earliestNs, getStartNs(), getEndNs());
        long uncertaintyNs = Math.max(0, startUncertaintyNs - (startNs - getStartNs()));
        return new Fact(kind, sender, agent, new TimeRange(startNs, getEndNs()), records, uncertaintyNs);
    }

    public static Fact createForRecord(
            Kind kind, @Nullable Sender sender, Recorded<?> record, long startNs, long endNs) {
        return new Fact(kind, sender, record.getAgent(), new TimeRange(startNs, endNs), List.of(record.id()));
    }

    /** Creates a fact that began up to {@code detectionDelayNs} before {@code record}. */
    public static Fact createDetected(
            Kind kind, @Nullable Sender sender, Recorded<?> record, long detectionDelayNs, long endNs) {
        TimeRange period = new TimeRange(record.timeNs() - detectionDelayNs, endNs);
        return new Fact(
                kind,
                sender,
                record.getAgent(),
                period,
                List.of(record.id()),
                detectionDelayNs - Tolerances.getRecordDelayNs(detectionDelayNs));
    }

    /** Creates a fact that lasted for the {@code durationNs} before {@code record}. */
    public static Fact createMeasured(Kind kind, @Nullable Sender sender, Recorded<?> record, long durationNs) {
        return createForRecord(kind, sender, record, record.timeNs() - durationNs, record.timeNs());
    }
}
