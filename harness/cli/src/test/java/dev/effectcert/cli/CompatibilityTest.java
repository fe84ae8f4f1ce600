package dev.effectcert.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.lab.archive.ArchiveExtractor;
import dev.effectcert.protocol.Json;
import dev.effectcert.report.RunOutput;
import dev.effectcert.report.RunVerifier;
import dev.effectcert.report.VerdictComparison;
import dev.effectcert.report.VerificationKey;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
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

    /** Verification reproduces each verdict of today's rules version. */
    @ParameterizedTest
    @MethodSource("listFixtures")
    void shouldVerifyOutputOfEveryVersionAndFindTheSameEffects(Path fixture) throws IOException {
        RunVerifier.Result result = RunVerifier.verifyDirectory(extractFixture(fixture), null);

        assertThat(result.problems())
                .as(
                        "if the judge's results changed and %s is released, raise Verdict.RULES_VERSION and the version; then run scripts/record-fixture",
                        fixture)
                .isEmpty();
        Verdict stored = result.verdict();
        Verdict judged = result.judgedVerdict();
        assertThat(fixture)
                .hasFileName(stored.harnessVersion() + "-" + stored.outcome().getCode() + ".tar.gz");
        assertThat(judged.counts().effects()).isEqualTo(stored.counts().effects());
        assertThat(judged.counts().attempts()).isEqualTo(stored.counts().attempts());
        assertThat(judged.getResult(Requirement.EVIDENCE_COMPLETE).reason()).isEqualTo(Reason.SATISFIED);
        if (stored.outcome() == Outcome.FAIL) {
            assertThat(judged.outcome()).isEqualTo(Outcome.FAIL);
        }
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

    /** Its engine runs completed workflows' last steps again after a restart, which rules version 1 excused. */
    @Test
    void shouldFailTheWrongPassOfRulesVersion1() throws IOException {
        RunVerifier.Result result =
                RunVerifier.verifyDirectory(extractFixture(FIXTURE_DIRECTORY.resolve("0.1.0-pass.tar.gz")), null);

        assertThat(VerdictComparison.describeChanges(result.verdict(), result.judgedVerdict())
                        .getFirst())
                .startsWith("OUTCOME CHANGED: pass -> fail")
                .contains("single-effect=unjustified-repeat")
                .doesNotContain("parallel-branches");
    }

    /** Version 0.3.0 had today's certification profile, but planned fewer experiments for it. */
    @Test
    void shouldSayThatACertifyingPassOfOlderRulesNoLongerCertifies() throws IOException {
        Path output = extractFixture(FIXTURE_DIRECTORY.resolve("0.3.0-pass.tar.gz"));
        ObjectNode verdict =
                (ObjectNode) Json.MAPPER.readTree(output.resolve("verdict.json").toFile());
        Verdict stored = Verdict.decodeJson(Json.encode(verdict.put("certifying", true)));
        Verdict judged = Verdict.decodeJson(Json.encode(verdict.put("rulesVersion", Verdict.RULES_VERSION)));

        assertThat(VerdictComparison.describeChanges(stored, judged))
                .anyMatch(line -> line.startsWith("NO LONGER CERTIFYING: pass"));
        assertThat(VerdictComparison.describeChanges(judged, judged)).noneMatch(line -> line.startsWith("NO LONGER"));
    }

    @Test
    void shouldRefuseRebuiltScheduleThatTheVerdictDoesNotName() throws IOException {
        Path output = extractFixture(FIXTURE_DIRECTORY.resolve("0.1.0-fail.tar.gz"));
        Bundle evidence = RunOutput.openEvidence(output);
        RunOutput.checkSchedule(output, evidence);
        Path verdictFile = output.resolve("verdict.json");
        Files.writeString(
                verdictFile,
                Files.readString(verdictFile).replace(evidence.getPlan().computeScheduleDigest(), "sha256:0"));

        assertThatThrownBy(() -> RunOutput.checkSchedule(output, evidence))
                .hasMessageContaining("has scheduleDigest sha256:0");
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
                .hasSize(4);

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

    private static void assertProblem(Path output, VerificationKey key, String expectedText) throws IOException {
        RunVerifier.Result result = RunVerifier.verifyDirectory(output, key);
        assertThat(result.problems()).anyMatch(problem -> problem.contains(expectedText), expectedText);
        assertThat(result.isUnsupported()).isFalse();
    }

    private Path extractFixture(Path fixture) throws IOException {
        Path output = directory.resolve("output");
        ArchiveExtractor.extractArchive(fixture, output, Long.MAX_VALUE);
        return output;
    }
}
