package dev.effectcert.verdict.model;

import dev.effectcert.verdict.facts.Fact.Kind;
import java.util.stream.Stream;

/** A draining executor may give up a step that it has sent or will never send, but not one that it goes on to send. */
final class StopRule {
    private static final Loss.Type TYPE = Loss.Type.createSingleUse(Rule.GRACEFUL_STOP);

    private StopRule() {}

    static Stream<Loss> streamLosses(Handover handover) {
        // An attempt after the exit came from an outbox.
        long sentNs = handover.owner().activity().attemptTimesNs().stream()
                .filter(timeNs -> timeNs <= handover.owner().deadlines().exitNs())
                .findFirst()
                .orElse(handover.claimNs());
        return handover.owner()
                .streamFacts(Kind.STOP)
                .map(stop -> handover.createLoss(TYPE, Math.max(stop.getStartNs(), sentNs), stop));
    }
}
