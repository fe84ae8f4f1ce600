package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.verdict.history.Disturbance;
import dev.effectcert.verdict.history.Disturbance.Kind;
import dev.effectcert.verdict.history.TimeRange;
import java.util.Optional;
import java.util.stream.Stream;

/** A service crashed while the step was in flight, or was down when the execution sent its effect. */
final class ServiceCrashRule implements LossRule {
    private static final Loss.Type FAILED_WRITE = CommitDoubtRule.TYPE.toAvoidable();

    @Override
    public Stream<Loss> streamLosses(Handover handover) {
        return handover.owner()
                .streamDisturbances(Kind.SERVICE_OUTAGE)
                .flatMap(outage -> streamLosses(handover, outage));
    }

    private static Stream<Loss> streamLosses(Handover handover, Disturbance outage) {
        TimeRange period = outage.period();
        Optional<Long> restartNs = handover.owner()
                .streamDisturbances(Kind.SERVICES_DOWN)
                .filter(down -> down.records().equals(outage.records()))
                .map(down -> down.period().maxNs())
                .findFirst();
        // Any other successor needs a claim, which no service grants before its restart.
        long grantNs = restartNs.orElse(period.minNs());
        long earliestNs =
                handover.isRerunByOwner() ? Math.min(grantNs, BrokenLinkRule.findLossNs(handover, outage)) : grantNs;
        boolean wasInFlight = handover.claimNs() < restartNs.orElse(period.maxNs())
                || BrokenLinkRule.mayUseBrokenConnection(handover, outage);
        Stream<Loss> crash = Stream.of(handover.createLoss(BrokenLinkRule.getType(handover), earliestNs, outage))
                .filter(_ -> wasInFlight);
        Stream<Loss> failedWrite = handover.owner().attemptTimesNs().stream()
                .filter(period::containsTime)
                .limit(1)
                .map(sentNs -> handover.createLoss(FAILED_WRITE, Math.max(sentNs, earliestNs), outage));
        return Stream.concat(crash, failedWrite);
    }
}
