package dev.effectcert.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.bundle.InvalidBundleException;
import dev.effectcert.evidence.stream.FileSync;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.report.html.HtmlReport;
import dev.effectcert.report.text.RunCommands;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.checker.JudgedCells;
import dev.effectcert.verdict.experiment.ExperimentJudge;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The files of a run's output directory. */
public final class RunOutput {
    static final String EVIDENCE_DIRECTORY = "evidence";
    public static final String VERDICT_FILE = "verdict.json";
    static final String JUNIT_FILE = "junit.xml";
    static final String REPORT_FILE = "report.html";
    static final String PUBLIC_KEY_FILE = "public-key.pem";
    static final String CERTIFICATE_FILE = "certificate.json";
    static final String SIGNATURE_FILE = "certificate.sig";
    static final List<String> SIGNED_FILES =
            List.of(VERDICT_FILE, JUNIT_FILE, REPORT_FILE, RunCommands.PROFILE_FILE, PUBLIC_KEY_FILE);

    private RunOutput() {}

    /** Writes the published verdict, its reports and its certificate beside {@code evidence/}. Deterministic. */
    public static void writeFiles(Path outputDirectory, byte[] verdictJson, SigningKey key, RunCommands commands)
            throws IOException {
        Bundle evidence = Bundle.open(outputDirectory.resolve(EVIDENCE_DIRECTORY));
        String html = renderReport(
                outputDirectory,
                evidence,
                () -> ExperimentJudge.judgeCells(evidence),
                evidence.getRun().manifest(),
                Verdict.decodeJson(verdictJson),
                key,
                commands);
        writeFiles(outputDirectory, evidence, verdictJson, key, html);
    }

    /**
     * Returns {@code report.html}. It reads the evidence again, so it can need as much memory as the judge.
     *
     * @param cellSupplier supplies the judged cells of {@code evidence}
     * @param manifest the unredacted one, whose secrets are removed from the quoted log lines
     */
    public static String renderReport(
            Path outputDirectory,
            Bundle evidence,
            Supplier<JudgedCells> cellSupplier,
            Manifest manifest,
            Verdict verdict,
            SigningKey key,
            RunCommands commands) {
        if (!evidence.hasCurrentFormat()) {
            return renderPlainReport(evidence.getRun(), verdict, key, commands);
        }
        return HtmlReport.renderPublished(
                verdict,
                evidence,
                cellSupplier,
                manifest,
                outputDirectory,
                commands,
                createSignature(verdict, evidence.getRun(), key));
    }

    /** Returns a {@code report.html} that shows only what {@code verdict} holds. */
    public static String renderPlainReport(RunDescription run, Verdict verdict, SigningKey key, RunCommands commands) {
        return HtmlReport.renderWithoutEvidence(verdict, run, commands, createSignature(verdict, run, key));
    }

    private static HtmlReport.Signature createSignature(Verdict verdict, RunDescription run, SigningKey key) {
        return new HtmlReport.Signature(
                key.getVerificationKey().getFingerprint(), Exclusions.listExclusions(verdict, run));
    }

    /** Takes the open bundle of {@code outputDirectory}, and the rendered report. */
    public static void writeFiles(
            Path outputDirectory, Bundle evidence, byte[] verdictJson, SigningKey key, String html) throws IOException {
        Verdict verdict = Verdict.decodeJson(verdictJson);
        if (!evidence.getDigest().equals(verdict.evidenceDigest())) {
            throw new IOException("the evidence in %s has digest %s, but the verdict was judged from %s"
                    .formatted(outputDirectory, evidence.getDigest(), verdict.evidenceDigest()));
        }
        checkScheduleDigest(evidence, verdict);
        writeReports(outputDirectory, verdict, evidence.getRun(), html);
        Files.writeString(
                outputDirectory.resolve(PUBLIC_KEY_FILE),
                key.getVerificationKey().encodePem());
        // verdict.json appears last and atomically, so a published verdict never lacks its signature.
        Path pendingVerdict = Files.write(outputDirectory.resolve(VERDICT_FILE + ".tmp"), verdictJson);
        Map<String, String> fileDigests = new HashMap<>();
        for (String name : SIGNED_FILES) {
            Path file = name.equals(VERDICT_FILE) ? pendingVerdict : outputDirectory.resolve(name);
            FileSync.syncPath(file);
            fileDigests.put(name, Sha256.digestBytes(Files.readAllBytes(file)));
        }
        byte[] certificate =
                Certificate.create(verdict, evidence.getRun(), fileDigests).encodeJson();
        FileSync.syncPath(Files.write(outputDirectory.resolve(CERTIFICATE_FILE), certificate));
        byte[] signature = key.signMessage(certificate);
        FileSync.syncPath(Files.write(outputDirectory.resolve(SIGNATURE_FILE), signature));
        FileSync.syncPath(Files.writeString(
                outputDirectory.resolve(SignedCertificate.FILE), SignedCertificate.encodePem(certificate, signature)));
        Files.move(pendingVerdict, outputDirectory.resolve(VERDICT_FILE), StandardCopyOption.ATOMIC_MOVE);
        FileSync.syncPath(outputDirectory);
    }

    /** Writes the unsigned files of a result that the registry does not hold, unless the directory already has a verdict. */
    public static void writeUnpublished(Path outputDirectory, Verdict verdict, RunDescription run, RunCommands commands)
            throws IOException {
        Path verdictFile = outputDirectory.resolve(VERDICT_FILE);
        if (Files.notExists(verdictFile)) {
            ObjectNode document = Json.MAPPER.createObjectNode().put("published", false);
            document.setAll(Json.MAPPER.<ObjectNode>valueToTree(verdict));
            Files.writeString(verdictFile, document.toPrettyString() + "\n");
            writeReports(outputDirectory, verdict, run, HtmlReport.renderUnpublished(verdict, run, commands));
        }
    }

    private static void writeReports(Path outputDirectory, Verdict verdict, RunDescription run, String html)
            throws IOException {
        Files.writeString(outputDirectory.resolve(JUNIT_FILE), JunitXml.formatVerdict(verdict));
        // JSON is YAML too.
        Files.writeString(
                outputDirectory.resolve(RunCommands.PROFILE_FILE),
                Json.MAPPER.valueToTree(run.profile()).toPrettyString() + "\n");
        // Files.writeString would throw for an unpaired surrogate in an engine's text.
        Files.write(outputDirectory.resolve(REPORT_FILE), html.getBytes(StandardCharsets.UTF_8));
    }

    /** Opens the evidence of a directory that a user named, or throws {@link InvalidInputException}. */
    public static Bundle openEvidence(Path outputDirectory) throws IOException {
        requireDirectory(outputDirectory);
        try {
            return Bundle.open(outputDirectory.resolve(EVIDENCE_DIRECTORY));
        } catch (InvalidBundleException e) {
            throw new InvalidInputException(outputDirectory + " has no readable evidence: " + e.getMessage(), e);
        }
    }

    /** Reads the verdict of a directory that a user named, or throws {@link InvalidInputException}. */
    public static Verdict readVerdict(Path outputDirectory) throws IOException {
        Path file = outputDirectory.resolve(VERDICT_FILE);
        if (Files.notExists(file)) {
            throw new InvalidInputException(file + ": no such file");
        }
        return Verdict.decodeJson(Files.readAllBytes(file));
    }

    static void checkScheduleDigest(Bundle evidence, Verdict verdict) {
        if (!evidence.hasStoredSchedule()) {
            return;
        }
        String digest = evidence.getPlan().computeScheduleDigest();
        if (!digest.equals(verdict.scheduleDigest())) {
            throw new InvalidInputException("%s has scheduleDigest %s, but the schedule of the evidence has %s"
                    .formatted(VERDICT_FILE, verdict.scheduleDigest(), digest));
        }
    }

    static void requireDirectory(Path outputDirectory) {
        if (!Files.isDirectory(outputDirectory)) {
            throw new InvalidInputException(outputDirectory + ": no such directory");
        }
    }
}
