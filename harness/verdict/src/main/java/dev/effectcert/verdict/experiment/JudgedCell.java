package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.CellEvent.CellStopped;
import dev.effectcert.evidence.event.CellEvent.WorkflowDeclared;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.evidence.event.HostEvent.ServiceExited;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.checker.CellChecker;
import dev.effectcert.verdict.checker.JudgedCells;
import dev.effectcert.verdict.result.ResultTable;
import dev.effectcert.verdict.result.RetainedFinding;
import dev.effectcert.verdict.result.Retention;
import dev.effectcert.verdict.text.Messages;
import dev.effectcert.verdict.timeline.AgentActivity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The attempts and the findings of one cell. Immutable once constructed. */
public final class JudgedCell {
    /**
     * A finding that names its cell and its experiment.
     *
     * @param complexity the number of faults that may have contributed to it; highest if no experiment reproduces it
     * @param isBatched whether its experiment had siblings
     * @param retention what it counts for if other cells repeat this one's work
     */
    record RankedFinding(
            Requirement requirement,
            Finding finding,
            int complexity,
            Optional<Experiment> experiment,
            boolean isBatched,
            Retention retention) {}

    private final CellEvidence cell;
    private final AgentActivity activity;
    private final List<ExperimentAttempt> attempts;

    /** The attempts of a batch have one start. */
    private final NavigableMap<RecordId, List<ExperimentAttempt>> attemptsByStart = new TreeMap<>();

    private final Map<Integer, RecordId> declarationsByWorkflow = new HashMap<>();
    private final Map<RecordId, RecordId> senderStartsByAttempt = new HashMap<>();
    private final NavigableSet<RecordId> deploymentResets = new TreeSet<>();
    private final List<RankedFinding> findings = new ArrayList<>();
    private final List<Finding> undecidedFindings = new ArrayList<>();
    private final @Nullable EvidenceRecord stopRecord;
    private final CellChecker checker;
    private final Map<Experiment, Scenario> scenarios;

    JudgedCell(CellEvidence cell, AgentActivity activity, Map<Experiment, Scenario> scenarios) {
        this.scenarios = scenarios;
        this.cell = cell;
        this.activity = activity;
        attempts = AttemptRules.applyRules(
                cell,
                ExperimentAttempt.listAttempts(cell.getRecords(), cell.getPlan().getStallThreshold()));
        attempts.forEach(attempt -> attemptsByStart
                .computeIfAbsent(attempt.records().getFirst().id(), _ -> new ArrayList<>())
                .add(attempt));
        Map<Sender, RecordId> startsBySender = new HashMap<>();
        for (EvidenceRecord record : cell.getRecords()) {
            switch (record.event()) {
                case WorkflowDeclared declared ->
                    declarationsByWorkflow.put(declared.workflow().index(), record.id());
                case HostStarting starting -> startsBySender.put(starting.sender(), record.id());
                case Attempt attempt ->
                    senderStartsByAttempt.computeIfAbsent(record.id(), _ -> startsBySender.get(attempt.sender()));
                case ServiceExited _ -> deploymentResets.add(record.id());
                case ExperimentStarted started
                when started.experiment().hasClockJump() -> deploymentResets.add(record.id());
                default -> {}
            }
        }
        stopRecord = cell.getRecords().stream()
                .filter(record -> record.event() instanceof CellStopped)
                .findFirst()
                .orElse(null);
        checker = new CellChecker(cell, activity);
        checker.runCheckers(this::isScenarioStep, this::addFinding);
    }

    /** Judges a cell whose quiet window has yet to begin, so that none of its findings needs to be final. */
    public static JudgedCell judgeRunningCell(CellEvidence cell) {
        return new JudgedCell(cell, new AgentActivity(0, /* isIntact= */ false, /* isLost= */ false), Map.of());
    }

    public CellEvidence getCell() {
        return cell;
    }

    public Collection<ExperimentAttempt> getAttempts() {
        return attempts;
    }

    public boolean isLost() {
        return activity.isLost();
    }

    /** Returns whether the cell had a full quiet window, and nothing but the engine can have caused its findings. */
    public boolean givesCoverage() {
        return !isLost() && findDisturbance().isEmpty();
    }

    /** Returns why the cell gives no coverage even if it has sealed. */
    public Optional<Finding> findDisturbance() {
        return findStop().or(() -> streamDisturbances().findFirst());
    }

    /** Returns whether the cell will give no coverage even if a full quiet window follows. */
    public boolean isDisturbedBeforeWindow() {
        return streamDisturbances().anyMatch(finding -> finding.reason() != Reason.QUIET_NOT_OBSERVED);
    }

    private Stream<Finding> streamDisturbances() {
        boolean hasLongStall = checker.hasLongStall();
        return findings.stream()
                .filter(ranked -> ranked.retention() != Retention.COUNTED
                        && (ResultTable.isDisturbance(ranked.finding().reason(), hasLongStall)
                                || isResendDelayedByLab(ranked)))
                .map(RankedFinding::finding);
    }

    private static boolean isResendDelayedByLab(RankedFinding ranked) {
        return ranked.requirement() == Requirement.BOUNDED_REDELIVERY
                && ranked.finding().reason() == Reason.HARNESS_STALLED;
    }

    /** Returns the failure of a process that stopped the cell. It names the last experiment, if one had started. */
    Optional<Finding> findStop() {
        return Stream.ofNullable(stopRecord)
                .flatMap(record -> record.event() instanceof CellStopped(String cause)
                        ? Stream.of(Finding.createForRun(
                                        Reason.PROCESS_FAILED,
                                        "A process failed: " + Messages.abbreviateLines(cause),
                                        record.id())
                                .withCell(
                                        cell.getCell(),
                                        findLastStarted(record.id())
                                                .map(attempt ->
                                                        attempt.experiment().computeId())
                                                .orElse(null)))
                        : Stream.empty())
                .findFirst();
    }

    /** Lists the findings that count even if other cells repeat this one's work. */
    public List<JudgedCells.RowFinding> listLastingFindings() {
        return findings.stream()
                .filter(ranked -> ranked.retention() == Retention.COUNTED)
                .map(ranked -> new JudgedCells.RowFinding(ranked.requirement(), ranked.finding()))
                .toList();
    }

    List<Finding> getUndecidedFindings() {
        return undecidedFindings;
    }

    List<RankedFinding> getFindings() {
        return findings;
    }

    CellChecker getChecker() {
        return checker;
    }

    private boolean isScenarioStep(int step) {
        return findDeclarer(findDeclaration(step))
                .map(attempt -> scenarios.get(attempt.experiment()))
                .isPresent();
    }

    private Optional<ExperimentAttempt> findDeclarer(RecordId declaration) {
        List<ExperimentAttempt> started = listLastStarted(declaration);
        // In a batch, only the declaration of a workflow in the background is among the records of every attempt.
        return started.stream()
                .filter(attempt -> attempt.records().stream()
                        .anyMatch(record -> record.id().equals(declaration)))
                .findFirst();
    }

    private RecordId findDeclaration(int step) {
        return Objects.requireNonNull(declarationsByWorkflow.get(
                cell.getPlan().getWorkflowOfStep(step).index()));
    }

    private void addFinding(RetainedFinding retained) {
        RankedFinding ranked = rankFinding(retained.requirement(), retained.finding(), retained.retention());
        if (retained.retention() == Retention.UNDECIDED) {
            undecidedFindings.add(ranked.finding());
        } else {
            findings.add(ranked);
        }
    }

    /**
     * A finding belongs to the experiment that restarted its sender, or else to the one that declared its workflow.
     * If there is none, as for the fault-free workflow
     * between two experiments, it belongs to the last one that had started by its latest record. If that workflow was
     * submitted again after its completion, only a whole run reproduces the finding.
     */
    private RankedFinding rankFinding(Requirement requirement, Finding finding, Retention retention) {
        Integer step = finding.step();
        if (step == null) {
            return new RankedFinding(
                    requirement, finding.withCell(cell.getCell(), null), 0, Optional.empty(), false, retention);
        }
        RecordId declaration = findDeclaration(step);
        RecordId latest =
                finding.records().stream().reduce(declaration, BinaryOperator.maxBy(Comparator.naturalOrder()));
        Optional<ExperimentAttempt> declarer = findDeclarer(declaration);
        int faultCount = Stream.concat(
                        declarer.stream(),
                        attemptsByStart.subMap(declaration, latest).values().stream()
                                .map(List::getFirst))
                .mapToInt(attempt -> attempt.experiment().injections().size())
                .sum();
        Optional<ExperimentAttempt> cause = isResubmitted(step, latest)
                ? declarer
                : findRestarter(declaration, latest)
                        .filter(restarter -> declarer.filter(own -> haveOneStart(own, restarter))
                                .isEmpty())
                        .or(() -> declarer)
                        .or(() -> findLastStarted(latest));
        String experiment =
                cause.map(attempt -> attempt.experiment().computeId()).orElse(null);
        int complexity;
        if (cause.isEmpty() || isRestartedBetweenExperiments(declaration, latest)) {
            complexity = Integer.MAX_VALUE;
        } else {
            // A replay also has fault-free workflows, but maybe not the one that was repeated.
            complexity = declarer.isEmpty() ? Integer.MAX_VALUE - 1 : faultCount;
        }
        return new RankedFinding(
                requirement,
                declarer.filter(attempt -> attempt.experiment().computeId().equals(experiment))
                        .map(attempt -> scenarios.get(attempt.experiment()))
                        .map(scenario -> nameScenario(finding, scenario))
                        .orElse(finding)
                        .withCell(cell.getCell(), experiment),
                complexity,
                declarer.map(ExperimentAttempt::experiment),
                declarer.filter(ExperimentAttempt::isBatched).isPresent(),
                retention);
    }

    /**
     * A process can repeat a step long after its start, when the cell is in an unrelated experiment. So if the sender of
     * {@code latest} started after {@code declaration}, this is the last experiment that restarted it or a service, or moved the clocks.
     */
    private Optional<ExperimentAttempt> findRestarter(RecordId declaration, RecordId latest) {
        return Optional.ofNullable(senderStartsByAttempt.get(latest))
                .filter(start -> start.compareTo(declaration) > 0)
                .map(start -> Objects.requireNonNullElse(
                        deploymentResets.tailSet(start, false).floor(latest), start))
                .flatMap(this::findLastStarted);
    }

    /** The replay of no single experiment includes the restart of a host with stale connections. */
    private boolean isRestartedBetweenExperiments(RecordId declaration, RecordId latest) {
        RecordId start = senderStartsByAttempt.get(latest);
        return start != null
                && start.compareTo(declaration) > 0
                && findDeclarer(start).isEmpty();
    }

    private static Finding nameScenario(Finding finding, Scenario scenario) {
        return new Finding(
                finding.reason(),
                finding.step(),
                finding.message() + " The scenario is " + scenario.name() + ".",
                finding.records());
    }

    private boolean isResubmitted(int step, RecordId before) {
        int workflow = cell.getPlan().getWorkflowOfStep(step).index();
        return cell.getRecords().stream()
                .dropWhile(record ->
                        !(record.event() instanceof WorkflowCompleted completed && completed.workflow() == workflow))
                .anyMatch(record -> record.event() instanceof WorkflowSubmitted submitted
                        && submitted.workflow() == workflow
                        && record.id().compareTo(before) < 0);
    }

    private Optional<ExperimentAttempt> findLastStarted(RecordId record) {
        // Of a batch, one that landed has had the batch's fault.
        return listLastStarted(record).stream()
                .min(Comparator.comparing(attempt -> attempt.status() != ExperimentAttempt.Status.LANDED));
    }

    private List<ExperimentAttempt> listLastStarted(RecordId record) {
        return Optional.ofNullable(attemptsByStart.floorEntry(record))
                .map(Map.Entry::getValue)
                .orElse(List.of());
    }

    private static boolean haveOneStart(ExperimentAttempt first, ExperimentAttempt second) {
        return first.records()
                .getFirst()
                .id()
                .equals(second.records().getFirst().id());
    }
}
