package dev.effectcert.evidence.cell;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RecordFilter;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.event.CellEvent.CellStarted;
import dev.effectcert.evidence.event.CellEvent.FaultDeclared;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent;
import dev.effectcert.evidence.event.RunEvent.LatencySample;
import dev.effectcert.evidence.event.RunEvent.PhaseAbandoned;
import dev.effectcert.evidence.event.RunEvent.ScenarioEnded;
import dev.effectcert.plan.Plan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One cell of a run, as evidence of its own: the cell's records without their envelopes, the records that concern its
 * whole agent, and the plan that it declared. Records keep their ids, so the sequences have gaps, and only the evidence
 * of the run shows whether any is missing. Immutable.
 */
public final class CellEvidence implements EvidenceSource {
    private static final RecordFilter FILTER =
            RecordFilter.selectRecords(new BitSet(), List.of(InCell.class, RunEvent.class, CanaryPlanted.class));

    private final RunDescription run;
    private final Plan runPlan;
    private final Supplier<String> digest;
    private final int cell;
    private final List<EvidenceRecord> records;
    private final CellDeclarations declarations = new CellDeclarations();
    private final Plan plan;

    private CellEvidence(
            RunDescription run,
            Plan runPlan,
            Supplier<String> digest,
            int cell,
            List<EvidenceRecord> cellRecords,
            List<EvidenceRecord> agentRecords) {
        this.run = run;
        this.runPlan = runPlan;
        this.digest = digest;
        this.cell = cell;
        List<EvidenceRecord> selectedRecords = new ArrayList<>(agentRecords);
        for (EvidenceRecord record : cellRecords) {
            if (!declarations.acceptRecord(record)) {
                break;
            }
            selectedRecords.add(record);
        }
        selectedRecords.sort(Comparator.comparing(EvidenceRecord::id));
        records = List.copyOf(selectedRecords);
        plan = declarations.createPlan(runPlan, getAgent());
    }

    /** Returns the evidence that an agent has of a cell so far. {@code records} have no envelopes, and the cell's number is 0. */
    public static CellEvidence createForRunningCell(RunDescription run, Plan runPlan, List<EvidenceRecord> records) {
        return new CellEvidence(
                run,
                runPlan,
                () -> "",
                0,
                records.stream()
                        .sorted(Comparator.comparing(EvidenceRecord::id))
                        .toList(),
                List.of());
    }

    /**
     * Returns the evidence as if the faults with {@code recordIds} had been declared, but never applied. No hold blocks another message in
     * it, since that may have been a sibling's.
     */
    public CellEvidence withoutSiblings(Set<RecordId> recordIds) {
        List<EvidenceRecord> remaining = records.stream()
                .filter(record -> !recordIds.contains(record.id()) || record.event() instanceof FaultDeclared)
                .map(record -> record.event() instanceof MessageHeld hold
                        ? new EvidenceRecord(record.id(), record.timeNs(), hold.withoutBlockedMessages())
                        : record)
                .toList();
        return new CellEvidence(run, runPlan, digest, cell, remaining, List.of());
    }

    /**
     * Reads every cell of the run or task {@code source} in one pass, in the order of their numbers. If a declaration is missing from
     * damaged evidence, the cell's records end before the first one that needs it.
     */
    public static List<CellEvidence> readCells(EvidenceSource source) {
        return source.listTasks().parallelStream()
                .flatMap(task -> readTask(task).stream())
                .toList();
    }

    private static List<CellEvidence> readTask(EvidenceSource task) {
        if (task.getRun().task() != null && task.getRun().hasMainDeployment()) {
            return List.of();
        }
        SortedMap<RecordId, EvidenceRecord> recordsById = new ConcurrentSkipListMap<>();
        task.scanRecords(FILTER, record -> recordsById.put(record.id(), record));
        return groupCells(task, recordsById.values());
    }

    /** Returns the cells among {@code sortedRecords}, which are distinct records of {@code source} in the order of their ids. */
    public static List<CellEvidence> groupCells(EvidenceSource source, Collection<EvidenceRecord> sortedRecords) {
        SortedMap<Integer, List<EvidenceRecord>> recordsByCell = new TreeMap<>();
        Map<Integer, List<EvidenceRecord>> recordsByAgent = new HashMap<>();
        for (EvidenceRecord record : sortedRecords) {
            if (record.event() instanceof InCell(int cell, Event event)) {
                recordsByCell
                        .computeIfAbsent(cell, _ -> new ArrayList<>())
                        .add(new EvidenceRecord(record.id(), record.timeNs(), event));
            } else if (concernsEveryCell(record.event())) {
                recordsByAgent
                        .computeIfAbsent(record.id().agent(), _ -> new ArrayList<>())
                        .add(record);
            }
        }
        return List.copyOf(recordsByCell.entrySet()).parallelStream()
                .filter(cell -> cell.getValue().getFirst().event() instanceof CellStarted)
                .map(cell -> new CellEvidence(
                        source.getRun(),
                        source.getPlan(),
                        source::getDigest,
                        cell.getKey(),
                        cell.getValue(),
                        recordsByAgent.getOrDefault(
                                cell.getValue().getFirst().id().agent(), List.of())))
                .toList();
    }

    /** Returns whether {@code event}, which is in no cell, describes its agent and not only the main deployment. */
    public static boolean concernsEveryCell(Event event) {
        return event instanceof CanaryPlanted
                || (event instanceof RunEvent
                        && !(event instanceof PhaseAbandoned
                                || event instanceof ScenarioEnded
                                || event instanceof LatencySample));
    }

    /** Returns the cell's number, which is unique within the run. */
    public int getCell() {
        return cell;
    }

    /** Returns null in the evidence of an earlier release. */
    public @Nullable Integer findTaskNumber() {
        return run.findTaskNumber();
    }

    public int getAgent() {
        return records.getFirst().id().agent();
    }

    /** Returns each record once, in the order in which the agent recorded them. */
    public List<EvidenceRecord> getRecords() {
        return records;
    }

    /** Returns the id under which the engine knows {@code workflow}. */
    public String getWorkflowId(int workflow) {
        return declarations.getWorkflowId(workflow);
    }

    /** Returns the description of the cell's task, whose profile does not describe the cell. */
    @Override
    public RunDescription getRun() {
        return run;
    }

    /** Returns a plan with no races, and one host group whose index is the cell's agent. */
    @Override
    public Plan getPlan() {
        return plan;
    }

    @Override
    public String getDigest() {
        return digest.get();
    }

    /** All records are in the first stream of the cell's agent. No stream has a defect. */
    @Override
    public Optional<String> readStream(StreamId stream, Consumer<EvidenceRecord> consumer) {
        if (stream.equals(new StreamId(getAgent(), 0, 0))) {
            records.forEach(consumer);
        }
        return Optional.empty();
    }
}
