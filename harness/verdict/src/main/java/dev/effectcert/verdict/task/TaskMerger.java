package dev.effectcert.verdict.task;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.event.RunEvent.ProgramStarted;
import dev.effectcert.plan.Plan;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.FindingListener;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.RequirementResult;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.checker.CheckerSuite;
import dev.effectcert.verdict.checker.JudgedCells;
import dev.effectcert.verdict.checker.JudgedCells.RowFinding;
import dev.effectcert.verdict.experiment.DerivedIdChecker;
import dev.effectcert.verdict.experiment.ExperimentJudge;
import dev.effectcert.verdict.experiment.JudgedCell;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.result.ResultTable;
import dev.effectcert.verdict.result.Retention;
import dev.effectcert.verdict.task.JudgedTask.State;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Combines the judged tasks of a run into its verdict. It completes the rows of the last main task, and reads no stream. */
public final class TaskMerger {
    private final EvidenceSource source;
    private final List<JudgedTask> tasks;
    private final @Nullable JudgedTask mainTask;
    private final List<JudgedTask> otherTasks;
    private final ResultTable results;
    private final CheckerSuite suite;
    private JudgedCells cells = JudgedCells.NONE;

    /** Stands for the main deployment of a run that has none. */
    private record EmptyEvidence(EvidenceSource run) implements EvidenceSource {
        @Override
        public RunDescription getRun() {
            return run.getRun();
        }

        @Override
        public Plan getPlan() {
            return run.getPlan();
        }

        @Override
        public String getDigest() {
            return run.getDigest();
        }

        @Override
        public Optional<String> readStream(StreamId stream, Consumer<EvidenceRecord> consumer) {
            return Optional.empty();
        }
    }

    private TaskMerger(EvidenceSource source, List<JudgedTask> tasks, FindingListener listener) {
        this.source = source;
        this.tasks = tasks;
        List<JudgedTask> mainTasks =
                tasks.reversed().stream().filter(task -> task.getMain() != null).toList();
        mainTask = mainTasks.stream()
                .filter(task -> task.getState() == State.SEALED || task.hasEngineFailed())
                .findFirst()
                .or(() -> mainTasks.stream().findFirst())
                .orElse(null);
        otherTasks = tasks.stream().filter(task -> !task.equals(mainTask)).toList();
        if (mainTask != null) {
            results = mainTask.getResults();
            suite = Objects.requireNonNull(mainTask.getMain());
        } else {
            RunHistory history = RunHistory.scanEvidence(new EmptyEvidence(source), source.getPlan());
            results = new ResultTable(history, listener);
            suite = new CheckerSuite(history, results);
        }
    }

    /** {@code tasks} are those of {@code source}, in its order. {@code listener} is the one that judged them. */
    public static JudgedRun mergeTasks(EvidenceSource source, List<JudgedTask> tasks, FindingListener listener) {
        TaskMerger merger = new TaskMerger(source, tasks, listener);
        try {
            merger.fillRows();
        } catch (RuntimeException e) {
            merger.results.failUnfinishedRows(e.toString());
        }
        return new JudgedRun(merger.createVerdict(), merger.cells);
    }

    private void fillRows() {
        if (mainTask == null && source.getRun().hasMainDeployment()) {
            results.addResolvedFinding(
                    Requirement.EVIDENCE_COMPLETE,
                    Finding.createForRun(Reason.PLAN_INCOMPLETE, "No task ran the main deployment."));
        }
        otherTasks.forEach(this::addOtherTask);
        results.runCheck(Requirement.SINGLE_EFFECT, _ -> addCells());
        suite.checkRun(cells);
        if (mainTask == null) {
            Stream.of(Requirement.values()).forEach(results::finishRow);
        }
        listUndecidedFindings().forEach(this::blockRow);
        if (results.getRow(Requirement.SINGLE_EFFECT).hasReason(Reason.PLAN_INCOMPLETE)) {
            // The last loss of a cell is the likely cause of the omission.
            otherTasks.reversed().stream()
                    .filter(task -> task.getMain() == null && task.getState() == State.LOST)
                    .findFirst()
                    .ifPresent(this::addEvidenceFindings);
        } else if (results.hasSkippedWork()
                && tasks.stream()
                        .noneMatch(task ->
                                task.hasEngineFailed() || task.findViolation().isPresent())) {
            // Nothing on record blames the engine, and repeated losses abort a run. An abort also fences healthy tasks.
            otherTasks.reversed().stream()
                    .filter(task -> task.getState() == State.LOST)
                    .min(Comparator.comparing(task -> task.getResults().hasSkippedWork()))
                    .ifPresent(this::addEvidenceFindings);
        }
    }

    private List<Finding> listUndecidedFindings() {
        return Finding.numberFindings(
                "U",
                Stream.concat(
                        cells.discarded().undecidedFindings().stream(),
                        tasks.stream().flatMap(task -> task.listUndecidedFindings().stream())));
    }

    /** A later attempt cannot decide {@code undecided}, since a rare defect does not recur. */
    private void blockRow(Finding undecided) {
        results.addResolvedFinding(
                switch (undecided.reason()) {
                    case UNDETERMINED_LOSS, HARNESS_STALLED -> Requirement.NO_LOST_EFFECT;
                    case ENDLESS_REDELIVERY -> Requirement.BOUNDED_REDELIVERY;
                    default -> Requirement.SINGLE_EFFECT;
                },
                new Finding(
                        null,
                        Reason.UNDECIDED_FINDING,
                        undecided.task(),
                        undecided.cell(),
                        undecided.experiment(),
                        undecided.step(),
                        undecided.id() + " is undecided. " + undecided.message(),
                        undecided.records()));
    }

    private void addOtherTask(JudgedTask task) {
        results.adoptOmissionCauses(task.getResults());
        task.listLastingFindings().forEach(this::addFinding);
        if (task.getMain() == null && task.getState() == State.SEALED) {
            addEvidenceFindings(task);
            if (!task.getCells().stream().allMatch(JudgedCell::givesCoverage)) {
                results.adoptStall(task.getResults());
            }
        }
    }

    private void addEvidenceFindings(JudgedTask task) {
        task.getResults()
                .getRow(Requirement.EVIDENCE_COMPLETE)
                .listFindings()
                .forEach(finding -> results.addResolvedFinding(Requirement.EVIDENCE_COMPLETE, finding));
    }

    private void addCells() {
        Map<Integer, JudgedTask> tasksByCell = new HashMap<>();
        tasks.forEach(task ->
                task.getCells().forEach(cell -> tasksByCell.put(cell.getCell().getCell(), task)));
        List<JudgedCell> allCells =
                tasks.stream().flatMap(task -> task.getCells().stream()).toList();
        DerivedIdChecker.checkCells(allCells.stream().map(JudgedCell::getCell).toList())
                .flatMap(finding -> results.resolveFinding(Requirement.STABLE_IDENTITY, finding, Retention.DISCARDED))
                .ifPresent(finding -> results.addResolvedFinding(Requirement.STABLE_IDENTITY, finding));
        cells = ExperimentJudge.combineCells(source, allCells);
        for (RowFinding row : cells.findings()) {
            JudgedTask task = tasksByCell.get(row.finding().cell());
            if (task != null) {
                task.resolveCellFinding(row).ifPresent(this::addFinding);
            } else {
                results.resolveFinding(row.requirement(), row.finding(), Retention.DISCARDED)
                        .ifPresent(finding -> results.addResolvedFinding(row.requirement(), finding));
            }
        }
    }

    private void addFinding(RowFinding row) {
        results.addResolvedFinding(row.requirement(), row.finding());
    }

    private Verdict createVerdict() {
        RunDescription run = source.getRun();
        Plan plan = source.getPlan();
        Manifest manifest = run.manifest();
        List<RequirementResult> rows = results.createResults();
        Outcome outcome = Outcome.fromStatuses(
                rows.stream().map(RequirementResult::status).toList());
        Coverage coverage = suite.createCoverage(countControls(), describeTasks());
        Verdict.Counts counts = suite.createCounts();
        return new Verdict(
                Verdict.FORMAT_VERSION,
                Verdict.RULES_VERSION,
                outcome,
                manifest.guarantee(),
                Summary.summarizeResults(outcome, run, rows, counts, coverage),
                plan.isStillCertifying(),
                run.runId(),
                new Verdict.Engine(manifest.name(), manifest.version()),
                run.harnessVersion(),
                run.profile().name(),
                run.seed(),
                run.buildDigest(),
                plan.computeScheduleDigest(),
                source.getDigest(),
                rows,
                suite.describeExperiments(rows, coverage),
                counts,
                coverage,
                suite.getDetectionPower(),
                countStalls(),
                tasks.stream()
                        .flatMap(task -> task.getPrograms().stream())
                        .distinct()
                        .sorted(Comparator.comparing(ProgramStarted::path).thenComparing(ProgramStarted::digest))
                        .toList(),
                new Verdict.RunTimings(0, plan.getTotalQuiet().toMillis(), 0));
    }

    /** The last canaries of a lost task may be incomplete, so they are left out. */
    private Coverage.Controls countControls() {
        Coverage.Controls main = suite.countControls();
        List<Coverage.Controls> others = otherTasks.stream()
                .filter(task -> task.getState() != State.LOST)
                .map(JudgedTask::getControls)
                .toList();
        return new Coverage.Controls(
                main.racesPlanned(),
                main.racesCaught(),
                main.canariesPlanted()
                        + others.stream()
                                .mapToInt(Coverage.Controls::canariesPlanted)
                                .sum(),
                main.canariesFound()
                        + others.stream()
                                .mapToInt(Coverage.Controls::canariesFound)
                                .sum());
    }

    /** Tasks on one machine record the same stall on different clocks, so a sum would count it once for each. */
    private Verdict.LabStalls countStalls() {
        List<Verdict.LabStalls> stalls =
                tasks.stream().map(JudgedTask::getLabStalls).toList();
        Verdict.LabStalls worst = stalls.stream()
                .max(Comparator.comparingLong(Verdict.LabStalls::totalMs))
                .orElse(new Verdict.LabStalls(0, 0, 0));
        return new Verdict.LabStalls(
                worst.count(),
                worst.totalMs(),
                stalls.stream().mapToLong(Verdict.LabStalls::longestMs).max().orElse(0));
    }

    private Coverage.Tasks describeTasks() {
        JudgedCells.Discarded discardedCells = cells.discarded();
        Set<Integer> cellNumbers = Set.copyOf(discardedCells.cellNumbers());
        List<JudgedTask> discardedTasks = tasks.stream()
                .filter(task -> task.getCells().isEmpty()
                        ? task.getState() == State.LOST || (task.getMain() != null && !task.equals(mainTask))
                        : task.getCells().stream()
                                .anyMatch(cell ->
                                        cellNumbers.contains(cell.getCell().getCell())))
                .toList();
        return new Coverage.Tasks(
                tasks.size(),
                discardedTasks.size(),
                listUndecidedFindings(),
                Finding.numberFindings("P", discardedCells.processFailures().stream()),
                tasks.stream()
                        .flatMap(task -> task.findLossCause().stream())
                        .findFirst()
                        .orElse(null),
                discardedTasks.isEmpty()
                        ? null
                        : discardedTasks.stream()
                                // A main task costs the most time.
                                .sorted(Comparator.comparing(task -> task.getMain() == null))
                                .limit(Coverage.Tasks.MAX_LISTED_COUNT)
                                .map(JudgedTask::describeDiscard)
                                .toList());
    }
}
