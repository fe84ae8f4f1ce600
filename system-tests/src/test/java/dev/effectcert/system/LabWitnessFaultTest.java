package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.event.DeliveryEvent;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.verdict.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class LabWitnessFaultTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldPassWhileOneWitnessNodeAtATimeFails() throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            lab.startNodes();
            String runId = lab.submitVariant("unmodified", TestProfiles.QUICK);

            lab.awaitStage(runId, "controls");
            lab.killNode("witness-0");
            PathUtils.copyDirectory(directory.resolve("witness-0"), directory.resolve("old-disk"));
            lab.startNode("witness-0");
            lab.awaitRecovery("witness-0");

            lab.awaitStage(runId, "scenarios");
            lab.replaceDisk("witness-1");
            lab.awaitRecovery("witness-1");

            lab.awaitStage(runId, "load");
            lab.killNode("witness-0");
            PathUtils.deleteDirectory(directory.resolve("witness-0"));
            Files.move(directory.resolve("old-disk"), directory.resolve("witness-0"));
            lab.startNode("witness-0");
            lab.awaitRecovery("witness-0");

            // The only node that kept its disk is now paused, so the two repaired ones must supply everything.
            LabFixture.waitUntil("archive repair", () -> countArchives("witness-1") == countArchives("witness-2"));
            lab.signalNode("STOP", "witness-2");
            RunStatus run = lab.awaitRun(runId);
            assertThat(run.runId()).isEqualTo(runId);
            assertThat(run.completion().outcome())
                    .as(run.completion().summary())
                    .isEqualTo(Outcome.PASS);
            assertAcksAreInEvidence(lab.fetchVerifiedResults(runId));
        }
    }

    @Test
    void shouldKeepAcksAndVerdictWhenAllWitnessNodesAreKilled() throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            lab.startNodes();
            String runId = lab.submitVariant("unmodified", TestProfiles.readFewScenarios());
            lab.awaitStage(runId, "load");
            restartWitnesses(lab);

            RunStatus run = lab.awaitRun(runId);
            assertThat(run.completion().outcome())
                    .as(run.completion().summary())
                    .isEqualTo(Outcome.PASS);
            Path output = lab.fetchVerifiedResults(runId);
            assertAcksAreInEvidence(output);

            restartWitnesses(lab);
            for (String name : LabFixture.COORDINATORS) {
                lab.replaceDisk(name);
            }
            assertThat(lab.fetchVerifiedResults(runId).resolve("verdict.json"))
                    .hasSameBinaryContentAs(output.resolve("verdict.json"));
        }
    }

    private static void restartWitnesses(LabFixture lab) throws IOException {
        LabFixture.WITNESSES.forEach(lab::killNode);
        for (String name : LabFixture.WITNESSES) {
            lab.startNode(name);
        }
    }

    private int countArchives(String witness) {
        return directory.resolve(witness, "archives").toFile().list((_, name) -> Sha256.isDigest(name)).length;
    }

    /** Each delivery is recorded at least as often as the engine saw it acked, and at most as often as it was sent. */
    private static void assertAcksAreInEvidence(Path output) throws IOException {
        List<Bundle> mainTasks = Bundle.open(output.resolve("evidence")).listTasks().stream()
                .filter(task -> task.getRun().hasMainDeployment())
                .toList();
        assertThat(mainTasks).isNotEmpty();
        for (Bundle task : mainTasks) {
            assertAcksAreInTask(
                    task,
                    output.resolve(
                            "logs",
                            RunDescription.formatTaskDirectory(task.getRun().findTaskNumber())));
        }
    }

    private static void assertAcksAreInTask(Bundle evidence, Path logDirectory) throws IOException {
        Map<String, Integer> attemptCounts = new HashMap<>();
        for (StreamId stream : evidence.getRun().listStreams()) {
            evidence.readStream(stream, record -> {
                if (record.event() instanceof DeliveryEvent.Attempt attempt) {
                    attemptCounts.merge(attempt.deliveryId(), 1, Integer::sum);
                }
            });
        }
        GroundTruth truth = new GroundTruth(logDirectory, evidence.getPlan());
        Map<String, Integer> sendCounts = sumByDeliveryId(truth.sendCounts);
        assertThat(sumByDeliveryId(truth.ackCounts))
                .isNotEmpty()
                .allSatisfy((deliveryId, ackCount) -> assertThat(attemptCounts.get(deliveryId))
                        .as(deliveryId)
                        .isBetween(ackCount, sendCounts.get(deliveryId)));
    }

    private static Map<String, Integer> sumByDeliveryId(Map<GroundTruth.Request, Integer> requestCounts) {
        Map<String, Integer> sums = new HashMap<>();
        requestCounts.forEach((request, count) -> sums.merge(request.deliveryId(), count, Integer::sum));
        return sums;
    }
}
