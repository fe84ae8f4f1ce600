package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.experiment.HostSurvival;
import dev.effectcert.plan.experiment.SurvivedFaults;
import dev.effectcert.verdict.result.ExperimentResult;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Derives which {@link SurvivedFaults} landed only on hosts that did not live through the quiet window. */
final class SurvivalCoverage {
    private SurvivalCoverage() {}

    /** Returns those results without the attempts that a restart followed. */
    static List<ExperimentResult> listMisses(Collection<ExperimentResult> results) {
        Map<Integer, HostSurvival> survivalByCell = new HashMap<>();
        return results.stream()
                .filter(SurvivalCoverage::needsSurvival)
                .map(result -> removeErasedAttempts(result, survivalByCell))
                .filter(result -> result.isRequired() ? !result.isCovered() : result.lacksUndisturbedAttempt())
                .toList();
    }

    private static boolean needsSurvival(ExperimentResult result) {
        return result.hasLanded() && SurvivedFaults.containsExperiment(result.experiment());
    }

    /** {@code survivalByCell} is a cache. */
    private static ExperimentResult removeErasedAttempts(
            ExperimentResult result, Map<Integer, HostSurvival> survivalByCell) {
        return new ExperimentResult(
                result.id(),
                result.experiment(),
                result.isRequired(),
                result.attempts().stream()
                        .filter(entry -> !survivalByCell
                                .computeIfAbsent(
                                        entry.cell().getCell(),
                                        _ -> new HostSurvival(entry.cell().getRecords()))
                                .isErased(entry.attempt()))
                        .toList(),
                result.findings());
    }
}
