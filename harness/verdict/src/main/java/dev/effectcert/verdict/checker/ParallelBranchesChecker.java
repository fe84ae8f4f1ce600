package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.plan.Scenario;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.Recorded;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Checks {@code parallel-branches}. */
final class ParallelBranchesChecker implements Checker {
    private final RunHistory history;
    private final Set<Integer> gatedBranches;
    /** Maps the sibling of each gated branch, which is the next step, to the opening of that gate. */
    private final SortedMap<Integer, Recorded<GateOpened>> openingsBySibling = new TreeMap<>();

    private boolean hasConcurrentBranches;

    ParallelBranchesChecker(RunHistory history) {
        this.history = history;
        gatedBranches = history.plan().getScenariosAndSpares().stream()
                .filter(scenario -> scenario.kind() == Scenario.Kind.PARALLEL_BRANCHES)
                .map(Scenario::step)
                .collect(Collectors.toSet());
    }

    @Override
    public void checkStep(StepRecords step, Optional<Finding> repeat, Consumer<Finding> findings) {
        if (!history.plan().getWorkflowOfStep(step.getStep()).branched()) {
            return;
        }
        repeat.filter(finding -> !finding.reason().isPermittedRepeat()).ifPresent(findings);
        if (gatedBranches.contains(step.getStep())) {
            step.listEvents(GateOpened.class)
                    .forEach(opening -> openingsBySibling.putIfAbsent(step.getStep() + 1, opening));
        }
        Recorded<GateOpened> opening = openingsBySibling.get(step.getStep());
        if (opening != null
                && step.getAttempts().stream()
                        .anyMatch(attempt -> history.clocks().isBefore(attempt, opening))) {
            hasConcurrentBranches = true;
        }
    }

    @Override
    public void checkRun(Consumer<Finding> findings) {
        if (!hasConcurrentBranches) {
            findings.accept(new Finding(
                    Reason.BRANCHES_NOT_CONCURRENT,
                    null,
                    "%s branches were held at the gate, and no sibling delivered before the gate opened."
                            .formatted(openingsBySibling.size()),
                    openingsBySibling.values().stream().map(Recorded::id).toList()));
        }
    }
}
