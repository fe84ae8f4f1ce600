package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.lab.api.Completion;
import dev.effectcert.protocol.Json;
import dev.effectcert.report.RunOutput;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Verdict;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(900)
@Tag("long")
class LabUndecidedFindingTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldNameAnEarlierRunsFindingInTheBuildsRecordAndInALaterCertificate() throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            lab.startNodes();
            Verdict earlier = addUndecidedFinding(RunOutput.readVerdict(executeCancelledRun(lab)));
            LabFixture.COORDINATORS.forEach(lab::killNode);
            lab.editRuns(store -> store.updateRun(
                    earlier.runId(),
                    run -> run.withCompletion(
                            run.archives().reports(), Completion.summarizeVerdict(earlier, null, null, List.of()))));
            for (String coordinator : LabFixture.COORDINATORS) {
                lab.startNode(coordinator);
            }

            Path later = executeCancelledRun(lab);

            String expected = "Run " + earlier.runId() + ", finding U1: Step 3 ran twice.";
            assertThat(lab.client.getHistory(earlier.buildDigest()).undecidedFindings())
                    .containsExactly(expected);
            assertThat(Json.MAPPER
                            .readTree(later.resolve("certificate.json").toFile())
                            .at("/exclusions/0")
                            .asText())
                    .endsWith(expected);
            assertThat(later.resolve("report.html")).content().contains(expected);
        }
    }

    private static Path executeCancelledRun(LabFixture lab) throws Exception {
        String runId = lab.submitVariant("unmodified");
        lab.awaitStage(runId, "services");
        lab.client.cancelRun(runId);
        lab.awaitRun(runId);
        return lab.fetchVerifiedResults(runId);
    }

    private static Verdict addUndecidedFinding(Verdict verdict) {
        ObjectNode tree = Json.MAPPER.valueToTree(verdict);
        tree.withObject("coverage")
                .withObject("tasks")
                .putPOJO(
                        "undecidedFindings",
                        Finding.numberFindings(
                                "U", Stream.of(Finding.createForRun(Reason.UNJUSTIFIED_REPEAT, "Step 3 ran twice."))));
        return Verdict.decodeJson(Json.encode(tree));
    }
}
