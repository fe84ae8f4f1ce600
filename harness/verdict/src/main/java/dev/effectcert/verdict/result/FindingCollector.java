package dev.effectcert.verdict.result;

import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.RequirementResult;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Counts one requirement's findings and keeps the first few of each reason. The judging thread owns it. */
public final class FindingCollector {
    // The first are the clearest: races have the lowest steps, and run on idle hosts.
    private static final int MAX_FINDINGS_PER_REASON = 5;
    private static final int MAX_EXPLAINED_REPEATS = 100;

    private final SortedMap<Reason, List<Finding>> findingsByReason = new TreeMap<>();
    private final List<Finding> explainedRepeats = new ArrayList<>();
    private long findingCount;
    private long explainedRepeatCount;
    private long avoidableRepeatCount;

    void addFinding(Finding finding) {
        if (finding.reason().isPermittedRepeat()) {
            avoidableRepeatCount += finding.reason() == Reason.AVOIDABLE_REPEAT ? 1 : 0;
            if (explainedRepeatCount++ < MAX_EXPLAINED_REPEATS) {
                explainedRepeats.add(finding.withId("R" + explainedRepeatCount));
            }
            return;
        }
        findingCount++;
        List<Finding> retained = findingsByReason.computeIfAbsent(finding.reason(), _ -> new ArrayList<>());
        // The cells' findings come first, and leave room for as many of the main deployment.
        if (retained.size() < MAX_FINDINGS_PER_REASON
                || (finding.cell() == null
                        && retained.get(retained.size() - MAX_FINDINGS_PER_REASON)
                                        .cell()
                                != null)) {
            retained.add(finding);
        }
    }

    boolean hasReason(Reason reason) {
        return findingsByReason.containsKey(reason);
    }

    Reason getReason() {
        return findingsByReason.isEmpty() ? Reason.SATISFIED : findingsByReason.firstKey();
    }

    public List<Finding> getExplainedRepeats() {
        return List.copyOf(explainedRepeats);
    }

    public long getExplainedRepeatCount() {
        return explainedRepeatCount;
    }

    public long getAvoidableRepeatCount() {
        return avoidableRepeatCount;
    }

    RequirementResult createResult(Requirement requirement) {
        Reason reason = getReason();
        String message = reason == Reason.SATISFIED
                ? requirement.getCondition()
                : reason.getDescription() + " " + reason.getAdvice();
        return new RequirementResult(
                requirement,
                reason.getStatus(),
                reason,
                message,
                findingCount,
                findingsByReason.values().stream().flatMap(List::stream).toList());
    }
}
