package dev.effectcert.system;

import static dev.effectcert.system.CommandProcess.readVerdict;
import static dev.effectcert.system.CommandProcess.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.Json;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.RequirementResult;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.Verdict;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class CertificationTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldPassReferenceEngineReproducibly() throws Exception {
        String options = ReferenceRun.OPTIONS;
        ReferenceRun run = ReferenceRun.getSharedRun();
        Verdict first = readVerdict(run.outputDirectory());

        assertThat(run.stdout()).startsWith("pass: exactly-once").contains("Harness time");
        assertThat(first.outcome()).isEqualTo(Outcome.PASS);
        assertThat(first.certifying()).isFalse();
        assertThat(first.counts().effects())
                .isEqualTo(first.counts().steps())
                .isGreaterThan(Profiles.load(Profiles.QUICK).steps());
        assertThat(run.outputDirectory().toFile().list())
                .contains("verdict.json", "report.html", "junit.xml", "evidence", "logs")
                .doesNotContain("lab");
        runCommand(run.outputDirectory().getParent(), "verify out --allow-unauthenticated", 0);

        runCommand(directory, "run --output second " + options, 0);
        Verdict second = readVerdict(directory.resolve("second"));
        JsonNode plan =
                Json.MAPPER.readTree(runCommand(directory, "plan " + options, 0).readStdout());

        assertThat(second.scheduleDigest())
                .isEqualTo(first.scheduleDigest())
                .isEqualTo(plan.get("scheduleDigest").asText());
        assertThat(second.buildDigest()).isEqualTo(first.buildDigest());
        assertThat(listStatuses(second)).isEqualTo(listStatuses(first));
    }

    @Test
    void shouldExitWithOneAndNameTheReasonOfAFailure() throws Exception {
        CommandProcess run = runCommand(
                directory,
                "run --seed 2 --output out --engine reference:read-then-write-claim "
                        + TestProfiles.writeProfile(directory, TestProfiles.readShortLoad()),
                1);

        assertThat(run.readStdout()).startsWith("fail: exactly-once").contains(Reason.REPEATED_EFFECT.getCode());
        GroundTruthComparison.assertMatchesGroundTruth(directory.resolve("out"));
        runCommand(directory, "verify out --allow-unauthenticated", 0);
    }

    private static List<Status> listStatuses(Verdict verdict) {
        return verdict.requirements().stream().map(RequirementResult::status).toList();
    }
}
