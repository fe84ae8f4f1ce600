package dev.effectcert.cli.offline;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.report.Certificate;
import dev.effectcert.report.VerificationKey;
import dev.effectcert.report.text.Formats;
import dev.effectcert.report.text.VerdictText;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import java.util.ArrayList;
import java.util.List;

/** What {@code verify} prints for a certificate that it has checked without the evidence. */
final class CertificateText {
    private CertificateText() {}

    static List<String> describeCertificate(Certificate certificate, VerificationKey key) {
        RunDescription run = certificate.run();
        String version = run.manifest().version();
        List<String> lines = new ArrayList<>();
        lines.add(describeStatus(certificate));
        lines.add("Checked:  that the key " + key.getFingerprint() + " signed exactly the statements below.");
        lines.add("Not checked: who owns that key, the evidence and its judgment, that your build has the digest below,"
                + " and whether another run of this build failed. The lab can tell you the last.");
        lines.add("");
        lines.add("Outcome:  " + certificate.outcome().getCode());
        lines.add("Engine:   %s%s, guarantee %s"
                .formatted(
                        run.manifest().name(),
                        version == null ? "" : " " + version,
                        Formats.formatConstant(run.manifest().guarantee())));
        if (certificate.certifiesBuild()) {
            lines.add("Promise:  " + VerdictText.describePromise(run.manifest()));
            lines.add("The receiver's duty: "
                    + VerdictText.describeReceiverDuty(run.manifest().guarantee()));
        }
        lines.add("Build:    " + run.buildDigest());
        if (run.upgradeFrom() != null) {
            lines.add("Upgrade:  from " + run.upgradeFrom().buildDigest());
        }
        lines.add("Run:      %s, profile %s, seed %s, harness %s, rules version %s"
                .formatted(
                        run.runId(),
                        run.profile().name(),
                        run.seed(),
                        run.harnessVersion(),
                        certificate.rulesVersion()));
        lines.add("Evidence: " + certificate.evidenceDigest());
        if (certificate.declarations() != null) {
            certificate.declarations().stream()
                    .filter(declaration -> declaration.value() != null)
                    .forEach(declaration -> lines.add("Declared: %s: %s. %s"
                            .formatted(declaration.setting(), declaration.value(), declaration.meaning())));
        }
        lines.add("Not tested:");
        certificate.exclusions().forEach(exclusion -> lines.add("  " + exclusion));
        // A line break in a name would let the engine's team add a line of its own.
        return lines.stream().map(line -> line.replaceAll("\\R", " ")).toList();
    }

    private static String describeStatus(Certificate certificate) {
        if (certificate.certifiesBuild()) {
            return "CERTIFIED: the signature is valid, and the build passed a certifying run.";
        }
        String cause;
        if (certificate.outcome() != Outcome.PASS) {
            cause = "the run's outcome is " + certificate.outcome().getCode();
        } else if (certificate.certifying()) {
            cause = "the build passed under rules version %s, and today's is %s"
                    .formatted(certificate.rulesVersion(), Verdict.RULES_VERSION);
        } else {
            cause = "the run that passed was weaker than the profile certification";
        }
        return "NOT CERTIFIED: the signature is valid, but " + cause + ".";
    }
}
