package dev.effectcert.verdict.checker;

import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Race;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.history.StepRecords;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Checks {@code exclusive-claim}, which shows nothing unless races were proven and their control fired. */
final class ExclusiveClaimChecker implements Checker {
    private final Set<Integer> racedSteps;
    private final RaceProvenChecker races;
    private final RaceControlChecker control;

    ExclusiveClaimChecker(Plan plan, RaceProvenChecker races, RaceControlChecker control) {
        racedSteps = plan.getRaces().stream().map(Race::step).collect(Collectors.toSet());
        this.races = races;
        this.control = control;
    }

    @Override
    public void checkStep(StepRecords step, Optional<Finding> repeat, Consumer<Finding> findings) {
        if (racedSteps.contains(step.getStep())) {
            repeat.filter(finding -> !finding.reason().isPermittedRepeat()).ifPresent(findings);
        }
    }

    @Override
    public void checkRun(Consumer<Finding> findings) {
        races.requireMinimum(findings);
        control.checkRun(findings);
    }
}
