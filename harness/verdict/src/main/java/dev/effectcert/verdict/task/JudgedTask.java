package dev.effectcert.verdict.task;

import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.WorkIds;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.RunEvent.ProgramStarted;
import dev.effectcert.evidence.event.RunEvent.TaskAborted;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.Plan;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.FindingListener;
import dev.effectcert.verdict.ItemResult;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.checker.CheckerSuite;
import dev.effectcert.verdict.checker.EngineFailures;
import dev.effectcert.verdict.checker.JudgedCells.RowFinding;
import dev.effectcert.verdict.experiment.CellItems;
import dev.effectcert.verdict.experiment.ExperimentJudge;
import dev.effectcert.verdict.experiment.JudgedCell;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.result.FindingCollector;
import dev.effectcert.verdict.result.LabStallCounter;
import dev.effectcert.verdict.result.ResultTable;
import dev.effectcert.verdict.result.RetainedFinding;
import dev.effectcert.verdict.result.Retention;
import dev.effectcert.verdict.timeline.CellTraits;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one task shows by itself. It belongs to one thread at a time, and takes part in one verdict. */
public final class JudgedTask {
    /** In closed streams, these show that records were lost or altered. */
    private static final Set<Reason> GAPS =
            Set.of(Reason.RECORDS_MISSING, Reason.CANARY_MISMATCH, Reason.FAULT_LOG_MISMATCH);

    private static final String UNSEALED_CAUSE =
            "Its records end without a seal, because an agent ended or was cut off, or the coordinator gave the task up.";

    enum State {
        SEALED,
        /** Sealed, but the harness may have caused a finding of the main deployment. */
        DISTURBED,
        /** Its streams hold every record that was acknowledged, but end early. */
        LOST,
        /** It may lack an acknowledged record, and so a duplicate. No other task can make up for that. */
        DAMAGED
    }

    private final ResultTable results;
    /** The checkers of a main task, whose rows the verdict completes. */
    private final @Nullable CheckerSuite main;

    private final State state;
    private final int number;
    private final boolean isAborted;
    private final CellTraits cellTraits;
    private final boolean hasEngineFailed;
    private final Coverage.Controls controls;
    private final Verdict.LabStalls labStalls;
    private final List<ProgramStarted> programs;
    private final Map<String, ItemResult> cellItems = new HashMap<>();
    private final Set<RowFinding> finalCellFindings = new LinkedHashSet<>();
    private List<JudgedCell> cells = List.of();

    /**
     * Reads {@code task} in batches of about {@code batchRecordLimit} records.
     *
     * @param traitsOfCells those of the run's cells, which only a main task uses
     * @param listener gets the findings of a main deployment
     */
    public JudgedTask(EvidenceSource task, CellTraits traitsOfCells, FindingListener listener, int batchRecordLimit) {
        boolean hasMain = task.getRun().hasMainDeployment();
        RunHistory history = hasMain
                ? RunHistory.scanEvidence(task, task.getPlan(), traitsOfCells)
                : RunHistory.scanEvidence(task, createEmptyPlan(task.getPlan()));
        cellTraits = history.log().getCellTraits();
        results = new ResultTable(history, hasMain ? listener : (_, _) -> {});
        CheckerSuite suite = new CheckerSuite(history, results);
        try {
            suite.checkTask(task, batchRecordLimit);
        } catch (RuntimeException e) {
            results.failUnfinishedRows(e.toString());
        }
        // If this fails, a main deployment can still prove a violation.
        results.runCheck(Requirement.SINGLE_EFFECT, _ -> judgeCells(task, history));
        main = hasMain ? suite : null;
        state = deriveState(history);
        number = Optional.ofNullable(task.getRun().task())
                .map(RunDescription.Task::number)
                .orElse(0);
        isAborted = !history.log().listEvents(TaskAborted.class).isEmpty();
        hasEngineFailed = state != State.DISTURBED && EngineFailures.hasEndedTask(history);
        controls = suite.countControls();
        labStalls = LabStallCounter.countStalls(history);
        programs = history.log().listEvents(ProgramStarted.class).stream()
                .map(Recorded::event)
                .toList();
    }

    /** Outside its cell, a task has only canaries. */
    private static Plan createEmptyPlan(Plan plan) {
        return plan.createCellPlan(new HostGroup(0, 0, 0), List.of(), List.of(), Collections.emptySortedSet());
    }

    private void judgeCells(EvidenceSource task, RunHistory history) {
        List<CellEvidence> views = CellEvidence.groupCells(task, history.log().getRecords());
        cells = ExperimentJudge.judgeTask(task, views, history::getActivity);
        cells.forEach(cell -> cellItems.putAll(CellItems.evaluateItems(cell)));
        cells.forEach(cell -> finalCellFindings.addAll(cell.listLastingFindings()));
        UnjudgedRepeats.findRepeat(views, history.log().listEvents(InCell.class))
                .ifPresent(finding -> results.addResolvedFinding(Requirement.SINGLE_EFFECT, results.addTask(finding)));
    }

    private State deriveState(RunHistory history) {
        FindingCollector evidence = results.getRow(Requirement.EVIDENCE_COMPLETE);
        boolean isUnclosed = history.streams().hasUnclosedStream();
        if (history.streams().hasDamagedStream()
                || evidence.hasReason(Reason.CANARY_INFLATED)
                || evidence.hasReason(Reason.CHECKER_FAILED)
                || (!isUnclosed && GAPS.stream().anyMatch(evidence::hasReason))) {
            return State.DAMAGED;
        }
        if (isUnclosed || evidence.hasReason(Reason.HARNESS_FAILED)) {
            return State.LOST;
        }
        return main != null
                        && listLastingFindings(State.SEALED).isEmpty()
                        && results.findDisturbance().isPresent()
                ? State.DISTURBED
                : State.SEALED;
    }

    /** Returns what the evidence shows of the item with {@code id}, one of {@link WorkIds}. */
    public ItemResult evaluateItem(String id) {
        List<RowFinding> findings = listLastingFindings();
        if (findings.stream().anyMatch(row -> row.finding().reason().getStatus() == Status.UNMET)) {
            return ItemResult.VIOLATED;
        }
        if (hasEngineFailed
                || state == State.DAMAGED
                || !findings.isEmpty()
                || !listUndecidedFindings().isEmpty()) {
            return ItemResult.BLOCKED;
        }
        if (id.equals(WorkIds.MAIN)) {
            return state == State.SEALED ? ItemResult.SETTLED : ItemResult.INCONCLUSIVE;
        }
        return cells.stream().anyMatch(CellItems::hasFailedToStart)
                ? ItemResult.PROCESS_FAILED
                : cellItems.getOrDefault(id, ItemResult.INCONCLUSIVE);
    }

    /** Returns why this task gives no coverage, so that its work must run again. */
    public Optional<String> findDiscardCause() {
        return switch (state) {
            case LOST -> findLossCause().or(() -> Optional.of(isAborted ? "The run was aborted." : UNSEALED_CAUSE));
            case DAMAGED -> Optional.of("A record that was stored may be missing.");
            case DISTURBED -> results.findDisturbance().map(Finding::message);
            case SEALED ->
                cells.stream()
                        .flatMap(cell -> cell.findDisturbance().stream())
                        .findFirst()
                        .map(Finding::message);
        };
    }

    /** Returns what an agent recorded as the cause of this task's loss. */
    Optional<String> findLossCause() {
        return results.getRow(Requirement.EVIDENCE_COMPLETE).listFindings().stream()
                .filter(finding -> state == State.LOST && finding.reason() == Reason.HARNESS_FAILED)
                .findFirst()
                .map(Finding::message);
    }

    Coverage.DiscardedTask describeDiscard() {
        return new Coverage.DiscardedTask(
                number, main != null, findDiscardCause().orElse("Another task has replaced it."));
    }

    /** Returns what the cell of this task shows, or what a main task was judged with. */
    public CellTraits getCellTraits() {
        return cellTraits;
    }

    /** Returns whether the engine did not start or exceeded a limit, so that the run cannot pass. */
    public boolean hasEngineFailed() {
        return hasEngineFailed;
    }

    /** Returns whether an acknowledged record may be missing. The findings that were final before it still count. */
    public boolean isDamaged() {
        return state == State.DAMAGED;
    }

    /** Returns a violation that the verdict will have, whatever the other tasks show. */
    public Optional<Finding> findViolation() {
        return Stream.concat(
                        listLastingFindings().stream(),
                        finalCellFindings.stream().flatMap(row -> resolveCellFinding(row).stream()))
                .map(RowFinding::finding)
                .filter(finding -> finding.reason().getStatus() == Status.UNMET)
                .findFirst();
    }

    /** Lists the findings outside its cells that count even if another task replaces this one. */
    List<RowFinding> listLastingFindings() {
        return listLastingFindings(state);
    }

    private List<RowFinding> listLastingFindings(State assumedState) {
        Set<RowFinding> findings = new LinkedHashSet<>();
        results.listFindings((requirement, finding) -> {
            Reason reason = finding.reason();
            if (Retention.isUnconditional(reason)
                    || reason == Reason.EVIDENCE_INCOMPLETE
                    || (requirement == Requirement.EVIDENCE_COMPLETE && assumedState == State.DAMAGED)) {
                findings.add(new RowFinding(requirement, finding));
            }
        });
        results.getLastingFindings()
                .listFindings(Retention.COUNTED)
                .forEach(retained -> findings.add(new RowFinding(retained.requirement(), retained.finding())));
        return List.copyOf(findings);
    }

    /** Lists those of its main deployment. */
    List<Finding> listUndecidedFindings() {
        return results.getLastingFindings().listFindings(Retention.UNDECIDED).stream()
                .map(RetainedFinding::finding)
                .distinct()
                .toList();
    }

    /** Returns what {@code row}, a finding of one of this task's cells, counts as. */
    Optional<RowFinding> resolveCellFinding(RowFinding row) {
        Retention retention = finalCellFindings.contains(row) ? Retention.COUNTED : Retention.DISCARDED;
        return results.resolveFinding(row.requirement(), row.finding(), retention)
                .map(finding -> new RowFinding(row.requirement(), finding));
    }

    State getState() {
        return state;
    }

    ResultTable getResults() {
        return results;
    }

    @Nullable
    CheckerSuite getMain() {
        return main;
    }

    List<JudgedCell> getCells() {
        return cells;
    }

    Coverage.Controls getControls() {
        return controls;
    }

    Verdict.LabStalls getLabStalls() {
        return labStalls;
    }

    List<ProgramStarted> getPrograms() {
        return programs;
    }
}
