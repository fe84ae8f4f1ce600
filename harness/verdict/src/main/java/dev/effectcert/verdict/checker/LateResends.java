package dev.effectcert.verdict.checker;

import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;

/** Tells whether a step was silent for longer than {@code redeliveryHorizon} permits. Noise is ignored. */
public final class LateResends {
    private LateResends() {}

    /** Unless {@code countsOtherSteps}, the slow acks and the refusals of other steps do not restart the silence. */
    public static boolean hasLateResend(RunHistory history, StepRecords step, boolean countsOtherSteps) {
        return new ResendAnalysis(history, step, kind -> !kind.isNoise())
                .findLateResend(countsOtherSteps)
                .isPresent();
    }
}
