package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import java.util.List;

/**
 * The rules that deny coverage to an attempt whose actions were all applied. They change no finding. The agent applies them too, so
 * that such an experiment runs again before the quiet window.
 */
public final class AttemptRules {
    private AttemptRules() {}

    /** Returns {@code attempts}, which are some of those of {@code cell}, with the status that the rules leave them. */
    public static List<ExperimentAttempt> applyRules(CellEvidence cell, List<ExperimentAttempt> attempts) {
        return SiblingRule.applyRule(cell, attempts);
    }
}
