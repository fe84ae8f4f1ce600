package dev.effectcert.verdict.timeline;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.protocol.manifest.Timings;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * When one agent of a task was recording.
 *
 * @param pauses the periods in which its whole process stood still for long enough to end every lease. Each link passes through
 *     that process, so such a pause is a hold. A stall alone does not show one, because it can be that of a single thread
 * @param completeUntilNs the time up to which nothing that the agent observed is missing
 * @param isLost whether it failed, or did not close its streams
 */
public record AgentActivity(List<TimeRange> pauses, long completeUntilNs, boolean isLost) {
    private static final long MISSING = Long.MIN_VALUE;

    /** Reads all the records of {@code agent}. */
    public static AgentActivity readActivity(EvidenceSource source, int agent) {
        LongArrayList timesBySequence = new LongArrayList();
        List<TimeRange> stalls = new ArrayList<>();
        List<EvidenceRecord> ends = new ArrayList<>();
        Consumer<EvidenceRecord> reader = record -> {
            int sequence = Math.toIntExact(record.id().sequence());
            while (timesBySequence.size() <= sequence) {
                timesBySequence.add(MISSING);
            }
            timesBySequence.set(sequence, record.timeNs());
            switch (record.event()) {
                case AgentStalled(long durationNs) ->
                    stalls.add(new TimeRange(record.timeNs() - durationNs, record.timeNs()));
                // Either can be a fault without a record.
                case HarnessFailed _, LimitExceeded _ -> ends.add(record);
                default -> {}
            }
        };
        boolean hasDefect = false;
        for (StreamId stream : source.getRun().listStreams()) {
            if (stream.agent() == agent) {
                hasDefect |= source.readStream(stream, reader).isPresent();
            }
        }
        int gaplessCount =
                timesBySequence.contains(MISSING) ? timesBySequence.indexOf(MISSING) : timesBySequence.size();
        long gaplessEndNs = gaplessCount == 0 ? -TimeRange.INFINITY_NS : timesBySequence.getLong(gaplessCount - 1);
        return new AgentActivity(
                listPauses(source.getRun().manifest().timings(), timesBySequence, stalls),
                ends.stream().mapToLong(EvidenceRecord::timeNs).reduce(gaplessEndNs, Math::min),
                hasDefect || ends.stream().anyMatch(record -> record.event() instanceof HarnessFailed));
    }

    /** Counts the pauses in {@code period}. One that begins with the record at its end has caused nothing in it. */
    public long countPauses(TimeRange period) {
        return pauses.stream()
                .filter(pause -> period.overlapsRange(pause) && pause.minNs() < period.maxNs())
                .count();
    }

    /** Lists the stalls within which the agent recorded nothing for {@code takeoverTimeout}, or else for {@code ackTimeout}. */
    private static List<TimeRange> listPauses(Timings timings, LongArrayList timesBySequence, List<TimeRange> stalls) {
        long minimumNs = Objects.requireNonNullElse(timings.takeoverTimeout(), timings.ackTimeout())
                .toNanos();
        return IntStream.range(1, timesBySequence.size())
                // A missing record could lie anywhere in its gap.
                .filter(next ->
                        timesBySequence.getLong(next - 1) != MISSING && timesBySequence.getLong(next) != MISSING)
                .mapToObj(next -> new TimeRange(timesBySequence.getLong(next - 1), timesBySequence.getLong(next)))
                .filter(gap -> gap.getLengthNs() >= minimumNs
                        && stalls.stream()
                                .anyMatch(stall -> gap.intersectRange(stall).getLengthNs() >= minimumNs))
                .toList();
    }
}
