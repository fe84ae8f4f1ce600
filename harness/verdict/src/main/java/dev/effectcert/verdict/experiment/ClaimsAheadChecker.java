package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ExperimentEvent.PointReached;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.experiment.ClaimsAheadScenarios;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.plan.experiment.WaitKind;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.text.Messages;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Finds a declared {@code claimsAhead} that the {@link ClaimsAheadScenarios} refute. It would excuse a step that nobody claimed. */
final class ClaimsAheadChecker {
    /** How long the step of {@code attempt} took to begin, from just before the end of its wait. */
    private record Delay(ExperimentAttempt attempt, long durationNs) {}

    private record Comparison(Delay loss, Delay control) {
        long computeDifferenceNs() {
            return loss.durationNs() - control.durationNs();
        }
    }

    private ClaimsAheadChecker() {}

    /** A claim outlives its owner by at least half of {@code takeoverTimeout}, as in the rule for a lease's expiry. */
    static Optional<Finding> checkDeclaration(Manifest manifest, List<ExperimentAttempt> landedScenarios) {
        long minDifferenceNs = Objects.requireNonNullElse(
                                manifest.timings().takeoverTimeout(),
                                manifest.timings().ackTimeout())
                        .toNanos()
                / 2;
        return ClaimsAheadScenarios.listWaitKinds(manifest).stream()
                .flatMap(kind -> compareDelays(manifest, kind, landedScenarios).stream())
                .max(Comparator.comparingLong(Comparison::computeDifferenceNs))
                .filter(comparison -> comparison.computeDifferenceNs() < minDifferenceNs)
                .map(comparison -> Finding.createForRun(
                        Reason.CLAIMS_AHEAD_NOT_OBSERVED,
                        "A waiting step began %s after the loss of the only host that could have claimed it, and after %s without that loss. A claim would have delayed it by at least %s."
                                .formatted(
                                        Messages.formatDuration(
                                                comparison.loss().durationNs()),
                                        Messages.formatDuration(
                                                comparison.control().durationNs()),
                                        Messages.formatDuration(minDifferenceNs)),
                        comparison.loss().attempt().records().getFirst().id(),
                        comparison.control().attempt().records().getFirst().id()));
    }

    private static Optional<Comparison> compareDelays(
            Manifest manifest, WaitKind kind, List<ExperimentAttempt> attempts) {
        return findMedianDelay(ClaimsAheadScenarios.createLoss(manifest, kind), attempts)
                .flatMap(loss -> findMedianDelay(ClaimsAheadScenarios.createControl(kind), attempts)
                        .map(control -> new Comparison(loss, control)));
    }

    private static Optional<Delay> findMedianDelay(Scenario scenario, List<ExperimentAttempt> attempts) {
        List<Delay> delays = attempts.stream()
                .filter(attempt -> attempt.experiment()
                                .workflow()
                                .equals(scenario.experiment().workflow())
                        && attempt.experiment()
                                .injections()
                                .equals(scenario.experiment().injections()))
                .map(ClaimsAheadChecker::measureDelay)
                .sorted(Comparator.comparingLong(Delay::durationNs))
                .toList();
        return delays.stream().skip(delays.size() / 2).findFirst();
    }

    /** A step that never began, as when it was abandoned, was delayed until the end of the attempt. */
    private static Delay measureDelay(ExperimentAttempt attempt) {
        int lastInjection = attempt.experiment().injections().size() - 1;
        List<EvidenceRecord> sincePoint = attempt.records().stream()
                .dropWhile(
                        record -> !(record.event() instanceof PointReached point && point.injection() == lastInjection))
                .toList();
        EvidenceRecord start = sincePoint.stream()
                .filter(record -> record.event() instanceof GateEntered)
                .findFirst()
                .orElse(sincePoint.getLast());
        return new Delay(attempt, start.timeNs() - sincePoint.getFirst().timeNs());
    }
}
