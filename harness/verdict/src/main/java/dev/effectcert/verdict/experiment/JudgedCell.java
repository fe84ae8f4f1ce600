package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.CellEvent.WorkflowDeclared;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.evidence.event.HostEvent.ServiceExited;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.checker.CellChecker;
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

/** The attempts and the findings of one cell. Immutable once constructed. */
final class JudgedCell {
    /**
     * A finding that names its cell and its experiment.
     *
     * @param complexity the number of faults that may have contributed to it; highest if no experiment reproduces it
     */
    record RankedFinding(Requirement requirement, Finding finding, int complexity, Optional<Experiment> experiment) {}

    private final CellEvidence cell;
    private final boolean isAgentDropped;
    private final NavigableMap<RecordId, ExperimentAttempt> attemptsByStart = new TreeMap<>();
    private final Map<Integer, RecordId> declarationsByWorkflow = new HashMap<>();
    private final Map<RecordId, RecordId> senderStartsByAttempt = new HashMap<>();
    private final NavigableSet<RecordId> deploymentResets = new TreeSet<>();
    private final List<RankedFinding> findings = new ArrayList<>();
    private final CellChecker checker;
    private final Map<Experiment, Scenario> scenarios;

    /** {@code agentPauses} is {@link AgentPauses#NONE} unless the cell's agent holds only cells. */
    JudgedCell(
            CellEvidence cell, boolean isAgentDropped, AgentPauses agentPauses, Map<Experiment, Scenario> scenarios) {
        this.scenarios = scenarios;
        this.cell = cell;
        this.isAgentDropped = isAgentDropped;
        ExperimentAttempt.listAttempts(cell.getRecords(), cell.getPlan().getStallThreshold())
                .forEach(attempt ->
                        attemptsByStart.put(attempt.records().getFirst().id(), attempt));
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
        checker = new CellChecker(cell);
        CellAgentFindings resolver = new CellAgentFindings(cell, isAgentDropped, attemptsByStart.values(), agentPauses);
        checker.runCheckers(
                this::isScenarioStep,
                (requirement, finding) -> resolver.resolveFinding(requirement, finding)
                        .ifPresent(resolved -> addFinding(requirement, resolved)));
    }

    CellEvidence getCell() {
        return cell;
    }

    /** The attempts of a dropped agent had no quiet window, so none of them counts. */
    Collection<ExperimentAttempt> getAttempts() {
        return isAgentDropped ? List.of() : attemptsByStart.values();
    }

    List<RankedFinding> getFindings() {
        return findings;
    }

    CellChecker getChecker() {
        return checker;
    }

    private boolean isScenarioStep(int step) {
        return !isAgentDropped
                && findDeclarer(findDeclaration(step))
                        .map(attempt -> scenarios.get(attempt.experiment()))
                        .isPresent();
    }

    private Optional<ExperimentAttempt> findDeclarer(RecordId declaration) {
        return findLastStarted(declaration)
                .filter(attempt -> attempt.records().getLast().id().compareTo(declaration) >= 0);
    }

    private RecordId findDeclaration(int step) {
        return Objects.requireNonNull(declarationsByWorkflow.get(
                cell.getPlan().getWorkflowOfStep(step).index()));
    }

    /**
     * A finding belongs to the experiment that restarted its sender, or else to the one that declared its workflow.
     * If there is none, as for the fault-free workflow
     * between two experiments, it belongs to the last one that had started by its latest record. If that workflow was
     * submitted again after its completion, only a whole run reproduces the finding.
     */
    private void addFinding(Requirement requirement, Finding finding) {
        Integer step = finding.step();
        if (step == null) {
            findings.add(new RankedFinding(requirement, finding.withCell(cell.getCell(), null), 0, Optional.empty()));
            return;
        }
        RecordId declaration = findDeclaration(step);
        RecordId latest =
                finding.records().stream().reduce(declaration, BinaryOperator.maxBy(Comparator.naturalOrder()));
        Optional<ExperimentAttempt> declarer = findDeclarer(declaration);
        int faultCount = Stream.concat(declarer.stream(), attemptsByStart.subMap(declaration, latest).values().stream())
                .mapToInt(attempt -> attempt.experiment().injections().size())
                .sum();
        Optional<ExperimentAttempt> cause = isResubmitted(step, latest)
                ? declarer
                : findRestarter(declaration, latest).or(() -> declarer).or(() -> findLastStarted(latest));
        String experiment =
                cause.map(attempt -> attempt.experiment().computeId()).orElse(null);
        findings.add(new RankedFinding(
                requirement,
                declarer.filter(attempt -> attempt.experiment().computeId().equals(experiment))
                        .map(attempt -> scenarios.get(attempt.experiment()))
                        .map(scenario -> nameScenario(finding, scenario))
                        .orElse(finding)
                        .withCell(cell.getCell(), experiment),
                declarer.isEmpty() || isRestartedBetweenExperiments(declaration, latest)
                        ? Integer.MAX_VALUE
                        : faultCount,
                declarer.map(ExperimentAttempt::experiment)));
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
        return Optional.ofNullable(attemptsByStart.floorEntry(record)).map(Map.Entry::getValue);
    }
}
