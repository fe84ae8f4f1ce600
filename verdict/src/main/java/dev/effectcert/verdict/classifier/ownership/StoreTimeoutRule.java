package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.verdict.history.Disturbance;
import dev.effectcert.verdict.history.Disturbance.Kind;
import dev.effectcert.verdict.history.TimeRange;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A request of the running execution to its store went unanswered for long enough to time out, so that the engine may
 * treat the step as failed. No manifest declares that timeout, so it is taken to be at least the stall threshold.
 */
final class StoreTimeoutRule implements LossRule {
    @Override
    public Stream<Loss> streamLosses(Handover handover) {
        long runningNs = Math.max(handover.claimNs(), handover.getRunningSinceNs());
        return handover.owner()
                .streamDisturbances(Kind.PAUSE, Kind.LINK_PARTITION, Kind.LONG_SERVICE_DELAY)
                .flatMap(cause -> findTimeout(handover, cause, runningNs).stream());
    }

    private static Optional<Loss> findTimeout(Handover handover, Disturbance cause, long runningNs) {
        long stallNs = handover.timeouts().stallNs();
        TimeRange period = cause.period();
        long timeoutNs = Math.max(period.minNs(), runningNs) + stallNs;
        if (timeoutNs > period.maxNs()) {
            return Optional.empty();
        }
        // Another host learns of the failure only through the store. A fault's end is recorded after a health check.
        long timeNs = handover.isOnSameHost() ? timeoutNs : Math.max(timeoutNs, period.maxNs() - stallNs);
        return Optional.of(Loss.createRecurring(Loss.Type.STORE_TIMEOUT, timeNs, cause));
    }
}
