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
        // Older evidence can lack the records and experiments that a pass or a certificate requires today. It can still
        // prove a failure.
        boolean hasCurrentRules = published.rulesVersion() == current.rulesVersion();
        boolean mayLackEvidence = !published.harnessVersion().equals(harnessVersion)
                && switch (published.outcome()) {
                    case PASS -> hasCurrentRules || published.certifying();
                    case BLOCKED -> hasCurrentRules;
                    case FAIL, RUNNER_BLOCKED -> false;
                };
        return mayLackEvidence
                ? Optional.of("Harness %s recorded the evidence, and harness %s judged it after an upgrade of the lab."
                        .formatted(published.harnessVersion(), harnessVersion))
                : Optional.empty();
    }

    /** An upgrade restarts the agents, which aborts every run that the earlier version had started. */
    static boolean isAbortedByUpgrade(Verdict published, String harnessVersion) {
        return published.outcome() == Outcome.RUNNER_BLOCKED
                && !published.harnessVersion().equals(harnessVersion);
    }
}
