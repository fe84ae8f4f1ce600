package dev.effectcert.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.protocol.Sha256;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class RunVerifierTest {
    @TempDir
    Path directory;

    private Verdict verdict;

    @BeforeEach
    void writeOutput() throws IOException {
        verdict = SampleRun.writeOutput(directory);
    }

    static List<String> listFiles() {
        return List.of(
                "verdict.json",
                "junit.xml",
                "report.html",
                "profile.yaml",
                "public-key.pem",
                "certificate.json",
                "certificate.sig",
                "certificate.signed",
                "evidence/run.json",
                "evidence/schedule.json",
                "evidence/seals.json",
                "evidence/agent0-lane0-shard0.stream");
    }

    @Test
    void shouldReproduceVerdictWithEitherKey() throws IOException {
        VerificationKey key = SampleRun.KEY.getVerificationKey();

        assertThat(RunVerifier.verifyDirectory(directory, null))
                .isEqualTo(RunVerifier.verifyDirectory(directory, key))
                .isEqualTo(new RunVerifier.Result(List.of(), key, verdict, verdict, false));
    }

    @ParameterizedTest
    @MethodSource("listFiles")
    void shouldNameFileWithOneChangedBit(String name) throws IOException {
        Path file = directory.resolve(name);
        byte[] original = Files.readAllBytes(file);
        for (int sample = 0; sample <= 40; sample++) {
            byte[] altered = original.clone();
            altered[(original.length - 1) * sample / 40] ^= 1;
            Files.write(file, altered);

            assertThat(listProblems())
                    .as("sample %s", sample)
                    .anyMatch(problem -> problem.contains(file.getFileName().toString()));
        }
    }

    @ParameterizedTest
    @MethodSource("listFiles")
    void shouldNameMissingFile(String name) throws IOException {
        Files.delete(directory.resolve(name));

        assertThat(listProblems())
                .singleElement()
                .asString()
                .contains(Path.of(name).getFileName() + " is missing");
    }

    @Test
    void shouldRejectDirectorySignedWithOtherKey() throws IOException {
        RunOutput.writeFiles(directory, verdict.encodeJson(), SigningKey.generate(), SampleRun.COMMANDS);

        assertThat(listProblems()).singleElement().asString().contains("signature is invalid");
    }

    @Test
    void shouldRejectSignedVerdictThatEvidenceContradicts() throws IOException {
        String json = Files.readString(directory.resolve("verdict.json")).replace("\"fail\"", "\"pass\"");
        RunOutput.writeFiles(directory, json.getBytes(StandardCharsets.UTF_8), SampleRun.KEY, SampleRun.COMMANDS);

        assertThat(listProblems()).singleElement().asString().contains("differing fields: [outcome]");
    }

    @Test
    void shouldRejectCancellationThatHidesAFailure() throws IOException {
        RunOutput.writeFiles(
                directory, UnjudgedVerdict.createCancelled(verdict).encodeJson(), SampleRun.KEY, SampleRun.COMMANDS);

        assertThat(listProblems()).singleElement().asString().contains("differing fields: [outcome");
    }

    @Test
    void shouldRejectOtherOutcomeUnderSummaryOfAbandonedJudgment() throws IOException {
        Verdict abandoned = UnjudgedVerdict.createAbandoned(RunOutput.openEvidence(directory));
        String json = new String(abandoned.encodeJson(), StandardCharsets.UTF_8)
                .replaceFirst("\"runner_blocked\"", "\"pass\"");
        RunOutput.writeFiles(directory, json.getBytes(StandardCharsets.UTF_8), SampleRun.KEY, SampleRun.COMMANDS);

        assertThat(listProblems()).singleElement().asString().contains("differing fields: [outcome]");
    }

    @ParameterizedTest
    @CsvSource({
        "'\"formatVersion\" : 1', '\"formatVersion\" : 2', only 1 is supported",
        "'\"fail\"', '\"pass\"', differ from the evidence"
    })
    void shouldRejectSignedButInvalidCertificate(String target, String replacement, String expectedProblem)
            throws IOException {
        Path file = directory.resolve("certificate.json");
        Files.writeString(file, Files.readString(file).replace(target, replacement));
        signCertificate(file);

        assertThat(listProblems()).singleElement().asString().contains(expectedProblem);
    }

    @Test
    void shouldRejectCertificateWithADeclarationThatTheManifestLacks() throws IOException {
        Path file = directory.resolve("certificate.json");
        Files.writeString(
                file, Files.readString(file).replace("\"claimsAhead\",", "\"claimsAhead\", \"value\": \"true\","));
        signCertificate(file);

        assertThat(listProblems()).singleElement().asString().contains("settings that differ from the evidence");
    }

    @Test
    void shouldRejectSignedCopyOfAnotherCertificate() throws IOException {
        byte[] other = {'{', '}'};
        Files.writeString(
                directory.resolve("certificate.signed"),
                SignedCertificate.encodePem(other, SampleRun.KEY.signMessage(other)));

        assertThat(listProblems()).singleElement().asString().contains("certificate.signed was altered");
    }

    @Test
    void shouldTellNewerBundleFormatFromAlteredOne() throws IOException {
        Path index = Files.writeString(directory.resolve("evidence/seals.json"), "{\"formatVersion\":99}");
        assertThat(RunVerifier.verifyDirectory(directory, null).isUnsupported()).isFalse();

        Path file = directory.resolve("certificate.json");
        Files.writeString(file, Files.readString(file).replace(verdict.evidenceDigest(), Sha256.digestFile(index)));
        signCertificate(file);

        assertThat(RunVerifier.verifyDirectory(directory, null).isUnsupported()).isTrue();
        assertThat(listProblems()).singleElement().asString().contains("seals.json has formatVersion 99");
    }

    private List<String> listProblems() throws IOException {
        RunVerifier.Result result = RunVerifier.verifyDirectory(directory, SampleRun.KEY.getVerificationKey());
        assertThat(result.verdict()).isNull();

        return result.problems();
    }

    private void signCertificate(Path file) throws IOException {
        byte[] certificate = Files.readAllBytes(file);
        byte[] signature = SampleRun.KEY.signMessage(certificate);
        Files.write(directory.resolve("certificate.sig"), signature);
        Files.writeString(directory.resolve("certificate.signed"), SignedCertificate.encodePem(certificate, signature));
    }
}
