package dev.effectcert.system;

import static dev.effectcert.system.GroundTruthComparison.assertMatchesGroundTruth;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.plan.Profile;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Verdict;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("long")
class SlowShardTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @ParameterizedTest
    @CsvSource({"1, unmodified, 0, 0", "2, unmodified, 0, 0", "2, rare-duplicate, 1, 1"})
    void shouldCountExactlyWhileShardsPauseForLongerThanAckTimeout(
            int slowShardCount, String variant, int expectedExitCode, int expectedDuplicateCount) throws Exception {
        String options = "%s 1.5 1 --shards 2 --profile quick --seed 4 --output out --engine reference:%s"
                .formatted(slowShardCount, variant);
        List<String> command = new ArrayList<>(List.of(options.split(" ")));
        command.addFirst(CommandProcess.LAUNCHER
                .resolveSibling("scripts/run-with-slow-shards")
                .toString());
        try (CommandProcess run = new CommandProcess(directory, command)) {
            run.assertExitCode(expectedExitCode);
        }

        Path output = directory.resolve("out");
        Verdict verdict = CommandProcess.readVerdict(output);
        assertThat(verdict.counts().effects()).isEqualTo(verdict.counts().steps() + expectedDuplicateCount);
        assertThat(verdict.getResult(Requirement.SINGLE_EFFECT).findingCount()).isEqualTo(expectedDuplicateCount);
        assertMatchesGroundTruth(output);
        if (slowShardCount == 2) {
            assertHostsRetried(new RunEvidence(output));
        }
    }

    /** One pause of every shard times out each workflow in flight. */
    private static void assertHostsRetried(RunEvidence evidence) {
        Set<Attempt> earlierAttempts = new HashSet<>();
        var retries = evidence.listEvents(
                Attempt.class, attempt -> attempt.sender().isEngineHost() && !earlierAttempts.add(attempt));

        Profile profile = evidence.plan.getProfile();
        assertThat(retries.size())
                .isGreaterThanOrEqualTo(profile.hosts() * profile.load().workflowsInFlightPerHost());
    }
}
