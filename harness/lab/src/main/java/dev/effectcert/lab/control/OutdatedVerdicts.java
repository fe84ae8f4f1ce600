package dev.effectcert.lab.control;

import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import java.util.Optional;

/** Decides whether a run that spans an upgrade of the lab must be repeated. */
final class OutdatedVerdicts {
    private OutdatedVerdicts() {}

    /** Returns why this version might not issue {@code published}. */
    static Optional<String> findWarning(Verdict published, String harnessVersion) {
        if (published.rulesVersion() < Verdict.RULES_VERSION) {
            return published.outcome() == Outcome.PASS && published.certifying()
                    ? Optional.of(
                            "The verdict was published under rules version %s, before the lab was upgraded, so it no longer certifies."
                                    .formatted(published.rulesVersion()))
                    : Optional.empty();
        }
        // An earlier version's evidence can lack experiments that a pass requires today. It can still prove a failure.
        boolean mayLackEvidence = !published.harnessVersion().equals(harnessVersion)
                && (published.outcome() == Outcome.PASS || published.outcome() == Outcome.BLOCKED);
        return mayLackEvidence
                ? Optional.of(
                        "Harness %s recorded the evidence, and harness %s finished the run after an upgrade of the lab."
                                .formatted(published.harnessVersion(), harnessVersion))
                : Optional.empty();
    }

    /** An upgrade restarts the agents, which aborts every run that the earlier version had started. */
    static boolean isAbortedByUpgrade(Verdict published, String harnessVersion) {
        return published.outcome() == Outcome.RUNNER_BLOCKED
                && !published.harnessVersion().equals(harnessVersion);
    }
}
