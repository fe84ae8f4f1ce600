package dev.effectcert.cli.offline;

import dev.effectcert.cli.common.ExitCodes;
import dev.effectcert.cli.common.Installation;
import dev.effectcert.cli.terminal.TerminalText;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.UnsupportedVersionException;
import dev.effectcert.report.Certificate;
import dev.effectcert.report.RunVerifier;
import dev.effectcert.report.SignedCertificate;
import dev.effectcert.report.VerificationKey;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "verify",
        description =
                "Checks a run's signature and evidence offline, and judges it again; or checks only the signature of a certificate.signed. Exits 0 if all is intact and the given key signed it; 1 if not; 2 if it needs a newer harness version, or if a certificate.signed certifies no build. For a directory, the outcome does not matter.")
public final class VerifyCommand implements Callable<Integer> {
    @Parameters(paramLabel = "PATH", description = "The output directory of a run, or its file certificate.signed.")
    Path path = Path.of("");

    @Option(
            names = "--public-key",
            paramLabel = "FILE",
            description = "The signer's Ed25519 public key as PEM, from a source other than PATH.")
    @Nullable
    Path publicKeyFile;

    @Option(
            names = "--allow-unauthenticated",
            description =
                    "Without --public-key, accepts the key in the directory. That detects damage, but does not show who signed.")
    boolean allowsUnauthenticated;

    @Override
    public Integer call() throws IOException {
        if (Files.notExists(path)) {
            throw new InvalidInputException(path + ": no such directory or file");
        }
        return Files.isRegularFile(path) ? verifyCertificate() : verifyDirectory();
    }

    private int verifyCertificate() throws IOException {
        if (publicKeyFile == null) {
            printLine("NOT VERIFIED: a certificate contains no key, so pass --public-key FILE with the signer's key.");
            return ExitCodes.FAIL;
        }
        VerificationKey key = VerificationKey.load(publicKeyFile);
        try {
            Certificate certificate = SignedCertificate.readVerified(path, key);
            CertificateText.describeCertificate(certificate, key).forEach(VerifyCommand::printLine);
            // A customer's script must not take the authentic record of a failed run for a certificate.
            return certificate.certifiesBuild() ? ExitCodes.PASS : ExitCodes.BLOCKED;
        } catch (UnsupportedVersionException e) {
            printLine("NOT SUPPORTED: the signature is valid, but " + e.getMessage());
            return ExitCodes.BLOCKED;
        } catch (InvalidInputException e) {
            printLine("NOT VERIFIED: " + e.getMessage());
            return ExitCodes.FAIL;
        }
    }

    private int verifyDirectory() throws IOException {
        boolean isSignerAccepted = publicKeyFile != null || allowsUnauthenticated;
        RunVerifier.Result result =
                RunVerifier.verifyDirectory(path, publicKeyFile == null ? null : VerificationKey.load(publicKeyFile));
        Verdict verdict = result.verdict();
        if (verdict == null) {
            printLine(
                    result.isUnsupported()
                            ? "NOT SUPPORTED: the signature is valid, but checking the rest needs a newer effectcert than "
                                    + Installation.getVersion()
                            : "NOT VERIFIED");
            result.problems().forEach(problem -> printLine("  " + problem));
        } else {
            if (!isSignerAccepted) {
                printLine(
                        "NOT VERIFIED: pass --public-key FILE with the signer's key, or --allow-unauthenticated to accept any signer.");
            }
            printVerdict(
                    publicKeyFile == null ? "Signer not authenticated" : "Verified", verdict, result.judgedVerdict());
        }
        VerificationKey key = result.key();
        if (key != null) {
            System.out.println("Key:      " + key.getFingerprint());
            if (publicKeyFile == null) {
                System.out.println("This key came from the directory itself, so it does not show who signed.");
            }
        }
        if (result.isUnsupported()) {
            return ExitCodes.BLOCKED;
        }
        return verdict == null || !isSignerAccepted ? ExitCodes.FAIL : ExitCodes.PASS;
    }

    private static void printVerdict(String heading, Verdict stored, @Nullable Verdict judged) {
        boolean hasOlderRules = stored.rulesVersion() < Verdict.RULES_VERSION;
        String judgment;
        if (judged != null) {
            judgment = ", and judge to the same verdict.";
        } else if (hasOlderRules) {
            judgment =
                    ". The evidence was not judged again: harness %s recorded it under rules version %s, and it lacks records that version %s needs."
                            .formatted(stored.harnessVersion(), stored.rulesVersion(), Verdict.RULES_VERSION);
        } else {
            judgment = ". Neither the lab nor this command has judged the evidence.";
        }
        printLine(heading + ": the signature and the evidence are intact" + judgment);
        // A stored summary is not compared, so a reproduced verdict is printed in today's words.
        printLine("Verdict:  " + describeVerdict(judged != null ? judged : stored));
        if (hasOlderRules && stored.outcome() == Outcome.PASS && stored.certifying()) {
            printLine("NO LONGER CERTIFYING: pass (run %s, rules version %s -> %s)"
                    .formatted(stored.runId(), stored.rulesVersion(), Verdict.RULES_VERSION));
        }
        printLine("Build:    " + stored.buildDigest());
    }

    private static String describeVerdict(Verdict verdict) {
        return verdict.summary() + (verdict.certifying() ? "" : " The run is not certifying.");
    }

    private static void printLine(String line) {
        System.out.println(TerminalText.escapeControls(line));
    }
}
