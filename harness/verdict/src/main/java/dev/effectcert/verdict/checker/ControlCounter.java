package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.plan.Race;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What the judge found on the harness's own steps: canaries and control races. The judging thread owns it. */
final class ControlCounter {
    /** The counts of one step. An execution is a distinct pair of delivery id and execution id. */
    record StepCounts(long effects, int executions, int attempts) {}

    private final RunHistory history;
    private final Map<Integer, StepRecords> steps = new HashMap<>();

    ControlCounter(RunHistory history) {
        this.history = history;
    }

    void addStep(StepRecords step) {
        steps.put(step.getStep(), step);
    }

    Optional<StepRecords> findStep(int step) {
        return Optional.ofNullable(steps.get(step));
    }

    StepCounts countCanary(CanaryPlanted canary) {
        return findStep(canary.step())
                .map(step -> new StepCounts(
                        step.countEffects(),
                        step.getExecutions().size(),
                        step.getAttempts().size()))
                .orElse(new StepCounts(0, 0, 0));
    }

    boolean isFound(CanaryPlanted canary) {
        return countCanary(canary)
                .equals(new StepCounts(canary.effectCount(), canary.effectCount(), canary.attemptCount()));
    }

    boolean isProven(Race race) {
        return findStep(race.step())
                .filter(step ->
                        RaceProof.proveRace(race, step, history.clocks()).isProven())
                .isPresent();
    }

    boolean isCaught(Race race) {
        return isProven(race)
                && findStep(race.step()).filter(StepRecords::hasRepeat).isPresent();
    }

    Coverage.Controls countControls() {
        List<Race> races = history.plan().getControlRaces();
        List<Recorded<CanaryPlanted>> canaries = history.log().listEvents(CanaryPlanted.class);
        return new Coverage.Controls(
                races.size(), (int) races.stream().filter(this::isCaught).count(), canaries.size(), (int)
                        canaries.stream()
                                .map(Recorded::event)
                                .filter(this::isFound)
                                .count());
    }
}
