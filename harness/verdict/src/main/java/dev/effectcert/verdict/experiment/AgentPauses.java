package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.protocol.manifest.Timings;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The periods in which an agent's whole process stood still for long enough to end every lease. Each link of a cell passes
 * through that process, so such a pause is a hold. A stall alone does not show one, because it can be that of a single thread.
 *
 * @param gaplessEndNs the time of the last record before the first that is missing, up to which all stalls that ended are known
 */
record AgentPauses(List<TimeRange> periods, long gaplessEndNs) {
    static final AgentPauses NONE = new AgentPauses(List.of(), -TimeRange.INFINITY_NS);

    /** Finds the stalls within which {@code agent} recorded nothing, for any cell, for {@code takeoverTimeout} or else {@code ackTimeout}. */
    static AgentPauses findPauses(EvidenceSource source, int agent) {
        SortedMap<Long, Long> timesBySequence = new TreeMap<>();
        List<TimeRange> stalls = new ArrayList<>();
        for (StreamId stream : source.getRun().listStreams()) {
            if (stream.agent() == agent) {
                var _ = source.readStream(stream, record -> {
                    timesBySequence.put(record.id().sequence(), record.timeNs());
                    if (record.event() instanceof AgentStalled(long durationNs)) {
                        stalls.add(new TimeRange(record.timeNs() - durationNs, record.timeNs()));
                    }
                });
            }
        }
        Timings timings = source.getRun().manifest().timings();
        long minimumNs = Objects.requireNonNullElse(timings.takeoverTimeout(), timings.ackTimeout())
                .toNanos();
        List<TimeRange> pauses = new ArrayList<>();
        timesBySequence.forEach((sequence, timeNs) -> {
            // A missing record could lie anywhere in the gap.
            TimeRange gap = new TimeRange(timeNs, timesBySequence.getOrDefault(sequence + 1, timeNs));
            if (gap.getLengthNs() >= minimumNs
                    && stalls.stream()
                            .anyMatch(stall -> gap.intersectRange(stall).getLengthNs() >= minimumNs)) {
                pauses.add(gap);
            }
        });
        long gaplessEndNs = -TimeRange.INFINITY_NS;
        for (long sequence = 0; timesBySequence.containsKey(sequence); sequence++) {
            gaplessEndNs = timesBySequence.getOrDefault(sequence, gaplessEndNs);
        }
        return new AgentPauses(pauses, gaplessEndNs);
    }
}
