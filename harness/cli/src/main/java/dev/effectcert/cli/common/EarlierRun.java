package dev.effectcert.cli.common;

import dev.effectcert.plan.EarlierFindings;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.report.RunOutput;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.ExperimentFailure;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The run that {@code --findings-from} names. Its signature is not checked, since its findings can only add experiments. */
record EarlierRun(Verdict verdict) {
    private static final String OPTION = "--findings-from: ";
    private static final int FIRST_RULES_WITH_FAILURES = 6;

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

    private String describeSelection(int listedCount, int selectedCount) {
        int experimentCount = listedCount
                + findFailures()
                        .map(failures -> failures.count() - failures.sample().size())
                        .orElse(0);
        if (experimentCount == 0) {
            return "The earlier run has no finding from an experiment.";
        }
        return "Repeating %s of the %s experiments with a finding in the earlier run.%s%s"
                .formatted(
                        selectedCount,
                        experimentCount,
                        selectedCount == experimentCount
                                ? ""
                                : selectedCount == EarlierFindings.MAX_COUNT
                                        ? " That is the limit."
                                        : " The others need --upgrade-from, or do not apply to this manifest.",
                        verdict.rulesVersion() < FIRST_RULES_WITH_FAILURES
                                ? " A verdict of that release lists only some of its failed experiments."
                                : "");
    }

    /** The requirements add the experiments that did not land, and are all that an earlier release has. */
    private List<Experiment> listExperiments() {
        Stream<ExperimentFailure> listed = verdict.requirements().stream()
                .flatMap(row -> row.findings().stream())
                .flatMap(finding -> verdict.findExperiment(finding).stream()
                        .map(experiment -> new ExperimentFailure(experiment, finding.reason())));
        List<ExperimentFailure> failures = Stream.concat(
                        listed, findFailures().stream().flatMap(all -> all.sample().stream()))
                .filter(ExperimentFailure::isAgainstEngine)
                .distinct()
                .toList();
        return ExperimentFailure.sortByNovelty(failures).stream()
                .map(ExperimentFailure::experiment)
                .distinct()
                .toList();
    }

    private Optional<Coverage.Failures> findFailures() {
        return Optional.ofNullable(verdict.coverage())
                .map(Coverage::experiments)
                .map(Coverage.Experiments::failures);
    }
}
