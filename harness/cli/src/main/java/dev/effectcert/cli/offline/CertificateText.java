package dev.effectcert.cli.offline;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.report.Certificate;
import dev.effectcert.report.text.Formats;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import java.util.ArrayList;
import java.util.List;

/** What {@code verify} prints for a certificate that it has checked without the evidence. */
final class CertificateText {
    private CertificateText() {}

    static List<String> describeCertificate(Certificate certificate) {
        RunDescription run = certificate.run();
        List<String> lines = new ArrayList<>();
        lines.add("Verified: the given key signed this certificate, and it is unaltered.");
        lines.add("Not checked: the evidence, the judgment of it, and that a build you hold has this digest.");
        lines.add("Outcome:  " + Formats.formatConstant(certificate.outcome()) + ". " + describeStatus(certificate));
        lines.add("Engine:   %s, guarantee %s"
                .formatted(
                        run.manifest().name(),
                        Formats.formatConstant(run.manifest().guarantee())));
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
        return lines;
    }

    private static String describeStatus(Certificate certificate) {
        if (certificate.outcome() != Outcome.PASS) {
            return "The build is NOT CERTIFIED.";
        }
        if (!certificate.certifying()) {
            return "The run is not certifying, so the build is NOT CERTIFIED.";
        }
        return certificate.rulesVersion() < Verdict.RULES_VERSION
                ? "NO LONGER CERTIFYING: today's rules have version " + Verdict.RULES_VERSION + "."
                : "The run is certifying. Only the lab knows whether a later run of this build failed.";
    }
}
