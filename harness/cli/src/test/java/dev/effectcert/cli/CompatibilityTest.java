package dev.effectcert.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.cli.offline.DefectCollector;
import dev.effectcert.cli.offline.StoredRun;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.lab.archive.ArchiveExtractor;
import dev.effectcert.protocol.Json;
import dev.effectcert.report.EvidenceExport;
import dev.effectcert.report.RunOutput;
import dev.effectcert.report.RunVerifier;
import dev.effectcert.report.SigningKey;
import dev.effectcert.report.UpgradedVerdict;
import dev.effectcert.report.VerificationKey;
import dev.effectcert.report.text.RunCommands;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.judge.Judge;
import dev.effectcert.verdict.result.ExperimentResult;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xml.sax.InputSource;

/** Each fixture is the signed output of a real run, named after the harness version that wrote it and its outcome. */
class CompatibilityTest {
    private static final Path FIXTURE_DIRECTORY = Path.of("src/test/fixtures");

    @TempDir
    Path directory;

    static Stream<Path> listFixtures() throws IOException {
        try (Stream<Path> files = Files.list(FIXTURE_DIRECTORY)) {
            return files.toList().stream();
        }
    }

    /** A fixture of today's rules version verifies only if it judges to the same verdict. */
    @ParameterizedTest
    @MethodSource("listFixtures")
    void shouldVerifyOutputOfEveryVersionAndJudgeOnlyThatOfTodaysRules(Path fixture) throws IOException {
        RunVerifier.Result result = RunVerifier.verifyDirectory(extractFixture(fixture), null);

        assertThat(result.problems())
                .as(
                        "if the judge's results changed and %s is released, raise Verdict.RULES_VERSION, the bundle format and the version; then run scripts/record-fixture",
                        fixture)
                .isEmpty();
        Verdict stored = result.verdict();
        assertThat(fixture)
                .hasFileName(stored.harnessVersion() + "-" + stored.outcome().getCode() + ".tar.gz");
        assertThat(result.judgedVerdict() != null).isEqualTo(stored.rulesVersion() == Verdict.RULES_VERSION);
    }

    @ParameterizedTest
    @ValueSource(strings = {"pass", "fail"})
    void shouldHaveFixtureOfCurrentVersionAndRules(String outcome) throws Exception {
        String version = XPathFactory.newDefaultInstance()
                .newXPath()
                .evaluate("/*/*[local-name()='version']", new InputSource("../../pom.xml"));
        Path fixture = FIXTURE_DIRECTORY.resolve(version + "-" + outcome + ".tar.gz");

        assertThat(fixture).as("run scripts/record-fixture").exists();
        assertThat(Verdict.decodeJson(Files.readAllBytes(extractFixture(fixture).resolve("verdict.json")))
                        .rulesVersion())
                .as("run scripts/record-fixture, after raising the version if %s is released", version)
                .isEqualTo(Verdict.RULES_VERSION);
    }

    @ParameterizedTest
    @CsvSource({"0.5.0-fail, FAIL", "0.5.0-pass, RUNNER_BLOCKED", "0.4.0-fail, RUNNER_BLOCKED"})
    void shouldKeepTheDuplicateOfARunThatAnUpgradeInterrupted(String name, Outcome expectedOutcome) throws IOException {
        Path output = extractFixture(FIXTURE_DIRECTORY.resolve(name + ".tar.gz"));
        Bundle evidence = RunOutput.openEvidence(output);

        Verdict verdict = UpgradedVerdict.createVerdict(evidence, () -> Judge.judgeEvidence(evidence));

        assertThat(verdict.outcome()).isEqualTo(expectedOutcome);
        assertThat(verdict.coverage().tasks()).isNull();
        RunOutput.writeFiles(
                output, verdict.encodeJson(), SigningKey.generate(), new RunCommands("engine.yaml", output));
        assertThat(RunVerifier.verifyDirectory(output, null).problems()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"UNSTABLE_LOGICAL_ID", "SHARED_LOGICAL_ID", "SHARED_DELIVERY_ID"})
    void shouldFailAnInterruptedRunForAnyViolationThatNoRecordCouldExcuse(Reason reason) throws IOException {
        assertThat(createUpgradedVerdict(reason).outcome()).isEqualTo(Outcome.FAIL);
    }

    @ParameterizedTest
    @EnumSource(
            names = {
                "UNJUSTIFIED_REPEAT",
                "UNDETERMINED_REPEAT",
                "UNDETERMINED_LOSS",
                "REPEAT_DURING_LAB_NOISE",
                "UNDECLARED_SETTING",
                "HARNESS_STALLED"
            })
    void shouldListAnyOtherViolationOfAnInterruptedRunAsUndecided(Reason reason) throws IOException {
        Verdict verdict = createUpgradedVerdict(reason);

        assertThat(verdict.outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);
        assertThat(verdict.coverage().tasks().undecidedFindings().getFirst())
                .returns("U1", Finding::id)
                .returns(reason, Finding::reason);
    }

    /** Takes the duplicates of a run of 0.5.0 for findings of {@code reason}. */
    private Verdict createUpgradedVerdict(Reason reason) throws IOException {
        Bundle evidence = RunOutput.openEvidence(extractFixture(FIXTURE_DIRECTORY.resolve("0.5.0-fail.tar.gz")));
        byte[] judged = new String(Judge.judgeEvidence(evidence).encodeJson(), StandardCharsets.UTF_8)
                .replace("repeated-effect", Json.MAPPER.valueToTree(reason).asText())
                .getBytes(StandardCharsets.UTF_8);
        return UpgradedVerdict.createVerdict(evidence, () -> Verdict.decodeJson(judged));
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void shouldExportEveryAttemptThatTheVerdictCounted(Path fixture) throws IOException {
        Path output = extractFixture(fixture);
        ByteArrayOutputStream lines = new ByteArrayOutputStream();
        DefectCollector evidence = new DefectCollector(RunOutput.openEvidence(output));
        Verdict.Counts counts = RunOutput.readVerdict(output).counts();

        EvidenceExport.writeJsonLines(evidence, lines);

        assertThat(evidence.reportDefects()).isZero();
        assertThat(lines.toString(StandardCharsets.UTF_8)
                        .lines()
                        .map(line -> Json.decode(line.getBytes(StandardCharsets.UTF_8), JsonNode.class))
                        .filter(record -> record.path("type").asText().equals("Attempt")
                                && !record.has("cell")
                                && record.at("/event/step").asInt() < counts.steps())
                        .count())
                .isEqualTo(counts.attempts());
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"})
    void shouldListTheRecordsOfAnEarlierReleaseWithoutJudgingThem(String version) throws IOException {
        Path output = extractFixture(FIXTURE_DIRECTORY.resolve(version + "-fail.tar.gz"));
        Finding finding = RunOutput.readVerdict(output).getResult(Requirement.SINGLE_EFFECT).findings().stream()
                .filter(candidate -> candidate.cell() == null)
                .findFirst()
                .orElseThrow();

        assertThat(runCommand("verify", output, "--public-key=" + output.resolve("public-key.pem")))
                .contains("was not judged again: harness " + version)
                .doesNotContain("same verdict");
        assertThat(runCommand("explain", output, finding.step().toString(), "--all"))
                .contains("not judged again", "delivered effect 2")
                .contains(finding.records().stream().map(RecordId::toString).toList());
        // The findings of the first two releases have no id.
        Optional.ofNullable(finding.id())
                .ifPresent(id -> assertThat(runCommand("explain", output, id))
                        .contains("not judged again", "delivered effect 2"));
        assertThat(runCommand("compare", output, output.toString()))
                .contains("0 changed", "Experiments are not compared");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.3.0", "0.4.0", "0.5.0"})
    void shouldExplainTheFindingsAndExperimentsOfAnEarlierRelease(String version) throws IOException {
        Path output = extractFixture(FIXTURE_DIRECTORY.resolve(version + "-pass.tar.gz"));
        List<Finding> repeats = RunOutput.readVerdict(output).coverage().explainedRepeats();
        assertThat(repeats).anyMatch(finding -> finding.experiment() != null);

        for (Finding finding : repeats) {
            assertThat(runCommand("explain", output, finding.id()))
                    .contains("not judged again", finding.message(), "delivered effect 2")
                    .contains(finding.records().stream().map(id -> id + " *").toList())
                    .doesNotContain("Likely cause");
            if (finding.experiment() != null) {
                assertThat(runCommand("explain", output, finding.experiment()))
                        .contains("not judged again", finding.message(), "On cell " + finding.cell() + "\n");
            }
        }
    }

    @Test
    void shouldSayThatACertifyingPassOfOlderRulesNoLongerCertifies() throws IOException {
        Path output = extractFixture(FIXTURE_DIRECTORY.resolve("0.4.0-pass.tar.gz"));
        String keyOption = "--public-key=" + output.resolve("public-key.pem");
        assertThat(runCommand("verify", output, keyOption)).doesNotContain("NO LONGER");

        signVerdict(output, verdict -> verdict.put("certifying", true));

        assertThat(runCommand("verify", output, keyOption)).contains("NO LONGER CERTIFYING: pass");
    }

    @ParameterizedTest
    @CsvSource({"outcome, '\"pass\"'", "seed, 2", "buildDigest, '\"sha256:1\"'"})
    void shouldRejectOlderVerdictThatNoRulesCouldGive(String field, String json) throws IOException {
        Path output = extractFixture(FIXTURE_DIRECTORY.resolve("0.4.0-fail.tar.gz"));
        JsonNode value = Json.MAPPER.readTree(json);

        signVerdict(output, verdict -> verdict.set(field, value));

        assertThat(RunVerifier.verifyDirectory(output, null).problems())
                .singleElement()
                .asString()
                .contains("differing fields: [" + field + "]");
    }

    @Test
    void shouldRejectAPassOfTodaysRulesOnOlderEvidence() throws IOException {
        Path output = extractFixture(FIXTURE_DIRECTORY.resolve("0.4.0-pass.tar.gz"));

        signVerdict(output, verdict -> verdict.put("rulesVersion", Verdict.RULES_VERSION));

        assertThat(RunVerifier.verifyDirectory(output, null).problems())
                .singleElement()
                .asString()
                .contains("differing fields: [outcome", "the lab was upgraded");
    }

    /** Stored verdicts are decoded into today's types. */
    @Test
    void shouldKnowEveryReleasedReason() throws IOException {
        assertThat(Stream.of(Reason.values()).map(Reason::getCode))
                .containsAll(Files.readAllLines(Path.of("src/test/resources/released-reasons.txt")));
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void shouldNameEachFileWhenOneByteChangesOrFileIsRemoved(Path fixture) throws IOException {
        Path output = extractFixture(fixture);
        VerificationKey key = VerificationKey.load(output.resolve("public-key.pem"));
        List<Path> files;
        try (Stream<Path> paths = Files.walk(output)) {
            files = paths.filter(Files::isRegularFile).toList();
        }
        assertThat(files)
                .filteredOn(file -> file.toString().endsWith(".stream"))
                .hasSizeGreaterThanOrEqualTo(4);

        for (Path file : files) {
            String name = file.getFileName().toString();
            byte[] original = Files.readAllBytes(file);
            for (int index : List.of(0, original.length / 2, original.length - 1)) {
                byte[] altered = original.clone();
                altered[index] ^= 1;
                Files.write(file, altered);
                assertProblem(output, key, name);
            }
            Files.delete(file);
            assertProblem(output, key, name + " is missing");
            Files.write(file, original);
        }
    }

    private static void signVerdict(Path output, Consumer<ObjectNode> editor) throws IOException {
        ObjectNode verdict =
                (ObjectNode) Json.MAPPER.readTree(output.resolve("verdict.json").toFile());
        editor.accept(verdict);
        RunOutput.writeFiles(
                output, Json.encode(verdict), SigningKey.generate(), new RunCommands("engine.yaml", output));
    }

    private static String runCommand(String command, Path output, String... options) {
        PrintStream originalStdout = System.out;
        ByteArrayOutputStream stdout = new ByteArrayOutputStream();
        String[] arguments = Stream.concat(Stream.of(command, output.toString()), Stream.of(options))
                .toArray(String[]::new);
        System.setOut(new PrintStream(stdout, true, StandardCharsets.UTF_8));
        try {
            assertThat(Main.executeCommand(Main.createCommandLine(), arguments)).isZero();
        } finally {
            System.setOut(originalStdout);
        }
        return stdout.toString(StandardCharsets.UTF_8);
    }

    private static void assertProblem(Path output, VerificationKey key, String expectedText) throws IOException {
        RunVerifier.Result result = RunVerifier.verifyDirectory(output, key);
        assertThat(result.problems()).anyMatch(problem -> problem.contains(expectedText), expectedText);
        assertThat(result.isUnsupported()).isFalse();
    }

    @Test
    void shouldListEveryExperimentOfAScenarioWorstFirst() throws IOException {
        StoredRun run = new StoredRun(extractFixture(FIXTURE_DIRECTORY.resolve("0.6.0-fail.tar.gz")));

        assertThat(run.listExperiments("crash/after-claim"))
                .isSortedAccordingTo(Comparator.comparing(ExperimentResult::getGrade))
                .map(result -> result.experiment().computeFirstHost())
                .containsExactlyInAnyOrder(0, 1, 2);
    }

    private Path extractFixture(Path fixture) throws IOException {
        Path output = directory.resolve("output");
        ArchiveExtractor.extractArchive(fixture, output, Long.MAX_VALUE);
        return output;
    }
}
