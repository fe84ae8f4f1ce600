package dev.effectcert.report;

import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.bundle.InvalidBundleException;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.protocol.UnsupportedVersionException;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.judge.Judge;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks an output directory offline: the signature, each file that it covers, and the judgment of the evidence. */
public final class RunVerifier {
    /**
     * What was found. The directory is verified if and only if {@code problems} is empty.
     *
     * @param key the key that the signature was checked against; null if there was none
     * @param verdict the stored verdict; null if there is a problem
     * @param judgedVerdict what today's rules make of the evidence; null if there is a problem, or it was not judged, as that of an earlier release never is
     * @param isUnsupported whether the only problem is a signed version number that this harness does not know
     */
    public record Result(
            List<String> problems,
            @Nullable VerificationKey key,
            @Nullable Verdict verdict,
            @Nullable Verdict judgedVerdict,
            boolean isUnsupported) {}

    private final Path directory;
    private final List<String> problems = new ArrayList<>();
    private @Nullable VerificationKey key;

    private RunVerifier(Path directory, @Nullable VerificationKey key) {
        this.directory = directory;
        this.key = key;
    }

    /** Without {@code trustedKey} the key in the directory is used, which shows integrity but not origin. */
    public static Result verifyDirectory(Path outputDirectory, @Nullable VerificationKey trustedKey)
            throws IOException {
        RunOutput.requireDirectory(outputDirectory);
        return new RunVerifier(outputDirectory, trustedKey).runChecks(true);
    }

    /** Checks the signature and the signed reports against the key in the directory, but not the evidence. */
    public static Result verifyReports(Path outputDirectory) throws IOException {
        RunOutput.requireDirectory(outputDirectory);
        return new RunVerifier(outputDirectory, null).runChecks(false);
    }

    private Result runChecks(boolean includesEvidence) throws IOException {
        boolean isUnsupported = false;
        try {
            Certificate certificate = readSignedCertificate();
            checkFiles(certificate);
            Bundle evidence = includesEvidence ? checkEvidence(certificate) : null;
            if (problems.isEmpty()) {
                Verdict stored = Verdict.decodeJson(readFile(RunOutput.VERDICT_FILE));
                Verdict judged = evidence == null ? null : checkVerdict(stored, certificate, evidence);
                if (problems.isEmpty()) {
                    return new Result(List.of(), key, stored, judged, false);
                }
            }
        } catch (NoSuchFileException e) {
            problems.add(e.getFile() + " is missing");
        } catch (UnsupportedVersionException e) {
            isUnsupported = problems.isEmpty();
            problems.add(e.getMessage());
        } catch (InvalidBundleException | InvalidInputException e) {
            problems.add(e.getMessage());
        }
        return new Result(List.copyOf(problems), key, null, null, isUnsupported);
    }

    private Certificate readSignedCertificate() throws IOException {
        byte[] certificate = readFile(RunOutput.CERTIFICATE_FILE);
        if (key == null) {
            key = VerificationKey.load(directory.resolve(RunOutput.PUBLIC_KEY_FILE));
        }
        if (!key.verifySignature(certificate, readFile(RunOutput.SIGNATURE_FILE))) {
            throw new InvalidInputException("the signature is invalid: %s or %s was altered, or another key signed it"
                    .formatted(RunOutput.CERTIFICATE_FILE, RunOutput.SIGNATURE_FILE));
        }
        Certificate decoded = Certificate.decodeJson(certificate);
        if (decoded.rulesVersion() >= SignedCertificate.FIRST_RULES_VERSION
                || Files.exists(directory.resolve(SignedCertificate.FILE))) {
            checkSignedCopy(certificate);
        }
        return decoded;
    }

    private void checkSignedCopy(byte[] certificate) throws IOException {
        String expected = SignedCertificate.encodePem(certificate, readFile(RunOutput.SIGNATURE_FILE));
        if (!Arrays.equals(readFile(SignedCertificate.FILE), expected.getBytes(StandardCharsets.US_ASCII))) {
            problems.add("%s was altered: it does not match %s and %s"
                    .formatted(SignedCertificate.FILE, RunOutput.CERTIFICATE_FILE, RunOutput.SIGNATURE_FILE));
        }
    }

    private void checkFiles(Certificate certificate) throws IOException {
        for (String name : RunOutput.SIGNED_FILES) {
            if (!Files.isRegularFile(directory.resolve(name))) {
                problems.add(name + " is missing");
            } else if (!Sha256.digestBytes(readFile(name))
                    .equals(certificate.fileDigests().get(name))) {
                problems.add(name + " was altered: it does not match its signed digest");
            }
        }
    }

    private Bundle checkEvidence(Certificate certificate) throws IOException {
        Path evidenceDirectory = directory.resolve(RunOutput.EVIDENCE_DIRECTORY);
        // Before the index is parsed, so that an altered formatVersion is not taken for a newer format.
        byte[] index = Files.readAllBytes(evidenceDirectory.resolve(Bundle.INDEX_FILE));
        if (!Sha256.digestBytes(index).equals(certificate.evidenceDigest())) {
            throw new InvalidInputException(
                    "evidence/seals.json was altered: it does not match the signed evidenceDigest");
        }
        Bundle evidence = Bundle.open(evidenceDirectory);
        evidence.findAlterations().forEach(problem -> problems.add(RunOutput.EVIDENCE_DIRECTORY + "/" + problem));
        return evidence;
    }

    /** Returns the verdict of today's rules, or null if the evidence was not judged. */
    private @Nullable Verdict checkVerdict(Verdict stored, Certificate certificate, Bundle evidence) {
        RunOutput.checkScheduleDigest(evidence, stored);
        boolean isEarlier = !evidence.hasCurrentFormat() && stored.rulesVersion() < Verdict.RULES_VERSION;
        Verdict judged =
                reproduceVerdict(stored, evidence).withTotalMs(stored.timings().totalMs());
        List<String> fields = isEarlier
                ? VerdictComparison.listImpossibleFields(stored, judged)
                : VerdictComparison.listDifferingFields(stored, judged);
        if (!fields.isEmpty()) {
            problems.add(
                    isEarlier
                            ? "%s contradicts itself or the evidence; differing fields: %s"
                                    .formatted(RunOutput.VERDICT_FILE, fields)
                            : "the evidence judges to a different verdict than %s, which harness version %s wrote; differing fields: %s; judged now: %s"
                                    .formatted(
                                            RunOutput.VERDICT_FILE, stored.harnessVersion(), fields, judged.summary()));
        } else if (!certificate.matchesVerdict(stored, evidence.getRun())) {
            problems.add(RunOutput.CERTIFICATE_FILE + " states an outcome or settings that differ from the evidence");
        }
        return UnjudgedVerdict.isAbandoned(judged) && !UnjudgedVerdict.isCancelled(judged) ? null : judged;
    }

    private static Verdict reproduceVerdict(Verdict stored, Bundle evidence) {
        if (!evidence.hasCurrentFormat()) {
            boolean hasFindings =
                    !UnjudgedVerdict.isAbandoned(stored) || stored.coverage().tasks() != null;
            return stored.rulesVersion() == Verdict.RULES_VERSION && hasFindings
                    ? UpgradedVerdict.createVerdict(evidence, () -> Judge.judgeEvidence(evidence))
                    : UnjudgedVerdict.createAbandoned(evidence);
        }
        if (UnjudgedVerdict.isCancelled(stored)) {
            return UnjudgedVerdict.applyCancellation(Judge.judgeEvidence(evidence));
        }
        // Evidence that exhausted the heap of several coordinators would probably exhaust this one too.
        return UnjudgedVerdict.isAbandoned(stored)
                ? UnjudgedVerdict.createAbandoned(evidence)
                : Judge.judgeEvidence(evidence);
    }

    private byte[] readFile(String name) throws IOException {
        return Files.readAllBytes(directory.resolve(name));
    }
}
