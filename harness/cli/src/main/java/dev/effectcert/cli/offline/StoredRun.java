package dev.effectcert.cli.offline;

import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.report.RunOutput;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.checker.JudgedCells;
import dev.effectcert.verdict.experiment.ExperimentJudge;
import dev.effectcert.verdict.result.ExperimentResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The output directory of a published run. Its signature is not checked. Confined to one thread. */
public final class StoredRun {
    private final DefectCollector evidence;
    private final boolean hasCurrentFormat;
    private final Verdict verdict;
    private @Nullable JudgedCells cells;

    public StoredRun(Path outputDirectory) throws IOException {
        Bundle bundle = RunOutput.openEvidence(outputDirectory);
        evidence = new DefectCollector(bundle);
        hasCurrentFormat = bundle.hasCurrentFormat();
        verdict = RunOutput.readVerdict(outputDirectory);
    }

    public DefectCollector getEvidence() {
        return evidence;
    }

    public Verdict getVerdict() {
        return verdict;
    }

    /** See {@link Bundle#hasCurrentFormat}. */
    public boolean hasCurrentFormat() {
        return hasCurrentFormat;
    }

    /** The first call judges them. Those of an earlier release have only the findings that the verdict lists. */
    public JudgedCells getCells() {
        if (cells == null) {
            cells = hasCurrentFormat
                    ? ExperimentJudge.judgeCells(evidence)
                    : UnjudgedEvidence.readCells(evidence, streamFindings().toList());
        }
        return cells;
    }

    public Optional<Finding> findFinding(String id) {
        return streamFindings()
                .filter(finding -> id.equalsIgnoreCase(finding.id()))
                .findFirst();
    }

    /**
     * Lists the experiment of {@code id}, or those of the scenario of that name, the worst result first. Throws {@link
     * InvalidInputException} if there is none. Look for a finding of that id first.
     */
    public List<ExperimentResult> listExperiments(String id) {
        List<ExperimentResult> results = Stream.concat(
                        Stream.of(id),
                        evidence.getPlan().getScenarios().stream()
                                .filter(scenario -> scenario.name().equalsIgnoreCase(id))
                                .map(scenario -> scenario.experiment().computeId()))
                .flatMap(experimentId ->
                        Stream.ofNullable(getCells().experiments().get(experimentId)))
                .sorted(Comparator.comparing(ExperimentResult::getGrade))
                .toList();
        if (results.isEmpty()) {
            List<String> examples = streamFindings()
                    .flatMap(finding -> Stream.ofNullable(finding.id()))
                    .distinct()
                    .limit(3)
                    .toList();
            throw new InvalidInputException("FINDING: \"%s\" is the id of no finding and no experiment of run %s; %s"
                    .formatted(
                            id,
                            verdict.runId(),
                            examples.isEmpty()
                                    ? "its verdict lists no finding with an id"
                                    : "its findings include " + String.join(", ", examples)));
        }
        return results;
    }

    private Stream<Finding> streamFindings() {
        return Stream.of(
                        verdict.requirements().stream()
                                .flatMap(row -> row.findings().stream())
                                .sorted(Comparator.comparing(Finding::reason)),
                        verdict.coverage().explainedRepeats().stream(),
                        Stream.ofNullable(verdict.coverage().tasks()).flatMap(Coverage.Tasks::streamFindings))
                .flatMap(findings -> findings);
    }
}
