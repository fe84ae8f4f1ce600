package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.verdict.history.Disturbance;
import dev.effectcert.verdict.history.Disturbance.Kind;
import dev.effectcert.verdict.history.TimeRange;
import java.util.stream.Stream;

/** A service crashed, or the executor's link to it broke, while the step was in flight. */
final class BrokenLinkRule implements LossRule {
    @Override
    public Stream<Loss> streamLosses(Handover handover) {
        // A pool may hand out a connection that broke a moment before the claim.
        long aftermathNs =
                handover.certainty() == Certainty.POSSIBLE ? handover.timeouts().stallNs() : 0;
        return handover.owner()
                .streamDisturbances(Kind.SERVICE_OUTAGE, Kind.BROKEN_LINK)
                .filter(cause -> handover.claimNs() < cause.period().maxNs() + aftermathNs)
                .flatMap(cause -> streamLosses(handover, cause));
    }

    private static Stream<Loss> streamLosses(Handover handover, Disturbance cause) {
        TimeRange period = cause.period();
        long timeNs = Math.max(period.minNs(), handover.claimNs());
        if (cause.kind() == Kind.BROKEN_LINK) {
            return Stream.of(Loss.createSingleUse(Loss.Type.BROKEN_LINK, timeNs, cause));
        }
        // Each execution that sends during the outage has a completion of its own that it cannot record.
        Stream<Loss> failedWrites = handover.owner().attemptTimesNs().stream()
                .filter(period::containsTime)
                .map(sentNs -> Loss.createRecurring(Loss.Type.SERVICE_CRASH, Math.max(sentNs, timeNs), cause));
        // The owner itself needs no claim to run the body again, and its attempt may be read only much later.
        boolean needsClaim = handover.certainty() == Certainty.PROVEN
                || !handover.owner().executor().equals(handover.successor());
        return Stream.concat(Stream.of(Loss.createSingleUse(Loss.Type.SERVICE_CRASH, timeNs, cause)), failedWrites)
                .map(loss -> needsClaim ? loss.withNextClaim(period.maxNs()) : loss);
    }
}
