package dev.effectcert.verdict.provisional;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.history.Completeness;
import dev.effectcert.verdict.timeline.AgentActivity;
import dev.effectcert.verdict.timeline.CellTraits;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Follows the records of a running run, and finds a violation long before the seal. It reports only what is final, so the
 * verdict has that violation too, however the task ends. Thread-safe.
 */
public final class ProvisionalJudge {
    private final DeploymentWatcher mainDeployment = new DeploymentWatcher();
    private final Map<Integer, WatchedCell> cells = new HashMap<>();
    private final Map<Integer, WatchedAgent> agents = new HashMap<>();

    private record WatchedCell(int agent, DeploymentWatcher watcher, List<EvidenceRecord> envelopes) {}

    /** {@code records} are those that concern every cell of the agent. */
    private record WatchedAgent(BitSet sequences, List<EvidenceRecord> records) {}

    private final Supplier<CellTraits> traitsOfOtherTasks;

    public ProvisionalJudge() {
        this(() -> CellTraits.NONE);
    }

    /** Only the judgment of a main deployment calls {@code traitsOfOtherTasks}. */
    public ProvisionalJudge(Supplier<CellTraits> traitsOfOtherTasks) {
        this.traitsOfOtherTasks = traitsOfOtherTasks;
    }

    /** Returns what the cells have shown so far. */
    public synchronized CellTraits getCellTraits() {
        return CellTraits.fromEnvelopes(Recorded.selectEvents(
                Recorded.sortDistinct(cells.values().stream()
                        .flatMap(cell -> cell.envelopes().stream())
                        .toList()),
                InCell.class));
    }

    /** Takes records in any order, and ignores one that it has seen. */
    public synchronized void addRecord(EvidenceRecord record) {
        WatchedAgent agent = getAgent(record.id().agent());
        int sequence = Math.toIntExact(record.id().sequence());
        if (agent.sequences().get(sequence)) {
            return;
        }
        agent.sequences().set(sequence);
        if (record.event() instanceof Attempt attempt) {
            mainDeployment.addAttempt(record, attempt);
        } else if (record.event() instanceof InCell(int number, Event event)) {
            WatchedCell cell = cells.computeIfAbsent(
                    number, _ -> new WatchedCell(record.id().agent(), new DeploymentWatcher(), new ArrayList<>()));
            cell.envelopes().add(record);
            if (event instanceof Attempt attempt) {
                cell.watcher().addAttempt(record, attempt);
            }
        } else if (CellEvidence.concernsEveryCell(record.event())) {
            agent.records().add(record);
        }
    }

    /** {@code evidence} holds the records that were added. */
    public synchronized Optional<Finding> findViolation(EvidenceSource evidence) {
        return cells.values().stream()
                .filter(cell -> cell.watcher().isJudgmentDue())
                .flatMap(cell -> findViolation(evidence, cell).stream())
                .findFirst()
                .or(() -> mainDeployment.isJudgmentDue()
                        ? mainDeployment.findViolation(evidence, traitsOfOtherTasks.get(), Completeness::createForTask)
                        : Optional.empty());
    }

    private Optional<Finding> findViolation(EvidenceSource evidence, WatchedCell cell) {
        List<EvidenceRecord> records = Stream.concat(
                        cell.envelopes().stream(), getAgent(cell.agent()).records().stream())
                .sorted(Comparator.comparing(EvidenceRecord::id))
                .toList();
        AgentActivity activity = new AgentActivity(
                getAgent(cell.agent()).sequences().nextClearBit(0), /* isIntact= */ false, /* isLost= */ false);
        return CellEvidence.groupCells(evidence, records).stream()
                // The view ends early if a declaration has not arrived yet.
                .filter(view -> view.getRecords().size() == records.size())
                .findFirst()
                .flatMap(view -> cell.watcher()
                        .findViolation(
                                view,
                                CellTraits.NONE,
                                history -> Completeness.createForCell(history, cell.agent(), activity))
                        .map(finding -> finding.withCell(view.getCell(), null)));
    }

    private WatchedAgent getAgent(int agent) {
        return agents.computeIfAbsent(agent, _ -> new WatchedAgent(new BitSet(), new ArrayList<>()));
    }
}
