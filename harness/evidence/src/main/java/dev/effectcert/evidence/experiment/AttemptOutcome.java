package dev.effectcert.evidence.experiment;

import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import dev.effectcert.plan.experiment.Experiment;

/**
 * What one attempt contributes to the coverage of its experiment.
 *
 * @param isErased whether a host of the attempt's cell has exited since
 * @param startSequence the sequence number of its first record, which the attempts of one round share
 */
public record AttemptOutcome(
        Experiment experiment, Status status, boolean isErased, boolean isBatched, long startSequence) {
    public AttemptOutcome(ExperimentAttempt attempt, boolean isErased) {
        this(
                attempt.experiment(),
                attempt.status(),
                isErased,
                attempt.isBatched(),
                attempt.records().getFirst().id().sequence());
    }

    public boolean isCounted() {
        return ExperimentAttempt.isCounted(status, isBatched);
    }
}
