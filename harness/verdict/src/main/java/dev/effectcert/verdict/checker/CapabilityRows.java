package dev.effectcert.verdict.checker;

import dev.effectcert.plan.Profile;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.result.ExperimentResult;
import dev.effectcert.verdict.result.ResultTable;
import java.util.List;
import java.util.function.Predicate;

/** Fills the rows of the capabilities that only experiments exercise. Each repeats the findings of its experiments. */
final class CapabilityRows {
    private static final List<Requirement> REQUIREMENTS =
            List.of(Requirement.STEP_RETRIES, Requirement.TIMERS, Requirement.SIGNALS, Requirement.SCHEDULES);

    private CapabilityRows() {}

    static void finishRows(Profile profile, JudgedCells cells, ResultTable results) {
        boolean selectsAll = profile.findExperiments()
                .filter(Profile.Experiments::selectsAll)
                .isPresent();
        for (Requirement requirement : REQUIREMENTS) {
            Predicate<ExperimentResult> usesCapability = result -> result.experiment()
                    .usesCapability(requirement.findCapability().orElseThrow());
            boolean hasLanded =
                    cells.experiments().values().stream().filter(usesCapability).anyMatch(ExperimentResult::hasLanded);
            List<Finding> findings = cells.findings().stream()
                    .map(JudgedCells.RowFinding::finding)
                    .filter(finding ->
                            cells.findExperiment(finding).filter(usesCapability).isPresent())
                    .filter(finding -> finding.reason().getStatus() != Status.MET)
                    .toList();
            if (hasLanded || !findings.isEmpty()) {
                results.finishRow(requirement, findings::forEach);
            } else if (selectsAll) {
                results.finishRow(
                        requirement,
                        row -> row.accept(Finding.createForRun(
                                Reason.EXPERIMENT_NOT_LANDED,
                                "No experiment on " + requirement.getCode() + " landed.")));
            } else {
                results.markUntested(requirement);
            }
        }
    }
}
