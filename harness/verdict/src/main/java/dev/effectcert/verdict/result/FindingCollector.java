package dev.effectcert.verdict.result;

import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.RequirementResult;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Counts one requirement's findings and keeps the first few of each reason. The judging thread owns it. */
public final class FindingCollector {
    // The first are the clearest: races have the lowest steps, and run on idle hosts.
    private static final int MAX_FINDINGS_PER_REASON = 5;

    private final SortedMap<Reason, Sample> findingsByReason = new TreeMap<>();
    private final Sample explainedRepeats = new Sample(Finding.MAX_LISTED_COUNT);
    private long findingCount;
    private long explainedRepeatCount;
    private long avoidableRepeatCount;

    /** The first {@code limit} findings of the cells, and as many others. Those of the cells are the clearer, so they come first. */
    private record Sample(int limit, List<Finding> cellFindings, List<Finding> otherFindings) {
        Sample(int limit) {
            this(limit, new ArrayList<>(), new ArrayList<>());
        }

        void addFinding(Finding finding) {
            List<Finding> findings = finding.cell() == null ? otherFindings : cellFindings;
            if (findings.size() < limit) {
                findings.add(finding);
            }
        }

        Stream<Finding> streamFindings() {
            return Stream.concat(cellFindings.stream(), otherFindings.stream());
        }
    }

    void addFinding(Finding finding) {
        if (finding.reason().isPermittedRepeat()) {
            avoidableRepeatCount += finding.reason() == Reason.AVOIDABLE_REPEAT ? 1 : 0;
            explainedRepeatCount++;
            explainedRepeats.addFinding(finding);
        } else {
            findingCount++;
            findingsByReason
                    .computeIfAbsent(finding.reason(), _ -> new Sample(MAX_FINDINGS_PER_REASON))
                    .addFinding(finding);
        }
    }

    /** Lists the findings that were kept, apart from permitted repeats. */
    public List<Finding> listFindings() {
        return findingsByReason.values().stream()
                .flatMap(Sample::streamFindings)
                .toList();
    }

    public boolean hasReason(Reason reason) {
        return findingsByReason.containsKey(reason);
    }

    Reason getReason() {
        return findingsByReason.isEmpty() ? Reason.SATISFIED : findingsByReason.firstKey();
    }

    public List<Finding> getExplainedRepeats() {
        return Finding.numberFindings("R", explainedRepeats.streamFindings());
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
        return new RequirementResult(requirement, reason.getStatus(), reason, message, findingCount, listFindings());
    }
}
