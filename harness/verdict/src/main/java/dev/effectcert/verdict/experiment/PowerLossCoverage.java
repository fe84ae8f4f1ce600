package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.event.PowerEvent.PowerLossUnavailable;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.result.ExperimentResult;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives whether a run covered a loss of power. */
final class PowerLossCoverage {
    private PowerLossCoverage() {}

    /** Returns null if the run planned no such experiment. */
    static Coverage.@Nullable PowerLoss countExperiments(Collection<ExperimentResult> results) {
        List<ExperimentResult> planned = results.stream()
                .filter(result -> result.experiment().hasPowerLoss())
                .toList();
        return planned.isEmpty()
                ? null
                : new Coverage.PowerLoss(
                        planned.size(),
                        (int) planned.stream()
                                .filter(ExperimentResult::hasLanded)
                                .count(),
                        findOmission(planned)
                                .map(omission -> omission.event().cause())
                                .orElse(null));
    }

    /** Any other run only states the omission. */
    static Optional<Finding> checkCertifyingRun(Collection<ExperimentResult> results) {
        return findOmission(results)
                .map(omission -> Finding.createForRun(
                        Reason.PLAN_INCOMPLETE,
                        "Agent %s could not stage a loss of power: %s."
                                .formatted(omission.getAgent(), omission.event().cause()),
                        omission.id()));
    }

    private static Optional<Recorded<PowerLossUnavailable>> findOmission(Collection<ExperimentResult> results) {
        return results.stream()
                .filter(result -> !result.hasLanded())
                .flatMap(result -> result.attempts().stream())
                .flatMap(entry -> entry.attempt().records().stream())
                .flatMap(record -> record.event() instanceof PowerLossUnavailable omission
                        ? Stream.of(new Recorded<>(record.id(), record.timeNs(), omission))
                        : Stream.empty())
                .findFirst();
    }
}
