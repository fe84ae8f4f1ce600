package dev.effectcert.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.plan.EarlierFindings;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.ExperimentFailure;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EarlierRunTest {
    private static final Manifest MANIFEST = Manifests.load(Path.of("../../engines/reference/engine.yaml"));
    private static final Profile PROFILE = Profiles.load(Profiles.PULL_REQUEST);

    private final ByteArrayOutputStream log = new ByteArrayOutputStream();
    private final List<Finding> findings = new ArrayList<>();
    private final Map<String, Experiment> experiments = new HashMap<>();
    private final Map<String, Object> coverage = new HashMap<>();

    @TempDir
    Path directory;

    @Test
    void shouldTakeViolationsFirstAndEachKindBeforeASecondOfOne() throws IOException {
        Experiment blocked = addFinding(Reason.EXPERIMENT_NOT_LANDED, ActionKind.DROP_NEXT_REQUESTS, 0);
        Experiment firstCrash = addFinding(Reason.REPEATED_EFFECT, ActionKind.CRASH_HOST, 0);
        Experiment secondCrash = addFinding(Reason.REPEATED_EFFECT, ActionKind.CRASH_HOST, 1);
        Experiment thirdCrash = addFinding(Reason.REPEATED_EFFECT, ActionKind.CRASH_HOST, Point.Kind.EFFECT, 1);
        Experiment reset = addFinding(Reason.REPEATED_EFFECT, ActionKind.RESET_CONNECTIONS, 0);
        addFinding(Reason.REPEATED_EFFECT, ActionKind.UPGRADE_HOST, 0);
        addFinding(Reason.EXPERIMENT_DISTURBED, ActionKind.SUBMIT_AGAIN, 0);
        Path file = writeVerdict(MANIFEST.name());

        Profile expected = EarlierFindings.replaceExperiments(
                PROFILE, List.of(firstCrash, secondCrash, reset, thirdCrash, blocked));
        assertThat(addFindings(directory, PROFILE)).isEqualTo(expected);
        assertThat(addFindings(file, PROFILE)).isEqualTo(expected);
        assertThat(log.toString(StandardCharsets.UTF_8)).contains("Repeating 5 of the 6 experiments", "--upgrade-from");
    }

    @Test
    void shouldTakeAFailedExperimentThatTheRequirementsDoNotList() throws IOException {
        Experiment unlisted = addFinding(Reason.REPEATED_EFFECT, ActionKind.CRASH_HOST, 1);
        findings.clear();
        Experiment listed = addFinding(Reason.REPEATED_EFFECT, ActionKind.CRASH_HOST, 0);
        coverage.put(
                "experiments",
                Map.of(
                        "failures",
                        new Coverage.Failures(150, List.of(new ExperimentFailure(unlisted, Reason.REPEATED_EFFECT)))));

        assertThat(addFindings(writeVerdict(MANIFEST.name()), PROFILE))
                .isEqualTo(EarlierFindings.replaceExperiments(PROFILE, List.of(listed, unlisted)));
        assertThat(log.toString(StandardCharsets.UTF_8)).contains("Repeating 2 of the 151 experiments");
    }

    @Test
    void shouldKeepTheProfileAfterARunWithoutFindings() throws IOException {
        assertThat(addFindings(writeVerdict(MANIFEST.name()), PROFILE)).isEqualTo(PROFILE);
        assertThat(log.toString(StandardCharsets.UTF_8)).contains("no finding");
    }

    @Test
    void shouldRefuseAMissingRunAnotherEngineAndAProfileWithoutBudget() throws IOException {
        assertRefused(PROFILE, "verdict.json: no such file");
        writeVerdict("other");
        assertRefused(PROFILE, "tested the engine \"other\", but this manifest's name is \"reference\"");
        assertRefused(Profiles.load(Profiles.QUICK), "needs a profile with experiments.budget");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "<testsuite/>", "[]", "{\"formatVersion\": 1}", "{\"formatVersion\": 99}"})
    void shouldRefuseAFileThatIsNoVerdict(String content) throws IOException {
        Files.writeString(directory.resolve("verdict.json"), content);

        assertRefused(PROFILE, "verdict.json is no verdict that this harness can read");
    }

    private void assertRefused(Profile profile, String expectedMessage) {
        assertThatThrownBy(() -> addFindings(directory, profile))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageStartingWith("--findings-from: ")
                .hasMessageContaining(expectedMessage);
    }

    private Profile addFindings(Path path, Profile profile) throws IOException {
        return EarlierRun.read(path).addFindings(profile, MANIFEST, new PrintStream(log, true, StandardCharsets.UTF_8));
    }

    private Experiment addFinding(Reason reason, ActionKind action, int step) {
        return addFinding(reason, action, Point.Kind.GATE, step);
    }

    private Experiment addFinding(Reason reason, ActionKind action, Point.Kind kind, int step) {
        Experiment experiment = new Experiment(
                WorkflowShape.TWO_STEPS,
                Precondition.NONE,
                List.of(new Injection(Point.atStep(kind, step), action, Release.AT_ONCE)));
        experiments.put(experiment.computeId(), experiment);
        findings.add(Finding.createForRun(reason, "").withExperiment(experiment.computeId()));
        return experiment;
    }

    private Path writeVerdict(String engineName) throws IOException {
        return Files.write(
                directory.resolve("verdict.json"),
                Json.encode(Map.of(
                        "formatVersion",
                        1,
                        "engine",
                        Map.of("name", engineName),
                        "requirements",
                        List.of(Map.of("findings", findings)),
                        "experiments",
                        experiments,
                        "coverage",
                        coverage)));
    }
}
