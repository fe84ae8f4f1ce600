package dev.effectcert.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.effectcert.cli.offline.DefectCollector;
import dev.effectcert.lab.archive.ArchiveExtractor;
import dev.effectcert.protocol.Json;
import dev.effectcert.report.RunOutput;
import dev.effectcert.report.RunVerifier;
import dev.effectcert.report.VerificationKey;
import dev.effectcert.verdict.Judge;
import dev.effectcert.verdict.Outcome;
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
import org.xml.sax.InputSource;

/** Each fixture is the signed output of a real run, and is named after the harness version that wrote it. */
class CompatibilityTest {
    private static final Path FIXTURE_DIRECTORY = Path.of("src/test/fixtures");

    @TempDir
    Path directory;

    static Stream<Path> listFixtures() throws IOException {
        try (Stream<Path> files = Files.list(FIXTURE_DIRECTORY)) {
            return files.toList().stream();
        }
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void shouldFindSameDuplicatesInIntactOutputOfEveryVersion(Path fixture) throws IOException {
        Path output = extractFixture(fixture);
        JsonNode stored = Json.MAPPER.readTree(output.resolve("verdict.json").toFile());

        RunVerifier.Result result = RunVerifier.verifyDirectory(output, null);
        assertThat(result.problems()).isEmpty();
        DefectCollector evidence = new DefectCollector(RunOutput.openEvidence(output));
        Verdict judged = Judge.judgeEvidence(evidence);
        assertThat(evidence.reportDefects()).isEqualTo(ExitCodes.PASS);
        assertThat(judged.outcome()).isEqualTo(Outcome.FAIL);
        assertThat(judged.counts().effects())
                .isEqualTo(stored.at("/counts/effects").asLong());
        assertThat(judged.counts().attempts())
                .isEqualTo(stored.at("/counts/attempts").asLong());
    }

    @Test
    void shouldReproduceVerdictOfCurrentVersion() throws Exception {
        String version = XPathFactory.newDefaultInstance()
                .newXPath()
                .evaluate("/*/*[local-name()='version']", new InputSource("../pom.xml"));

        Path output = extractFixture(FIXTURE_DIRECTORY.resolve(version + ".tar.gz"));

        assertThat(RunVerifier.verifyDirectory(output, null).problems())
                .as(
                        "the plan, the judge or a format changed: run scripts/record-fixture, after raising the version if %s is released",
                        version)
                .isEmpty();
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
