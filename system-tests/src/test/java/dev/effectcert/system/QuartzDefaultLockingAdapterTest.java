package dev.effectcert.system;

import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class QuartzDefaultLockingAdapterTest extends AbstractAdapterTest {
    @Test
    void shouldFindUnjustifiedRepeat() throws Exception {
        assertVerdict(
                "quartz/default-locking.yaml",
                TestProfiles.readShortLoad("slow-step"),
                Outcome.FAIL,
                Requirement.EXCLUSIVE_CLAIM,
                Reason.UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldVaryOnlyLockingBetweenQuartzManifests() throws IOException {
        assertOnlyDifference("quartz/default-locking.yaml", "WITHIN_LOCK: \"true\"", "WITHIN_LOCK: \"false\"");
    }
}
