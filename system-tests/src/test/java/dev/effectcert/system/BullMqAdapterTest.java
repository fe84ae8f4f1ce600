package dev.effectcert.system;

import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class BullMqAdapterTest extends AbstractAdapterTest {
    @Test
    void shouldPassWithLockRenewal() throws Exception {
        assertVerdict("bullmq/engine.yaml", Outcome.PASS, Requirement.SINGLE_EFFECT, Reason.SATISFIED);
    }

    @Test
    void shouldFailIfSentinelPromotesAReplicaThatLacksTheCompletion() throws Exception {
        Path engines = CommandProcess.LAUNCHER.resolveSibling("engines");
        Files.writeString(
                Files.createDirectories(directory.resolve("suite/expectations")).resolve("bullmq.yaml"), """
                engines:
                  - {engine: %s, outcome: fail, requirement: single-effect, reason: unjustified-repeat, experiment: %s}
                """.formatted(
                                engines.resolve("bullmq/sentinel.yaml"),
                                engines.resolve("variants/selftest/experiments/crash-unreplicated-member.json")));

        CommandProcess.runCommand(directory, "selftest --suite suite --short --output out", 0);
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
