package dev.effectcert.cli.selftest;

import dev.effectcert.cli.common.EngineLocator;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.plan.experiment.ScenarioCatalog;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.protocol.config.YamlFiles;
import dev.effectcert.protocol.manifest.Manifests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;

/** A directory with {@code expectations/*.yaml}, and the files that they name. */
record Suite(Path directory) {
    private record ExpectationFile(List<Expectation> engines) {}

    /** Returns the entries of every file, in the order of the file names. */
    List<Expectation> loadExpectations() throws IOException {
        List<Expectation> expectations = new ArrayList<>();
        Set<String> names = new HashSet<>();
        for (Path file : listExpectationFiles()) {
            List<Expectation> entries = YamlFiles.bindTree(
                            file.toString(), YamlFiles.readTree(file), ExpectationFile.class)
                    .engines();
            FieldChecks checks = new FieldChecks(file.toString());
            checks.require(!entries.isEmpty(), "engines", "must have at least one entry");
            for (Expectation entry : entries) {
                checks.require(
                        names.add(entry.getName()),
                        entry.engine(),
                        "has the name of an earlier entry; give it a name of its own");
                validateEntry(checks, entry);
            }
            expectations.addAll(entries);
        }
        return expectations;
    }

    private List<Path> listExpectationFiles() throws IOException {
        Path expectationDirectory = directory.resolve("expectations");
        if (Files.isDirectory(expectationDirectory)) {
            try (Stream<Path> entries = Files.list(expectationDirectory)) {
                List<Path> files = entries.filter(file -> file.toString().endsWith(".yaml"))
                        .sorted()
                        .toList();
                if (!files.isEmpty()) {
                    return files;
                }
            }
        }
        throw new InvalidInputException("--suite: no file matches " + expectationDirectory.resolve("*.yaml"));
    }

    private static void validateEntry(FieldChecks checks, Expectation entry) {
        // The name becomes part of a directory's name.
        checks.require(
                entry.name() == null || entry.name().matches("[A-Za-z0-9][\\w.-]*"),
                entry.engine(),
                "name must start with a letter or a digit, and have only those, \"_\", \".\" and \"-\"");
        checks.require(
                (entry.requirement() == null) == (entry.reason() == null),
                entry.engine(),
                "needs both requirement and reason, or neither");
        checks.require(
                Stream.of(entry.experiment(), entry.scenarios(), entry.profile())
                                .filter(Objects::nonNull)
                                .count()
                        <= 1,
                entry.engine(),
                "may have only one of experiment, scenarios and profile");
        checks.require(!List.of().equals(entry.scenarios()), entry.engine(), "scenarios must not be empty");
    }

    Optional<Experiment> loadExperiment(Expectation expectation) {
        return Optional.ofNullable(expectation.experiment())
                .map(directory::resolve)
                .map(file -> Json.decode(Uncheck.apply(Files::readAllBytes, file), Experiment.class));
    }

    /** Returns one whole run, or the replay of the expectation's experiment if {@code profile} runs no experiments. */
    TestCase createWholeCase(Expectation expectation, String profile) {
        Experiment replay = Profiles.load(profile).findExperiments().isPresent()
                ? null
                : loadExperiment(expectation).orElse(null);
        String upgradeFrom = expectation.upgradeFrom();
        return new TestCase(
                expectation.getName(),
                expectation,
                resolveBuild(expectation.engine()),
                upgradeFrom == null ? null : resolveBuild(upgradeFrom),
                profile,
                replay);
    }

    /** Returns the cheapest cases that {@code expectation} names, or its whole case if it names none. */
    List<TestCase> listShortCases(Expectation expectation, String profile) throws IOException {
        List<String> scenarioNames = expectation.scenarios();
        if (scenarioNames == null) {
            String profileFile = expectation.profile();
            return List.of(createWholeCase(
                    expectation,
                    profileFile == null
                            ? profile
                            : directory.resolve(profileFile).toString()));
        }
        String engine = resolveBuild(expectation.engine());
        List<Scenario> scenarios =
                ScenarioCatalog.listScenarios(Manifests.load(EngineLocator.locateManifest(engine)), 1);
        return scenarioNames.stream()
                .map(name -> new TestCase(
                        expectation.getName() + "." + name.replace('/', '.'),
                        expectation,
                        engine,
                        null,
                        profile,
                        getScenario(scenarios, name, expectation).experiment()))
                .toList();
    }

    /** Returns the short case of {@code expectation} with shared faults, or none if batches cannot change its result. */
    List<TestCase> listBatchedCases(Expectation expectation, String profile) throws IOException {
        if (expectation.experiment() == null && expectation.profile() == null) {
            return List.of();
        }
        TestCase testCase = listShortCases(expectation, profile).getFirst();
        Experiment replay = testCase.replay();
        if (replay == null) {
            return Profiles.load(testCase.profile()).findExperiments().isPresent() ? List.of(testCase) : List.of();
        }
        List<Experiment> batch =
                SiblingSelector.createBatch(Manifests.load(EngineLocator.locateManifest(testCase.engine())), replay);
        return batch.size() > 1 ? List.of(testCase.withBatch(batch)) : List.of();
    }

    private static Scenario getScenario(List<Scenario> scenarios, String name, Expectation expectation) {
        return scenarios.stream()
                .filter(scenario -> scenario.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException("%s: scenarios: \"%s\" is not one of %s"
                        .formatted(
                                expectation.engine(),
                                name,
                                scenarios.stream().map(Scenario::name).toList())));
    }

    private String resolveBuild(String build) {
        return Expectation.isBuiltIn(build) ? build : directory.resolve(build).toString();
    }
}
