package dev.effectcert.verdict.result;

import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.DiskStalled;
import dev.effectcert.evidence.event.RunEvent.WitnessStalled;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Counts the harness's stalls. Several event loops record the same stall, so overlapping records count once. */
public final class LabStallCounter {
    private record Stall(int agent, long startNs, long endNs) {
        Stall(Recorded<?> record, long durationNs) {
            this(record.getAgent(), record.timeNs() - durationNs, record.timeNs());
        }
    }

    private LabStallCounter() {}

    public static Verdict.LabStalls countStalls(RunHistory history) {
        List<Stall> merged = new ArrayList<>();
        Stream.of(
                        history.log().listEvents(AgentStalled.class).stream()
                                .map(record -> new Stall(record, record.event().durationNs())),
                        history.log().listEvents(DiskStalled.class).stream()
                                .map(record -> new Stall(record, record.event().durationNs())),
                        history.log().listEvents(WitnessStalled.class).stream()
                                .map(record -> new Stall(record, record.event().durationNs())))
                .flatMap(stalls -> stalls)
                .sorted(Comparator.comparingInt(Stall::agent).thenComparingLong(Stall::startNs))
                .forEachOrdered(stall -> mergeStall(merged, stall));
        LongSummaryStatistics durationsMs = merged.stream()
                .mapToLong(stall -> TimeUnit.NANOSECONDS.toMillis(stall.endNs() - stall.startNs()))
                .summaryStatistics();
        return new Verdict.LabStalls(merged.size(), durationsMs.getSum(), Math.max(0, durationsMs.getMax()));
    }

    private static void mergeStall(List<Stall> merged, Stall stall) {
        if (merged.isEmpty()
                || merged.getLast().agent() != stall.agent()
                || merged.getLast().endNs() < stall.startNs()) {
            merged.add(stall);
        } else {
            Stall last = merged.removeLast();
            merged.add(new Stall(stall.agent(), last.startNs(), Math.max(last.endNs(), stall.endNs())));
        }
    }
}
