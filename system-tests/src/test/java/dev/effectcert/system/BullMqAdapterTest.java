package dev.effectcert.system;

import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import org.junit.jupiter.api.Test;

class BullMqAdapterTest extends AbstractAdapterTest {
    @Test
    void shouldPassWithLockRenewal() throws Exception {
        assertVerdict("bullmq/engine.yaml", Outcome.PASS, Requirement.SINGLE_EFFECT, Reason.SATISFIED);
    }

    @Test
    void shouldFailWithoutLockRenewal() throws Exception {
        assertOnlyDifference("bullmq/skip-lock-renewal.yaml", "RENEWAL: false", "RENEWAL: true");

        assertVerdict(
                "bullmq/skip-lock-renewal.yaml",
                TestProfiles.readShortLoad("slow-step"),
                Outcome.FAIL,
                Requirement.SINGLE_EFFECT,
                Reason.UNJUSTIFIED_REPEAT);
    }
}
