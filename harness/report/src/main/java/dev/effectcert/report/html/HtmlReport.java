package dev.effectcert.report.html;

import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.report.text.FindingHistory;
import dev.effectcert.report.text.LogExcerpt;
import dev.effectcert.report.text.RunCommands;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.RequirementResult;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.checker.JudgedCells;
import dev.effectcert.verdict.experiment.ExperimentShrinker;
import gg.jte.ContentType;
import gg.jte.TemplateEngine;
import gg.jte.output.StringOutput;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The model of {@code report.html}: one file with no script and no external resource.
 *
 * @param charts null if the page shows nothing of the evidence
 * @param signature null for an unpublished result
 */
public record HtmlReport(
        Verdict verdict,
        RunDescription run,
        RunCommands commands,
        List<CauseSection> sections,
        JudgedCells cells,
        @Nullable RunCharts charts,
        @Nullable Signature signature) {
    private static final System.Logger LOG = System.getLogger(HtmlReport.class.getName());

    // With the limit on the events of a history, this bounds the size of the file.
    private static final int MAX_HISTORIES = 16;

    public record Signature(String keyFingerprint, List<String> exclusions) {}

    /** Leaves out the diagrams and plots if they cannot be drawn, because the verdict is already published. */
    public static String renderPublished(
            Verdict verdict,
            EvidenceSource evidence,
            Supplier<JudgedCells> cellSupplier,
            Manifest manifest,
            Path outputDirectory,
            RunCommands commands,
            Signature signature) {
        RunDescription run = evidence.getRun();
        try {
            RunCharts charts = evidence.listTasks().isEmpty()
                    ? null
                    : new RunCharts(
                            new RunTimeline(evidence),
                            Duration.ofMillis(
                                    verdict.coverage().quietWindowObserved()
                                            ? verdict.timings().quietWindowMs()
                                            : 0));
            JudgedCells cells = cellSupplier.get();
            List<FindingView> views =
                    FindingHistory.loadHistories(evidence, cells.cells(), selectFindings(verdict)).stream()
                            .map(history -> FindingView.create(
                                    history, LogExcerpt.selectLines(outputDirectory, history, manifest)))
                            .toList();
            return new HtmlReport(verdict, run, commands, createSections(verdict, views), cells, charts, signature)
                    .renderPage();
        } catch (RuntimeException e) {
            LOG.log(System.Logger.Level.WARNING, "Cannot draw the diagrams and plots of run " + run.runId(), e);
            return renderWithoutEvidence(verdict, run, commands, signature);
        }
    }

    /** Renders a published verdict without histories, diagrams and plots, which needs little memory and time. */
    public static String renderWithoutEvidence(
            Verdict verdict, RunDescription run, RunCommands commands, Signature signature) {
        return new HtmlReport(
                        verdict, run, commands, createSections(verdict, List.of()), JudgedCells.NONE, null, signature)
                .renderPage();
    }

    public static String renderUnpublished(Verdict verdict, RunDescription run, RunCommands commands) {
        return new HtmlReport(verdict, run, commands, List.of(), JudgedCells.NONE, null, null).renderPage();
    }

    /** Returns the experiment that {@code replay} tries first for {@code finding}. */
    public Optional<Experiment> findReplayedExperiment(Finding finding) {
        return ExperimentShrinker.findSmallest(finding, cells);
    }

    /** Incomplete evidence would show effects as lost. */
    public List<CoverageMap> listCoverageMaps() {
        return verdict.getResult(Requirement.EVIDENCE_COMPLETE).status() == Status.MET
                ? CoverageMap.createMaps(cells.experiments().values())
                : List.of();
    }

    public String formatSettings() {
        return Json.MAPPER.valueToTree(run.redactEnvironment()).toPrettyString();
    }

    private String renderPage() {
        StringOutput page = new StringOutput();
        TemplateEngine.createPrecompiled(ContentType.Html).render("report.jte", this, page);
        return page.toString();
    }

    /** Returns the finding whose history the top of the page shows. */
    public Optional<FindingView> findLeadingFinding() {
        return sections.stream()
                .map(section -> section.findings().getFirst())
                .filter(view ->
                        verdict.outcome() == Outcome.FAIL || !view.events().isEmpty())
                .findFirst();
    }

    /** Returns the id of the section that has the findings of {@code result}'s reason. */
    public Optional<String> findSectionId(RequirementResult result) {
        return sections.stream()
                .filter(section -> section.hasReason(result.reason()))
                .map(section -> section.cause().reason().getCode())
                .findFirst();
    }

    private static List<CauseSection> createSections(Verdict verdict, List<FindingView> views) {
        Map<Finding, FindingView> viewsByFinding =
                views.stream().collect(Collectors.toMap(FindingView::getFinding, Function.identity()));
        List<FindingView> allViews = Finding.listDistinctFindings(verdict.requirements()).stream()
                .map(finding -> viewsByFinding.getOrDefault(
                        finding, FindingView.create(FindingHistory.createWithoutStep(finding), List.of())))
                .toList();
        return verdict.diagnoseResults().causes().stream()
                .map(cause -> CauseSection.create(cause, allViews))
                .filter(section -> !section.findings().isEmpty())
                .toList();
    }

    /** Chooses the findings that get a history: the first of every reason, then the second, and so on. */
    private static List<Finding> selectFindings(Verdict verdict) {
        record Candidate(Finding finding, int rank) {}
        return Finding.listDistinctFindings(verdict.requirements()).stream()
                .filter(finding -> finding.step() != null)
                .collect(Collectors.groupingBy(Finding::reason, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .flatMap(
                        findings -> findings.stream().map(finding -> new Candidate(finding, findings.indexOf(finding))))
                .sorted(Comparator.comparingInt(Candidate::rank))
                .limit(MAX_HISTORIES)
                .map(Candidate::finding)
                .toList();
    }
}
