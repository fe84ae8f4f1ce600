package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import dev.effectcert.plan.HoldTimes;
import java.util.List;

/**
 * The rules that deny coverage to an attempt whose actions were all applied. They change no finding. The agent applies them too, so
 * that such an experiment runs again before the quiet window.
 */
public final class AttemptRules {
    private AttemptRules() {}

    /** Returns {@code attempts}, which are some of those of {@code cell}, with the status that the rules leave them. */
    public static List<ExperimentAttempt> applyRules(CellEvidence cell, List<ExperimentAttempt> attempts) {
        return SiblingRule.applyRule(cell, checkPremises(cell, attempts));
    }

    /** The records must show the situation that the experiment claims to test. */
    private static List<ExperimentAttempt> checkPremises(CellEvidence cell, List<ExperimentAttempt> attempts) {
        HoldTimes times = new HoldTimes(cell.getPlan());
        SettlementPremise settlement = new SettlementPremise(cell, attempts);
        return attempts.stream()
                .map(attempt -> attempt.status() == Status.LANDED ? checkPremises(attempt, times, settlement) : attempt)
                .toList();
    }

    private static ExperimentAttempt checkPremises(
            ExperimentAttempt attempt, HoldTimes times, SettlementPremise settlement) {
        AttemptRecords records = new AttemptRecords(attempt);
        SetupPremise setup = new SetupPremise(records);
        return setup.findProblem()
                .or(() -> new HoldPremise(times, records).findProblem())
                .or(() -> new TargetPremise(records).findProblem())
                .or(() -> settlement.findProblem(attempt))
                .map(problem -> attempt.withStatus(Status.PREMISE_NOT_MET, problem))
                .or(() -> setup.findInapplicability().map(cause -> attempt.withStatus(Status.INAPPLICABLE, cause)))
                .orElse(attempt);
    }
}
