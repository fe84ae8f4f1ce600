package dev.effectcert.cli.common;

import dev.effectcert.plan.EarlierFindings;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.report.RunOutput;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The run that {@code --findings-from} names. Its signature is not checked, since its findings can only add experiments. */
record EarlierRun(Verdict verdict) {
    private static final String OPTION = "--findings-from: ";
    /** The other findings are about the lab, or about a repeat that was explained. */
    private static final Set<Status> STATUSES = Set.of(Status.UNMET, Status.UNOBSERVABLE);

    /** {@code similarCount} earlier findings have the same reason and actions. */
    private record RankedExperiment(Experiment experiment, Status status, int similarCount) {}

    /** Reads an output directory or a verdict file. */
    static EarlierRun read(Path path) throws IOException {
        Path file = Files.isDirectory(path) ? path.resolve(RunOutput.VERDICT_FILE) : path;
        if (!Files.isRegularFile(file)) {
            throw new InvalidInputException(OPTION + file
                    + ": no such file; expected the output directory or the verdict.json of a finished run");
        }
        try {
            Verdict verdict = Verdict.decodeJson(Files.readAllBytes(file));
            if (verdict.engine() == null || verdict.requirements() == null) {
                throw new InvalidInputException("engine or requirements is absent");
            }
            return new EarlierRun(verdict);
        } catch (InvalidInputException e) {
            throw new InvalidInputException(
                    OPTION + "%s is no verdict that this harness can read: %s".formatted(file, e.getMessage()), e);
        }
    }

    /** Returns {@code profile} with the experiments of the findings, and says on {@code log} how many it took. */
    Profile addFindings(Profile profile, Manifest manifest, PrintStream log) {
        if (profile.findBudget().isEmpty()) {
            throw new InvalidInputException(OPTION
                    + "needs a profile with experiments.budget, such as %s, but the profile is %s"
                            .formatted(Profiles.PULL_REQUEST, profile.name()));
        }
        if (!verdict.engine().name().equals(manifest.name())) {
            throw new InvalidInputException(OPTION
                    + "run %s tested the engine \"%s\", but this manifest's name is \"%s\""
                            .formatted(verdict.runId(), verdict.engine().name(), manifest.name()));
        }
        List<Experiment> experiments = listExperiments();
        List<Experiment> selected = experiments.stream()
                .filter(experiment -> EarlierFindings.isApplicable(experiment, manifest))
                .limit(EarlierFindings.MAX_COUNT)
                .toList();
        log.println(describeSelection(experiments.size(), selected.size()));
        return EarlierFindings.replaceExperiments(profile, selected);
    }

    private static String describeSelection(int experimentCount, int selectedCount) {
        if (experimentCount == 0) {
            return "The earlier run has no finding from an experiment.";
        }
        return "Repeating %s of the %s experiments with a finding in the earlier run.%s"
                .formatted(
                        selectedCount,
                        experimentCount,
                        selectedCount == experimentCount
                                ? ""
                                : selectedCount == EarlierFindings.MAX_COUNT
                                        ? " That is the limit."
                                        : " The others need --upgrade-from, or do not apply to this manifest.");
    }

    /** Violations come first. One defect can have many findings, so each reason and list of actions comes once before any comes twice. */
    private List<Experiment> listExperiments() {
        Map<List<?>, Integer> countsByKind = new HashMap<>();
        List<RankedExperiment> ranked = new ArrayList<>();
        for (Finding finding : verdict.requirements().stream()
                .flatMap(row -> row.findings().stream())
                .filter(finding -> STATUSES.contains(finding.reason().getStatus()))
                .toList()) {
            verdict.findExperiment(finding)
                    .filter(experiment -> !experiment.injections().isEmpty())
                    .ifPresent(experiment -> {
                        List<?> kind = List.of(
                                finding.reason(),
                                experiment.injections().stream()
                                        .map(Injection::action)
                                        .toList());
                        ranked.add(new RankedExperiment(
                                experiment,
                                finding.reason().getStatus(),
                                countsByKind.merge(kind, 1, Integer::sum) - 1));
                    });
        }
        return ranked.stream()
                .sorted(Comparator.comparing(RankedExperiment::status).thenComparingInt(RankedExperiment::similarCount))
                .map(RankedExperiment::experiment)
                .distinct()
                .toList();
    }
}
