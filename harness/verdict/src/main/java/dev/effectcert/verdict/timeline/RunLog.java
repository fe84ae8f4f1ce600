package dev.effectcert.verdict.timeline;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.FaultEvent;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.HostEvent.RequestsProfiled;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.PlannedWorkflow;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** The records that belong to no step, indexed. Every list is in record id order. */
public final class RunLog {
    private final List<EvidenceRecord> records;
    private final Map<Class<?>, List<EvidenceRecord>> recordsByType = new HashMap<>();
    private final Map<Class<?>, List<? extends Recorded<?>>> eventsByType = new ConcurrentHashMap<>();
    private final SortedMap<Integer, List<EvidenceRecord>> recordsByFault = new TreeMap<>();
    private final Int2ObjectMap<Recorded<WorkflowSubmitted>> submissions = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<Recorded<WorkflowCompleted>> completions = new Int2ObjectOpenHashMap<>();

    private final CellTraits cellTraits;

    public RunLog(List<EvidenceRecord> unsortedRecords) {
        this(unsortedRecords, CellTraits.NONE);
    }

    public RunLog(List<EvidenceRecord> unsortedRecords, CellTraits traitsOfOtherTasks) {
        records = Recorded.sortDistinct(unsortedRecords);
        for (EvidenceRecord record : records) {
            recordsByType
                    .computeIfAbsent(record.event().getClass(), _ -> new ArrayList<>())
                    .add(record);
            if (record.event() instanceof FaultEvent event) {
                recordsByFault
                        .computeIfAbsent(event.fault(), _ -> new ArrayList<>())
                        .add(record);
            }
        }
        cellTraits = traitsOfOtherTasks
                .mergeTraits(CellTraits.fromEnvelopes(listEvents(InCell.class)))
                .mergeTraits(CellTraits.fromProfiles(listEvents(RequestsProfiled.class).stream()
                        .map(Recorded::event)
                        .toList()));
        listEvents(WorkflowSubmitted.class)
                .forEach(record -> submissions.putIfAbsent(record.event().workflow(), record));
        listEvents(WorkflowCompleted.class)
                .forEach(record -> completions.putIfAbsent(record.event().workflow(), record));
    }

    /** Returns what these records and the other tasks show. */
    public CellTraits getCellTraits() {
        return cellTraits;
    }

    public List<EvidenceRecord> getRecords() {
        return records;
    }

    /** Lists the events of the record class {@code type}. Thread-safe, and cheap enough to be called for each step. */
    @SuppressWarnings("unchecked")
    public <E extends Event> List<Recorded<E>> listEvents(Class<E> type) {
        return (List<Recorded<E>>) eventsByType.computeIfAbsent(
                type, _ -> List.copyOf(Recorded.selectEvents(recordsByType.getOrDefault(type, List.of()), type)));
    }

    public <E extends Event> List<Recorded<E>> listEvents(Class<E> type, int agent) {
        return listEvents(type).stream()
                .filter(record -> record.getAgent() == agent)
                .toList();
    }

    public SortedMap<Integer, List<EvidenceRecord>> getRecordsByFault() {
        return recordsByFault;
    }

    public <E extends FaultEvent> Optional<Recorded<E>> findFaultEvent(Fault fault, Class<E> type) {
        return Recorded.selectEvents(recordsByFault.getOrDefault(fault.id(), List.of()), type).stream()
                .findFirst();
    }

    /** Returns when {@code fault} was healed or skipped, or infinity. */
    public long getFaultEndNs(Fault fault) {
        return findFaultEvent(fault, FaultHealed.class)
                .map(Recorded::timeNs)
                .or(() -> findFaultEvent(fault, FaultSkipped.class).map(Recorded::timeNs))
                .orElse(TimeRange.INFINITY_NS);
    }

    /** Returns the first submission of {@code workflow}. */
    public Optional<Recorded<WorkflowSubmitted>> findSubmission(PlannedWorkflow workflow) {
        return Optional.ofNullable(submissions.get(workflow.index()));
    }

    public Optional<Recorded<WorkflowCompleted>> findCompletion(PlannedWorkflow workflow) {
        return Optional.ofNullable(completions.get(workflow.index()));
    }
}
