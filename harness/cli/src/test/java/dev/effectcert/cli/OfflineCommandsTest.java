package dev.effectcert.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.bundle.BundleWriter;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.HostSpec;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Timings;
import dev.effectcert.report.RunOutput;
import dev.effectcert.report.SigningKey;
import dev.effectcert.report.UnjudgedVerdict;
import dev.effectcert.report.VerificationKey;
import dev.effectcert.report.text.RunCommands;
import dev.effectcert.verdict.judge.Judge;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OfflineCommandsTest {
    private static final String UNAUTHENTICATED = "--allow-unauthenticated";

    private final PrintStream originalStdout = System.out;
    private final ByteArrayOutputStream stdout = new ByteArrayOutputStream();

    @TempDir
    Path directory;

    @BeforeEach
    void writeOutput() throws IOException {
        Duration second = Duration.ofSeconds(1);
        Manifest manifest = new Manifest(
                "engine",
                null,
                Guarantee.EXACTLY_ONCE,
                List.of(),
                List.of(),
                new Timings(null, second, second, second, null),
                new HostSpec(List.of("true"), Map.of(), 2, second),
                List.of());
        RunDescription run =
                new RunDescription("run", "test", "sha256:0", 1, manifest, Profiles.load(Profiles.QUICK), 1, 1, 1);
        Attempt attempt = new Attempt(5, new Sender(2, 1), "L", "\033[2J", "E", "P");
        Bundle evidence = BundleWriter.writeRecords(
                directory.resolve("evidence"),
                run,
                Map.of(new StreamId(0, 0, 0), List.of(new EvidenceRecord(new RecordId(0, 0), 1, attempt))));
        signVerdict(Judge.judgeEvidence(evidence).encodeJson());
        System.setOut(new PrintStream(stdout, true, StandardCharsets.UTF_8));
    }

    @AfterEach
    void restoreStdout() {
        System.setOut(originalStdout);
    }

    @Test
    void shouldSayWhenKeyCameFromDirectory() throws IOException {
        Path keyFile = directory.resolve("public-key.pem");
        String fingerprint = VerificationKey.load(keyFile).getFingerprint();

        assertThat(runCommand(0, "verify", UNAUTHENTICATED))
                .startsWith("Signer not authenticated")
                .contains("runner_blocked", fingerprint, "does not show who signed")
                .doesNotContain("Verified");
        assertThat(runCommand(0, "verify", "--public-key=" + keyFile))
                .startsWith("Verified")
                .contains(fingerprint)
                .doesNotContain("does not show who signed");
    }

    @Test
    void shouldVerifyCertificateWithoutItsDirectory(@TempDir Path customerDirectory) throws IOException {
        String keyOption = "--public-key=" + directory.resolve("public-key.pem");
        String pem = Files.readString(directory.resolve("certificate.signed"));
        directory = Files.writeString(customerDirectory.resolve("mailed.txt"), "\uFEFF" + pem.replace("\n", "\r\n"));

        assertThat(runCommand(2, "verify", keyOption))
                .startsWith("NOT CERTIFIED: the signature is valid, but the run's outcome is runner_blocked.")
                .contains("Not checked:", "the evidence", "sha256:0", "Not tested:")
                .doesNotContain("Promise");
        assertThat(runCommand(1, "verify", UNAUTHENTICATED))
                .startsWith("NOT VERIFIED")
                .contains("--public-key");
    }

    @ParameterizedTest
    @CsvSource({"true, 0, CERTIFIED", "false, 2, NOT CERTIFIED"})
    void shouldAcceptTheCertificateOfAPassOnlyIfItsRunIsCertifying(boolean isCertifying, int exitCode, String heading)
            throws IOException {
        ObjectNode verdict = Json.MAPPER.valueToTree(RunOutput.readVerdict(directory));
        signVerdict(Json.encode(verdict.put("outcome", "pass").put("certifying", isCertifying)));
        String keyOption = "--public-key=" + directory.resolve("public-key.pem");
        directory = directory.resolve("certificate.signed");

        assertThat(runCommand(exitCode, "verify", keyOption)).startsWith(heading + ": the signature is valid");
    }

    @Test
    void shouldRejectAlteredCertificateAndAnotherKey() throws IOException {
        Path keyFile = directory.resolve("public-key.pem");
        Path otherKeyFile = Files.writeString(
                directory.resolve("other.pem"),
                SigningKey.generate().getVerificationKey().encodePem());
        String json = Files.readString(directory.resolve("certificate.json"));
        directory = directory.resolve("certificate.signed");
        String pem = Files.readString(directory);
        assertThat(runCommand(1, "verify", "--public-key=" + otherKeyFile)).contains("NOT VERIFIED", "another key");

        String forged = Base64.getEncoder()
                .encodeToString(json.replace("runner_blocked", "pass").getBytes(StandardCharsets.UTF_8));
        Files.writeString(directory, pem.replaceFirst("\n[^-]+", "\n" + forged + "\n"));
        assertThat(runCommand(1, "verify", "--public-key=" + keyFile))
                .contains("NOT VERIFIED", "was altered")
                .doesNotContain("Outcome");

        Files.writeString(directory, pem.substring(0, pem.length() / 2));
        assertThat(runCommand(1, "verify", "--public-key=" + keyFile)).contains("NOT VERIFIED", "expected a PEM block");
    }

    /** A key that no lab owns has signed the directory. */
    @Test
    void shouldExit1UnlessAKeyIsGivenOrAnySignerIsAccepted() {
        assertThat(runCommand(1, "verify"))
                .startsWith("NOT VERIFIED")
                .contains("--public-key", "--allow-unauthenticated");
    }

    @Test
    void shouldVerifyAbandonedJudgmentAndSayThatNothingWasJudged() throws IOException {
        signVerdict(UnjudgedVerdict.createAbandoned(RunOutput.openEvidence(directory))
                .withTotalMs(5)
                .encodeJson());

        assertThat(runCommand(0, "verify", UNAUTHENTICATED))
                .contains("Neither the lab nor this command has judged", "runner_blocked");
    }

    @Test
    void shouldExit1ForOtherKey() throws IOException {
        Path keyFile = directory.resolve("other.pem");
        SigningKey.loadOrCreate(keyFile);

        assertThat(runCommand(1, "verify", UNAUTHENTICATED, "--public-key=" + keyFile))
                .contains("NOT VERIFIED", "signature is invalid");
    }

    @Test
    void shouldExplainStepWithoutControlSequences() {
        assertThat(runCommand(0, "explain", "5"))
                .contains("host 2", "delivered effect 1", "[2J")
                .doesNotContain("\033", "NOT VERIFIED");
    }

    @Test
    void shouldExit64ForUnknownStepOrKeyFile() {
        assertThat(runCommand(64, "explain", "5000")).isEmpty();
        assertThat(runCommand(64, "verify", "--public-key=" + directory.resolve("absent.pem")))
                .isEmpty();
    }

    @Test
    void shouldNotSucceedWithMissingStream() throws IOException {
        Files.delete(directory.resolve("evidence/agent0-lane0-shard0.stream"));

        assertThat(runCommand(1, "verify", UNAUTHENTICATED)).contains("agent0-lane0-shard0.stream is missing");
        assertThat(runCommand(3, "explain", "5")).doesNotContain("delivered");
        assertThat(runCommand(3, "export")).isEmpty();
    }

    @Test
    void shouldNotPresentRewrittenStreamAsIntact(@TempDir Path otherDirectory) throws IOException {
        Attempt attempt = new Attempt(5, new Sender(3, 1), "L", "D", "E", "P");
        StreamId stream = new StreamId(0, 0, 0);
        BundleWriter.writeRecords(
                otherDirectory,
                RunOutput.openEvidence(directory).getRun(),
                Map.of(stream, List.of(new EvidenceRecord(new RecordId(0, 0), 1, attempt))));
        Files.write(
                directory.resolve("evidence/" + stream + ".stream"),
                Files.readAllBytes(otherDirectory.resolve(stream + ".stream")));

        assertThat(runCommand(3, "explain", "5")).startsWith("NOT VERIFIED");
        assertThat(runCommand(3, "explain", "6")).startsWith("NOT VERIFIED");
    }

    @Test
    void shouldIgnoreProseAndPrintTodaysWording() throws IOException {
        signVerdict(Files.readString(directory.resolve("verdict.json"))
                .replaceAll("(\"(summary|message)\" : \")", "$1Older wording: ")
                .getBytes(StandardCharsets.UTF_8));

        assertThat(runCommand(0, "verify", UNAUTHENTICATED))
                .contains("judge to the same verdict")
                .doesNotContain("Older wording");
    }

    @Test
    void shouldJudgeEvidenceOfTodaysFormatWhateverRulesTheVerdictNames() throws IOException {
        ObjectNode verdict = (ObjectNode)
                Json.MAPPER.readTree(directory.resolve("verdict.json").toFile());
        verdict.put("outcome", "pass").remove("rulesVersion");
        verdict.get("requirements")
                .forEach(row -> ((ObjectNode) row).put("status", "met").put("reason", "satisfied"));
        signVerdict(Json.encode(verdict));

        assertThat(runCommand(1, "verify", UNAUTHENTICATED))
                .contains("NOT VERIFIED", "differing fields: [rulesVersion, outcome");
    }

    @Test
    void shouldExit2ForNewerRulesOnlyIfTheyAreSigned() throws Exception {
        KeyPair keys = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
        Files.writeString(
                directory.resolve("public-key.pem"),
                "-----BEGIN PUBLIC KEY-----\n"
                        + Base64.getEncoder().encodeToString(keys.getPublic().getEncoded())
                        + "\n-----END PUBLIC KEY-----\n");
        byte[] certificate = "{\"formatVersion\": 1, \"rulesVersion\": 99, \"fileDigests\": {}, \"newField\": 1}"
                .getBytes(StandardCharsets.UTF_8);
        Files.write(directory.resolve("certificate.json"), certificate);
        Files.delete(directory.resolve("certificate.signed"));
        assertThat(runCommand(1, "verify", UNAUTHENTICATED)).contains("signature is invalid");

        Signature signature = Signature.getInstance("Ed25519");
        signature.initSign(keys.getPrivate());
        signature.update(certificate);
        Files.write(directory.resolve("certificate.sig"), signature.sign());
        assertThat(runCommand(2, "verify")).contains("needs a newer effectcert", "has rulesVersion 99");
    }

    @Test
    void shouldPrintTheWholeRunForFindingThatNoExperimentShows() {
        assertThat(runCommand(2, "replay", "f1", "--engine=build"))
                .contains("only the whole run reproduces it", "run --engine build --profile quick --seed 1");
    }

    @Test
    void shouldExit64ForUnknownFinding() {
        assertThat(runCommand(64, "replay", "F999")).isEmpty();
        assertThat(runCommand(64, "explain", "F999")).isEmpty();
    }

    @Test
    void shouldFindNoChangeBetweenRunAndItself() {
        assertThat(runCommand(0, "compare", directory.toString())).contains("Requirements: 0 changed");
    }

    @Test
    void shouldExplainFindingWithItsCitedRecordsAndLogLines() throws IOException {
        RunDescription run = RunOutput.openEvidence(directory).getRun();
        List<EvidenceRecord> records = IntStream.range(0, 2)
                .mapToObj(host -> new EvidenceRecord(
                        new RecordId(0, host),
                        host,
                        new Attempt(5, new Sender(host, 1), "step-5", "D" + host, "E" + host, "P")))
                .toList();
        signVerdict(Judge.judgeEvidence(BundleWriter.writeRecords(
                        directory.resolve("evidence"), run, Map.of(new StreamId(0, 0, 0), records)))
                .encodeJson());
        Files.writeString(
                Files.createDirectory(directory.resolve("logs")).resolve("host-1.log"),
                "claimed step-4\nclaimed step-5\n");

        assertThat(runCommand(0, "explain", "F1"))
                .contains("0:1 *", "Likely cause", "logs/host-1.log: claimed step-5")
                .doesNotContain("step-4");
    }

    private void signVerdict(byte[] json) throws IOException {
        RunOutput.writeFiles(directory, json, SigningKey.generate(), new RunCommands("engine.yaml", directory));
    }

    private String runCommand(int expectedExitCode, String command, String... options) {
        stdout.reset();
        String[] arguments = Stream.concat(Stream.of(command, directory.toString()), Stream.of(options))
                .toArray(String[]::new);
        assertThat(Main.executeCommand(Main.createCommandLine(), arguments)).isEqualTo(expectedExitCode);
        return stdout.toString(StandardCharsets.UTF_8);
    }
}
