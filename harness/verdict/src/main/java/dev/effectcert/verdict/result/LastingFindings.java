package dev.effectcert.verdict.result;

import dev.effectcert.verdict.Finding;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The first findings of each reason that outlast their task. The judging thread owns it. */
public final class LastingFindings {
    private final List<RetainedFinding> findings = new ArrayList<>();
    private final Map<List<Object>, Integer> countsByKind = new HashMap<>();

    void addFinding(RetainedFinding retained) {
        if (retained.retention() != Retention.DISCARDED
                && countsByKind.merge(
                                List.of(retained.retention(), retained.finding().reason()), 1, Integer::sum)
                        <= Finding.MAX_LISTED_COUNT) {
            findings.add(retained);
        }
    }

    public List<RetainedFinding> listFindings(Retention retention) {
        return findings.stream()
                .filter(retained -> retained.retention() == retention)
                .toList();
    }
}
