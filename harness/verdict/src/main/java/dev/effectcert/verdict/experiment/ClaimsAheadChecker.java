package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ExperimentEvent.PointReached;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.experiment.ClaimsAheadScenarios;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.plan.experiment.WaitKind;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.classifier.RepeatClassifier;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepReader;
import dev.effectcert.verdict.text.Messages;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Finds a declared {@code claimsAhead} that the {@link ClaimsAheadScenarios} refute. It would excuse a step that nobody claimed. */
final class ClaimsAheadChecker {
    /** How long the step of {@code attempt} took to begin, from just before the end of its wait. */
    private record Delay(ExperimentAttempt attempt, long durationNs) {}

    private record Comparison(WaitKind kind, Delay loss, Delay control) {
        long computeDifferenceNs() {
            return loss.durationNs() - control.durationNs();
        }
    }

    private ClaimsAheadChecker() {}

    /**
     * One kind of wait confirms the declaration, since an engine may claim only that kind ahead. Any other kind refutes it if a
     * repeat needs it for that kind, as {@code isNeeded} tells.
     */
    static Optional<Finding> checkDeclaration(
            Manifest manifest, List<ExperimentAttempt> landedScenarios, Predicate<WaitKind> isNeeded) {
        // A claim outlives its owner by at least half of takeoverTimeout, as in the rule for a lease's expiry.
        long minDifferenceNs = Objects.requireNonNullElse(
                                manifest.timings().takeoverTimeout(),
                                manifest.timings().ackTimeout())
                        .toNanos()
                / 2;
        List<Comparison> comparisons = ClaimsAheadScenarios.listWaitKinds(manifest).stream()
                .flatMap(kind -> compareDelays(manifest, kind, landedScenarios).stream())
                .toList();
        boolean isConfirmed =
                comparisons.stream().anyMatch(comparison -> comparison.computeDifferenceNs() >= minDifferenceNs);
        return comparisons.stream()
                .filter(comparison -> comparison.computeDifferenceNs() < minDifferenceNs)
                .filter(comparison -> !isConfirmed || isNeeded.test(comparison.kind()))
                .max(Comparator.comparingLong(Comparison::computeDifferenceNs))
                .map(comparison -> Finding.createForRun(
                        Reason.CLAIMS_AHEAD_NOT_OBSERVED,
                        "A waiting step began %s after the loss of the only host that could have claimed it, and after %s without that loss. A claim would have delayed it by at least %s.%s"
                                .formatted(
                                        Messages.formatDuration(
                                                comparison.loss().durationNs()),
                                        Messages.formatDuration(
                                                comparison.control().durationNs()),
                                        Messages.formatDuration(minDifferenceNs),
                                        isConfirmed
                                                ? " Only such a claim would explain a repeat after a wait of the kind %s."
                                                        .formatted(Messages.formatConstant(comparison.kind()))
                                                : ""),
                        comparison.loss().attempt().records().getFirst().id(),
                        comparison.control().attempt().records().getFirst().id()));
    }

    /** Returns whether a repeat in {@code cell} needs a claim ahead of a wait of {@code kind}. The long timer stands for the short one too. */
    static boolean needsClaimAhead(CellEvidence cell, WaitKind kind) {
        int[] steps = WorkflowFindings.selectRepeatedOrAbandonedSteps(cell).stream()
                .filter(step -> step < cell.getPlan().getStepCount())
                .filter(step -> {
                    WaitKind stepKind = cell.getPlan().getWorkflowOfStep(step).waitKind();
                    return stepKind == kind || (stepKind == WaitKind.SHORT_TIMER && kind == WaitKind.LONG_TIMER);
                })
                .toArray();
        if (steps.length == 0) {
            return false;
        }
        RunHistory history = RunHistory.scanEvidence(cell, cell.getPlan());
        List<Boolean> results = new ArrayList<>();
        new StepReader(cell, history, IntStream.of(steps), Integer.MAX_VALUE)
                .readSteps(steps.length, new RepeatClassifier(history)::needsClaimAhead, results::add);
        return results.contains(true);
    }

    private static Optional<Comparison> compareDelays(
            Manifest manifest, WaitKind kind, List<ExperimentAttempt> attempts) {
        return findMedianDelay(ClaimsAheadScenarios.createLoss(manifest, kind), attempts)
                .flatMap(loss -> findMedianDelay(ClaimsAheadScenarios.createControl(kind), attempts)
                        .map(control -> new Comparison(kind, loss, control)));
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
