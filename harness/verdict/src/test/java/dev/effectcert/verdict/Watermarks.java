package dev.effectcert.verdict;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.HostEvent.StatusDelayed;
import dev.effectcert.evidence.event.LabStall;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.Watermark;
import dev.effectcert.evidence.event.StoreErrorEvent.RejectionsEnded;
import dev.effectcert.plan.Plan;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/** Adds to a scripted or simulated history the watermarks that its agents would have recorded. */
public final class Watermarks {
    private static final long PERIOD_NS = TimeUnit.SECONDS.toNanos(1);

    private Watermarks() {}

    /** Returns the evidence of {@code source}, a task whose streams are intact, with watermarks. */
    public static EvidenceSource addWatermarks(EvidenceSource source) {
        Plan plan = source.getPlan();
        return MemoryEvidence.distributeRecords(source.getRun(), plan, addWatermarks(listRecords(source), plan));
    }

    /** Lists the records of {@code source} in the order of their ids. */
    public static List<EvidenceRecord> listRecords(EvidenceSource source) {
        List<EvidenceRecord> records = new ArrayList<>();
        source.getRun().listStreams().forEach(stream -> source.readStream(stream, records::add));
        return Recorded.sortDistinct(records);
    }

    /** Numbers the records again. Those of each agent must be in order. */
    static List<EvidenceRecord> addWatermarks(List<EvidenceRecord> records, Plan plan) {
        List<EvidenceRecord> waits =
                records.stream().filter(record -> getWaitNs(record.event()) > 0).toList();
        Map<Integer, Long> dueTimesNs = new HashMap<>();
        Map<Integer, Long> recordCounts = new HashMap<>();
        IntFunction<RecordId> ids = agent -> new RecordId(agent, recordCounts.merge(agent, 1L, Long::sum) - 1);
        Map<RecordId, RecordId> newIds = new HashMap<>();
        List<EvidenceRecord> result = new ArrayList<>();
        for (EvidenceRecord record : records) {
            int agent = record.id().agent();
            long dueNs = dueTimesNs.getOrDefault(agent, Math.ceilDiv(record.timeNs(), PERIOD_NS) * PERIOD_NS);
            for (; dueNs < record.timeNs(); dueNs += PERIOD_NS) {
                long timeNs = dueNs;
                createWatermark(waits, agent, timeNs, plan)
                        .ifPresent(watermark -> result.add(new EvidenceRecord(ids.apply(agent), timeNs, watermark)));
            }
            dueTimesNs.put(agent, dueNs);
            newIds.put(record.id(), ids.apply(agent));
            result.add(
                    new EvidenceRecord(newIds.get(record.id()), record.timeNs(), relinkEvent(record.event(), newIds)));
        }
        return result;
    }

    /** An agent records none while it stalls. */
    private static Optional<Watermark> createWatermark(List<EvidenceRecord> waits, int agent, long timeNs, Plan plan) {
        long completeNs = timeNs - 2 * plan.getStallThreshold().toNanos();
        for (EvidenceRecord wait : waits) {
            long startNs = wait.timeNs() - getWaitNs(wait.event());
            if (wait.id().agent() == agent && startNs <= timeNs && timeNs < wait.timeNs()) {
                if (wait.event() instanceof AgentStalled) {
                    return Optional.empty();
                }
                completeNs = Math.min(completeNs, startNs);
            }
        }
        return Optional.of(new Watermark(completeNs));
    }

    /** The holds of a cell do not hold a watermark back, since its experiment does. A simulation has no experiments. */
    private static long getWaitNs(Event event) {
        return switch (event) {
            case InCell(int _, MessageHeld _) -> 0;
            case InCell(int _, Event cellEvent) -> getWaitNs(cellEvent);
            case LabStall stall -> stall.durationNs();
            case HostStalled stall -> stall.durationNs();
            case ServiceDelayed delay -> delay.durationNs();
            case StatusDelayed delay -> delay.durationNs();
            case AckAnomaly anomaly -> anomaly.delayNs();
            case MessageHeld hold -> hold.durationNs();
            case RejectionsEnded end -> end.durationNs();
            default -> 0;
        };
    }

    private static Event relinkEvent(Event event, Map<RecordId, RecordId> newIds) {
        return event instanceof AckAnomaly anomaly
                ? new AckAnomaly(
                        anomaly.step(),
                        anomaly.sender(),
                        newIds.get(anomaly.attempt()),
                        anomaly.outcome(),
                        anomaly.delayNs())
                : event;
    }
}
