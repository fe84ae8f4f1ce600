package dev.effectcert.verdict.result;

import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.experiment.AttemptSeries;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Status;
import java.util.List;

/**
 * What the evidence shows of one experiment, over all of its attempts.
 *
 * @param isRequired whether a pass needs it to land
 * @param attempts by cell, and then in order; empty if it never started
 * @param findings those of discarded attempts too, permitted repeats included, by the precedence of their reasons
 */
public record ExperimentResult(
        String id, Experiment experiment, boolean isRequired, List<CellAttempt> attempts, List<Finding> findings) {

    public record CellAttempt(CellEvidence cell, ExperimentAttempt attempt) {}

    /** From worst to best. */
    public enum Grade {
        VIOLATION,
        /** A finding denies a pass, but proves no violation. */
        BLOCKED,
        NOT_LANDED,
        AVOIDABLE_REPEAT,
        EXPLAINED_REPEAT,
        NO_REPEAT,
        INAPPLICABLE
    }

    public Grade getGrade() {
        Reason reason =
                findings.isEmpty() ? Reason.SATISFIED : findings.getFirst().reason();
        if (reason.getStatus() != Status.MET) {
            return reason.getStatus() == Status.UNMET ? Grade.VIOLATION : Grade.BLOCKED;
        }
        if (!hasLanded()) {
            return isCovered() ? Grade.INAPPLICABLE : Grade.NOT_LANDED;
        }
        if (findings.isEmpty()) {
            return Grade.NO_REPEAT;
        }
        return hasReason(Reason.AVOIDABLE_REPEAT) ? Grade.AVOIDABLE_REPEAT : Grade.EXPLAINED_REPEAT;
    }

    public boolean hasReason(Reason reason) {
        return findings.stream().anyMatch(finding -> finding.reason() == reason);
    }

    public boolean hasLanded() {
        return createSeries().hasLanded();
    }

    public boolean hasLandedOnlyInBatches() {
        return hasLanded()
                && attempts.stream()
                        .map(CellAttempt::attempt)
                        .allMatch(attempt -> attempt.isBatched() || attempt.needsRetry());
    }

    /** Lists the attempts that were alone or that landed. A miss in a batch shows nothing about its experiment. */
    public List<CellAttempt> listCountedAttempts() {
        return attempts.stream().filter(entry -> entry.attempt().isCounted()).toList();
    }

    public boolean lacksUndisturbedAttempt() {
        return createSeries().lacksUndisturbedAttempt();
    }

    public boolean isDisturbed(ExperimentAttempt attempt) {
        return AttemptSeries.isDisturbed(experiment, attempt.status());
    }

    public boolean isCovered() {
        return createSeries().isCovered();
    }

    private AttemptSeries createSeries() {
        return new AttemptSeries(
                experiment,
                listCountedAttempts().stream()
                        .map(entry -> entry.attempt().status())
                        .toList());
    }
}
