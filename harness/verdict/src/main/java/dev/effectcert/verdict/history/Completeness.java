package dev.effectcert.verdict.history;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.CellEvent.CellStopped;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.BatchStarted;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.LinkEvent.MessageHoldStarted;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.evidence.event.RunEvent.Sealed;
import dev.effectcert.evidence.event.RunEvent.TaskAborted;
import dev.effectcert.evidence.event.RunEvent.Watermark;
import dev.effectcert.evidence.event.StoreErrorEvent.RequestRejected;
import dev.effectcert.verdict.timeline.AgentActivity;
import dev.effectcert.verdict.timeline.Clocks;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.RunLog;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The time up to which every excuse that an agent of one deployment could record is in the evidence. That is its seal if the deployment
 * ended normally, and otherwise its last {@link Watermark}. Further records never move it back. Immutable.
 */
public final class Completeness {
    /** After one of these, the harness may kill a process or interrupt a fault without a record. */
    private static final List<Class<? extends Event>> EARLY_ENDS =
            List.of(HarnessFailed.class, LimitExceeded.class, CellStopped.class, TaskAborted.class);

    private final RunLog log;
    private final Clocks clocks;
    private final Map<Integer, Long> limitsNsByAgent = new TreeMap<>();
    private final boolean isWhole;

    private Completeness(RunHistory history, Map<Integer, Integer> gaplessCountsByAgent, boolean isIntact) {
        log = history.log();
        clocks = history.clocks();
        isWhole = isIntact
                && EARLY_ENDS.stream().allMatch(type -> log.listEvents(type).isEmpty())
                && gaplessCountsByAgent.keySet().stream()
                        .allMatch(agent -> !log.listEvents(Sealed.class, agent).isEmpty());
        gaplessCountsByAgent.forEach((agent, gaplessCount) -> {
            limitsNsByAgent.put(agent, findWatermarkNs(agent, gaplessCount));
            if (isIntact) {
                findSealLimitNs(agent).ifPresent(limitNs -> limitsNsByAgent.merge(agent, limitNs, Math::max));
            }
        });
    }

    /** {@code history} has all the stored records of its task. */
    public static Completeness createForTask(RunHistory history) {
        Map<Integer, Integer> gaplessCounts = new TreeMap<>();
        boolean isIntact = history.streams().listDefects().isEmpty();
        for (int agent = 0; agent < history.run().agentCount(); agent++) {
            BitSet sequences = history.streams().getSequences(agent);
            gaplessCounts.put(agent, sequences.nextClearBit(0));
            isIntact &= sequences.nextClearBit(0) == sequences.length();
        }
        return new Completeness(history, gaplessCounts, isIntact);
    }

    /** {@code history} is that of a cell on {@code agent}. */
    public static Completeness createForCell(RunHistory history, int agent, AgentActivity activity) {
        return new Completeness(history, Map.of(agent, activity.gaplessCount()), activity.isIntact());
    }

    /** Returns whether the deployment ended normally, and none of its records is missing. */
    public boolean isWhole() {
        return isWhole;
    }

    /** Returns a time on the clock of {@code agent} up to which the records of all agents are complete. */
    public long getLimitNs(int agent) {
        return limitsNsByAgent.entrySet().stream()
                .mapToLong(limit -> clocks.convertRange(
                                new TimeRange(limit.getValue(), limit.getValue()), limit.getKey(), agent)
                        .minNs())
                .min()
                .orElseThrow();
    }

    /** Returns whether every excuse that began up to {@code marginNs} after {@code record} is on record. */
    public boolean coversRecord(Recorded<?> record, long marginNs) {
        return isWhole || record.timeNs() + marginNs <= getLimitNs(record.getAgent());
    }

    /** The stop of a cell records the open stalls, and its seal the open acks. Only the interrupted experiment's holds lack an end. */
    private Optional<Long> findSealLimitNs(int agent) {
        if (isWhole) {
            return Optional.of(log.listEvents(Sealed.class, agent).getFirst().timeNs());
        }
        Long holdStartNs = null;
        for (EvidenceRecord record : log.getRecords()) {
            switch (record.event()) {
                case MessageHoldStarted _, RequestRejected _ ->
                    holdStartNs = Objects.requireNonNullElse(holdStartNs, record.timeNs());
                case ExperimentEnded _ -> holdStartNs = null;
                case CellStopped _ -> {
                    return Optional.of(Objects.requireNonNullElse(holdStartNs, record.timeNs()));
                }
                case HarnessFailed _, LimitExceeded _, TaskAborted _ -> {
                    return Optional.empty();
                }
                default -> {}
            }
        }
        return Optional.empty();
    }

    private long findWatermarkNs(int agent, int gaplessCount) {
        long endSequence = EARLY_ENDS.stream()
                .flatMap(type -> log.listEvents(type, agent).stream())
                .mapToLong(end -> end.id().sequence())
                .reduce(gaplessCount, Math::min);
        long limitNs = -TimeRange.INFINITY_NS;
        // A fault or an experiment records some of its holds only at its end.
        Map<Integer, Long> faultStartsNs = new HashMap<>();
        Queue<Long> experimentStartsNs = new ArrayDeque<>();
        for (EvidenceRecord record : log.getRecords()) {
            if (record.id().agent() != agent || record.id().sequence() >= endSequence) {
                continue;
            }
            switch (record.event()) {
                case FaultStarted start -> faultStartsNs.put(start.fault(), record.timeNs());
                case FaultHealed end -> faultStartsNs.remove(end.fault());
                case FaultSkipped end -> faultStartsNs.remove(end.fault());
                case ExperimentStarted _, BatchStarted _ -> experimentStartsNs.add(record.timeNs());
                case ExperimentEnded _ -> experimentStartsNs.poll();
                case Watermark(long completeNs) ->
                    limitNs = Math.max(
                            limitNs,
                            Stream.concat(faultStartsNs.values().stream(), experimentStartsNs.stream())
                                    .reduce(completeNs, Math::min));
                default -> {}
            }
        }
        return limitNs;
    }
}
