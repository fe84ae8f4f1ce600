package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.ClaimEvent.BodyFailed;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.timeline.Clocks;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The gate entries of one step's executions that had no effect.
 *
 * @param failed those of {@code unsent} whose body failed, or whose attempts were all refused
 */
record GateEntries(List<Recorded<GateEntered>> unsent, List<Recorded<GateEntered>> failed) {
    static GateEntries fromStep(StepRecords step) {
        Set<String> failedIds = new HashSet<>();
        step.listEvents(BodyFailed.class)
                .forEach(failure -> failedIds.add(failure.event().executionId()));
        step.listEvents(AttemptRefused.class)
                .forEach(refusal -> failedIds.add(refusal.event().executionId()));
        List<Recorded<GateEntered>> unsent = step.listEvents(GateEntered.class).stream()
                .filter(entry -> step.listAttempts(entry.event().executionId()).isEmpty())
                .toList();
        return new GateEntries(
                unsent,
                unsent.stream()
                        .filter(entry -> failedIds.contains(entry.event().executionId()))
                        .toList());
    }

    /** Returns the latest time, on the clock of {@code agent}, of an unsent entry that can precede {@code limitNs}, or minus infinity. */
    long findLastUnsentNs(Clocks clocks, int agent, long limitNs) {
        return unsent.stream()
                .map(entry -> clocks.convertTime(entry, agent))
                .filter(time -> time.minNs() <= limitNs)
                .mapToLong(TimeRange::maxNs)
                .reduce(-TimeRange.INFINITY_NS, Math::max);
    }
}
