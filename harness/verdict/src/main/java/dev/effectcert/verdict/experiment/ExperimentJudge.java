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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Judges the cells of a run, in parallel, and derives which experiments landed. A pure function of the evidence. */
public final class ExperimentJudge {
    private ExperimentJudge() {}

    public static JudgedCells judgeCells(EvidenceSource source) {
        return judgeCells(source, CellEvidence.readCells(source));
    }

    public static JudgedCells judgeCells(EvidenceSource source, List<CellEvidence> cells) {
        RunDescription run = source.getRun();
        Map<Experiment, Scenario> scenarios = source.getPlan().indexScenarios();
        if (run.replay() == null && run.profile().findExperiments().isEmpty() && scenarios.isEmpty()) {
            return JudgedCells.NONE;
        }
        CoverageChecker coverage = new CoverageChecker(run, scenarios, cells);
        Map<Integer, AgentPauses> pausesByAgent = IntStream.range(0, run.agentCount())
                .filter(run::isCellAgent)
                .boxed()
                .collect(Collectors.toMap(agent -> agent, agent -> AgentPauses.findPauses(source, agent)));
        List<JudgedCell> judged = cells.parallelStream()
                .map(cell -> new JudgedCell(
                        cell,
                        coverage.isDropped(cell.getAgent()),
                        pausesByAgent.getOrDefault(cell.getAgent(), AgentPauses.NONE),
                        scenarios))
                .toList();
        List<JudgedCells.RowFinding> findings = judged.stream()
                .flatMap(cell -> cell.getFindings().stream())
                .sorted(Comparator.comparingInt(JudgedCell.RankedFinding::complexity)
                        .thenComparing(
                                ranked -> ranked.experiment().orElse(null),
                                Comparator.nullsFirst(ExperimentShrinker.SIMPLICITY_ORDER)))
                .map(ranked -> new JudgedCells.RowFinding(ranked.requirement(), ranked.finding()))
                .collect(Collectors.toCollection(ArrayList::new));

        SortedMap<String, ExperimentResult> results =
                collectResults(coverage.getPlannedExperiments(), judged, findings);
        coverage.checkCoverage(
                results.values(),
                finding -> findings.add(new JudgedCells.RowFinding(Requirement.SINGLE_EFFECT, finding)));
        checkDeclarations(run.manifest(), scenarios, judged)
                .forEach(finding -> findings.add(new JudgedCells.RowFinding(Requirement.SINGLE_EFFECT, finding)));
        return new JudgedCells(
                cells,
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
                coverage.countExperiments(results.values()));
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
                ClaimsAheadChecker.checkDeclaration(manifest, landedScenarios).stream());
    }

    private static SortedMap<String, ExperimentResult> collectResults(
            Map<Experiment, Boolean> planned, List<JudgedCell> cells, List<JudgedCells.RowFinding> findings) {
        Map<Experiment, List<ExperimentResult.CellAttempt>> attempts = new HashMap<>();
        planned.keySet().forEach(experiment -> attempts.put(experiment, new ArrayList<>()));
        for (JudgedCell cell : cells) {
            for (ExperimentAttempt attempt : cell.getAttempts()) {
                attempts.computeIfAbsent(attempt.experiment(), _ -> new ArrayList<>())
                        .add(new ExperimentResult.CellAttempt(cell.getCell(), attempt));
            }
        }
        Map<String, List<Finding>> findingsById = findings.stream()
                .map(JudgedCells.RowFinding::finding)
                .sorted(Comparator.comparing(Finding::reason))
                .collect(Collectors.groupingBy(finding -> Objects.requireNonNullElse(finding.experiment(), "")));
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
