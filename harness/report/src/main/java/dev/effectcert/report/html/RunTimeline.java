package dev.effectcert.report.html;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RecordFilter;
import dev.effectcert.evidence.event.FaultEvent;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent;
import dev.effectcert.evidence.event.RunEvent.LatencySample;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Plan;
import dev.effectcert.report.text.Formats;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** The series and periods that the report plots. Agents' clocks start together closely enough for one-second buckets. */
final class RunTimeline {
    private static final double NANOS_PER_SECOND = 1e9;

    /** The rate is summed over the agents, and each latency is that of the slowest agent. */
    record Bucket(double attemptsPerSecond, long medianNs, long p99Ns, long maxNs) {
        Bucket mergeAgents(Bucket other) {
            return new Bucket(
                    attemptsPerSecond + other.attemptsPerSecond,
                    Math.max(medianNs, other.medianNs),
                    Math.max(p99Ns, other.p99Ns),
                    Math.max(maxNs, other.maxNs));
        }
    }

    record Period(String name, double startSeconds, double endSeconds) {}

    private final Plan plan;
    private final List<EvidenceRecord> records;

    RunTimeline(EvidenceSource source) {
        plan = source.getPlan();
        Map<RecordId, EvidenceRecord> recordsById = new ConcurrentSkipListMap<>();
        // Each task has its own clock, so this shows the main deployment, or else the cell of a replay.
        EvidenceSource task = source.findMainTask()
                .map(EvidenceSource.class::cast)
                .orElseGet(() -> source.listTasks().getLast());
        task.scanRecords(
                RecordFilter.selectRecords(new BitSet(), List.of(RunEvent.class, FaultEvent.class)),
                record -> recordsById.put(record.id(), record));
        records = List.copyOf(recordsById.values());
    }

    double getEndSeconds() {
        return Math.max(
                1, records.stream().mapToDouble(RunTimeline::getSeconds).max().orElse(0));
    }

    /** Maps each second to the samples whose periods contain its midpoint. */
    SortedMap<Integer, Bucket> computeBuckets() {
        SortedMap<Integer, Bucket> buckets = new TreeMap<>();
        Map<Integer, Double> previousSecondsByAgent = new HashMap<>();
        for (EvidenceRecord record : records) {
            if (record.event() instanceof LatencySample sample) {
                double end = getSeconds(record);
                double start = Objects.requireNonNullElse(
                        previousSecondsByAgent.put(record.id().agent(), end), 0.0);
                Bucket bucket = new Bucket(
                        sample.attemptCount() / (end - start), sample.medianNs(), sample.p99Ns(), sample.maxNs());
                for (int second = (int) Math.round(start); second < Math.round(end); second++) {
                    buckets.merge(second, bucket, Bucket::mergeAgents);
                }
            }
        }
        return buckets;
    }

    List<Period> listPhases() {
        List<Period> phases = new ArrayList<>();
        double end = getEndSeconds();
        for (EvidenceRecord record : records.reversed()) {
            if (record.id().agent() == 0 && record.event() instanceof PhaseStarted started) {
                phases.addFirst(new Period(Formats.formatConstant(started.phase()), getSeconds(record), end));
                end = getSeconds(record);
            }
        }
        return phases;
    }

    /** Names each fault that landed by its kind. */
    List<Period> listFaults() {
        Map<Integer, Period> faults = new TreeMap<>();
        double runEnd = getEndSeconds();
        for (EvidenceRecord record : records) {
            switch (record.event()) {
                case FaultStarted started ->
                    faults.put(
                            started.fault(),
                            new Period(nameFault(plan.getFaults().get(started.fault())), getSeconds(record), runEnd));
                case FaultLanded _ -> {}
                case FaultSkipped skipped -> faults.remove(skipped.fault());
                case FaultEvent end ->
                    faults.computeIfPresent(
                            end.fault(),
                            (_, period) -> new Period(period.name(), period.startSeconds(), getSeconds(record)));
                default -> {}
            }
        }
        return List.copyOf(faults.values());
    }

    private static String nameFault(Fault fault) {
        return (fault.role().targetsServices() ? "service " : "") + Formats.formatConstant(fault.kind());
    }

    private static double getSeconds(EvidenceRecord record) {
        return record.timeNs() / NANOS_PER_SECOND;
    }
}
