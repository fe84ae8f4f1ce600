package dev.effectcert.verdict.model;

import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.stream.Stream;

/**
 * A hold of all of {@code takeoverTimeout}, or of {@code ackTimeout} if there is no takeover, delayed the write that records
 * the step's completion. No manifest declares the timeout of that write, so any other delay of it leaves doubt.
 */
final class CompletionWriteRule {
    static final Loss.Type DOUBT_TYPE = Loss.Type.createRecurring(Rule.COMPLETION_WRITE);
    static final Loss.Type TYPE = DOUBT_TYPE.toAvoidable();

    private CompletionWriteRule() {}

    static Stream<Loss> streamLosses(Handover handover) {
        EngineTimeouts timeouts = handover.timeouts();
        long requiredNs = timeouts.hasTakeover() ? timeouts.takeoverNs() : timeouts.ackNs();
        Stream<Fact> longHolds =
                handover.owner().streamHolds().filter(hold -> hold.period().getLengthNs() >= requiredNs);
        Stream<Fact> delays = handover.owner()
                .streamStoreDelays()
                .filter(delay -> delay.kind().getCategory() != Fact.Category.OUTAGE)
                .filter(delay -> delay.kind() != Kind.CLAIM_HOLD && delay.kind() != Kind.SLOW_CLAIM);
        return Stream.concat(
                streamTimeouts(handover, TYPE, longHolds, timeouts.stallNs()),
                handover.needsProof()
                        ? Stream.empty()
                        : streamTimeouts(handover, DOUBT_TYPE, delays, timeouts.getRecordDelayNs()));
    }

    private static Stream<Loss> streamTimeouts(Handover handover, Loss.Type type, Stream<Fact> causes, long timeoutNs) {
        TimeRange commit = handover.findCommitPeriod();
        // Beside slow acks, the write can follow both an ack and a stall that were just too short for a record.
        boolean mayBeLate =
                !handover.needsProof() && handover.owner().activity().hasConcurrentSlowAck();
        long lastWriteNs = commit.maxNs() + (mayBeLate ? handover.timeouts().stallNs() : 0);
        return causes.filter(cause -> cause.getStartNs() <= lastWriteNs).flatMap(cause -> {
            long failureNs = Math.max(cause.getStartNs(), commit.minNs()) + timeoutNs;
            // A paused owner notices nothing, and one that is cut off cannot release the step. The end is recorded
            // late.
            boolean waitsForEnd = cause.kind() == Kind.PAUSE || (handover.needsProof() && !handover.isRerunByOwner());
            long releaseNs =
                    waitsForEnd ? cause.getEndNs() - handover.premises().getRecordDelayNs() : failureNs;
            return Stream.of(handover.createLoss(type, Math.max(failureNs, releaseNs), cause))
                    .filter(_ -> failureNs <= cause.getEndNs());
        });
    }
}
