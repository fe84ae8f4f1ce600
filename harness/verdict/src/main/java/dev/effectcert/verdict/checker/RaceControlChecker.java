package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.ClaimEvent.BarrierReleased;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Race;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.List;
import java.util.function.Consumer;

/**
 * Checks {@code race-control}. A control race can time out on a busy machine like any other, so each group needs one
 * that was caught, and none that was proven without exposing its racers.
 */
record RaceControlChecker(Plan plan, ControlCounter controls) implements Checker {
    @Override
    public void checkRun(Consumer<Finding> findings) {
        for (HostGroup group : plan.getGroups()) {
            List<Race> races = plan.getControlRaces().stream()
                    .filter(race -> race.group() == group.index()
                            && controls.findStep(race.step()).isPresent())
                    .toList();
            long provenCount = races.stream().filter(controls::isProven).count();
            long caughtCount = races.stream().filter(controls::isCaught).count();
            if (races.isEmpty()) {
                findings.accept(Finding.createForRun(
                        Reason.PLAN_INCOMPLETE, "Host group %s ran no control race.".formatted(group.index())));
            } else if (caughtCount == 0 || caughtCount < provenCount) {
                findings.accept(new Finding(
                        Reason.CONTROL_RACE_MISSED,
                        null,
                        "Host group %s ran %s control races: %s were proven, and %s of those showed the duplicate."
                                .formatted(group.index(), races.size(), provenCount, caughtCount),
                        listReleases(races)));
            }
        }
    }

    private List<RecordId> listReleases(List<Race> races) {
        return races.stream()
                .flatMap(race -> controls.findStep(race.step()).stream())
                .flatMap(step -> step.listEvents(BarrierReleased.class).stream())
                .map(Recorded::id)
                .toList();
    }
}
