package dev.effectcert.lab.control;

import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import java.util.Optional;

/** Decides whether a run that spans an upgrade of the lab must be repeated. */
final class OutdatedVerdicts {
    private OutdatedVerdicts() {}

    /** Returns why {@code published} is not what this version would issue. {@code current} is today's judgment of its evidence. */
    static Optional<String> findWarning(Verdict published, Verdict current, String harnessVersion) {
        if (published.outcome() != current.outcome() || published.certifying() != current.certifying()) {
            return Optional.of(
                    "The verdict was published under rules version %s, before the lab was upgraded. Rules version %s gives %s%s."
                            .formatted(
                                    published.rulesVersion(),
                                    current.rulesVersion(),
                                    current.outcome().getCode(),
                                    current.certifying() ? "" : ", not certifying"));
        }
        // Older evidence can lack what today's rules require for a pass or a certificate. It can still prove a failure.
        boolean mayLackEvidence = published.rulesVersion() == current.rulesVersion()
                && !published.harnessVersion().equals(harnessVersion)
                && (published.outcome() == Outcome.BLOCKED
                        || (published.outcome() == Outcome.PASS && !published.certifying()));
        return mayLackEvidence
                ? Optional.of("Harness %s recorded the evidence, and harness %s judged it after an upgrade of the lab."
                        .formatted(published.harnessVersion(), harnessVersion))
                : Optional.empty();
    }
}
