package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.WorkIds;
import dev.effectcert.evidence.experiment.AttemptOutcome;
import dev.effectcert.verdict.ItemResult;
import java.util.List;
import java.util.Map;

/** Tells a running cell what {@link CellItems} will make of its attempts. Each {@code id} is one of {@link WorkIds}. Immutable. */
public final class CoverageGaps {
    private final Map<String, ItemResult> results;

    public CoverageGaps(List<AttemptOutcome> outcomes) {
        results = CellItems.evaluateExperiments(outcomes);
    }

    public boolean isInconclusive(String id) {
        return results.getOrDefault(id, ItemResult.INCONCLUSIVE) == ItemResult.INCONCLUSIVE;
    }

    public boolean isErased(String id) {
        return results.get(id) == ItemResult.ERASED;
    }
}
