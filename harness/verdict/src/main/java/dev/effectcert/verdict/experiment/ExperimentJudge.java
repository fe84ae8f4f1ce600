package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.checker.CellChecker;
import dev.effectcert.verdict.checker.JudgedCells;
import dev.effectcert.verdict.result.ExperimentResult;
import dev.effectcert.verdict.timeline.AgentActivity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Judges the cells of a run, in parallel, and derives which experiments landed. A pure function of the evidence. */
public final class ExperimentJudge {
    private ExperimentJudge() {}

    /** Judges every cell of the run {@code source}. */
    public static JudgedCells judgeCells(EvidenceSource source) {
        return combineCells(
                source,
                source.listTasks().parallelStream()
                        .flatMap(task -> judgeTask(task, CellEvidence.readCells(task)).stream())
                        .toList());
    }

    /** Judges {@code cells}, which are those of {@code task}. */
    public static List<JudgedCell> judgeTask(EvidenceSource task, List<CellEvidence> cells) {
        return judgeTask(task, cells, agent -> AgentActivity.readActivity(task, agent));
    }

    /** As the other overload, for a caller that has already read the {@code activities} of the task's agents. */
    public static List<JudgedCell> judgeTask(
            EvidenceSource task, List<CellEvidence> cells, IntFunction<AgentActivity> activities) {
        Map<Experiment, Scenario> scenarios = task.getPlan().indexScenarios();
        return cells.parallelStream()
                .map(cell -> new JudgedCell(cell, activities.apply(cell.getAgent()), scenarios))
                .toList();
    }

    /** Derives the coverage of the run {@code source} from all its cells. Reads no stream. */
    public static JudgedCells combineCells(EvidenceSource source, List<JudgedCell> allCells) {
        RunDescription run = source.getRun();
        Map<Experiment, Scenario> scenarios = source.getPlan().indexScenarios();
        if (run.replay() == null && run.profile().findExperiments().isEmpty() && scenarios.isEmpty()) {
            return JudgedCells.NONE;
        }
        CellSelection selection = CellSelection.selectCells(allCells);
        List<JudgedCell> judged = selection.counted();
        CoverageChecker coverage = new CoverageChecker(run, scenarios, selection);
        List<JudgedCells.RowFinding> findings = selection
                .streamCountedFindings()
                .sorted(Comparator.comparingInt(JudgedCell.RankedFinding::complexity)
                        .thenComparing(JudgedCell.RankedFinding::isBatched)
                        .thenComparing(
                                ranked -> ranked.experiment().orElse(null),
                                Comparator.nullsFirst(ExperimentShrinker.SIMPLICITY_ORDER)))
                .map(ranked -> new JudgedCells.RowFinding(ranked.requirement(), ranked.finding()))
                .collect(Collectors.toCollection(ArrayList::new));

        SortedMap<String, ExperimentResult> results =
                collectResults(coverage.getPlannedExperiments(), selection, findings);
        coverage.checkCoverage(
                results.values(),
                finding -> findings.add(new JudgedCells.RowFinding(Requirement.SINGLE_EFFECT, finding)));
        checkDeclarations(run.manifest(), scenarios, judged)
                .forEach(finding -> findings.add(new JudgedCells.RowFinding(Requirement.SINGLE_EFFECT, finding)));
        return new JudgedCells(
                allCells.stream().map(JudgedCell::getCell).toList(),
                results,
                findings,
                new TreeMap<>(judged.stream()
                        .collect(Collectors.toMap(
                                cell -> cell.getCell().getCell(),
                                cell -> cell.getChecker().getTallies()))),
                judged.stream()
                        .map(JudgedCell::getChecker)
                        .mapToLong(CellChecker::countAbandonedSteps)
                        .sum(),
                coverage.countExperiments(results.values()),
                selection.describeDiscarded());
    }

    private static Stream<Finding> checkDeclarations(
            Manifest manifest, Map<Experiment, Scenario> scenarios, List<JudgedCell> cells) {
        List<ExperimentAttempt> landedScenarios = cells.stream()
                .flatMap(cell -> cell.getAttempts().stream())
                .filter(attempt -> attempt.status() == ExperimentAttempt.Status.LANDED
                        && scenarios.containsKey(attempt.experiment()))
                .toList();
        return Stream.concat(
                SessionTimeoutChecker.checkDeclaration(manifest, landedScenarios).stream(),
                ClaimsAheadChecker.checkDeclaration(
                        manifest,
                        landedScenarios,
                        kind -> cells.stream()
                                .anyMatch(cell -> ClaimsAheadChecker.needsClaimAhead(cell.getCell(), kind)))
                        .stream());
    }

    private static SortedMap<String, ExperimentResult> collectResults(
            Map<Experiment, Boolean> planned, CellSelection cells, List<JudgedCells.RowFinding> findings) {
        Map<Experiment, List<ExperimentResult.CellAttempt>> attempts = new HashMap<>();
        planned.keySet().forEach(experiment -> attempts.put(experiment, new ArrayList<>()));
        for (JudgedCell cell : cells.counted()) {
            for (ExperimentAttempt attempt : cell.getAttempts()) {
                attempts.computeIfAbsent(attempt.experiment(), _ -> new ArrayList<>())
                        .add(new ExperimentResult.CellAttempt(cell.getCell(), attempt));
            }
        }
        Map<String, List<Finding>> findingsById = findings.stream()
                .map(JudgedCells.RowFinding::finding)
                .sorted(Comparator.comparing(Finding::reason))
                .collect(Collectors.groupingBy(finding -> Objects.requireNonNullElse(finding.experiment(), "")));
        // A finding of a discarded cell can be replayed, even if no other cell has planned its experiment.
        cells.discarded().stream()
                .flatMap(cell -> cell.getAttempts().stream())
                .map(ExperimentAttempt::experiment)
                .filter(experiment -> findingsById.containsKey(experiment.computeId()))
                .forEach(experiment -> attempts.putIfAbsent(experiment, List.of()));
        SortedMap<String, ExperimentResult> results = new TreeMap<>();
        attempts.forEach((experiment, ownAttempts) -> {
            String id = experiment.computeId();
            results.put(
                    id,
                    new ExperimentResult(
                            id,
                            experiment,
                            planned.getOrDefault(experiment, false),
                            ownAttempts,
                            findingsById.getOrDefault(id, List.of())));
        });
        return results;
    }
}
