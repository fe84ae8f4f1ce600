package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.protocol.Sha256;
import dev.effectcert.verdict.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The witness's streams are the only copy of a published run's evidence, and every download is assembled from them. */
@Tag("long")
class LabEvidenceFaultTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldServeIdenticalFilesAfterEachFailureThatFollowsPublication() throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            lab.startNodes();
            String runId = lab.submitVariant("unmodified");

            // The paused agent withholds its logs, which keeps the published run from finishing.
            lab.awaitStage(runId, "judging");
            lab.signalNode("STOP", LabFixture.AGENT);
            lab.replaceDisk(lab.awaitStage(runId, "reporting"));
            lab.signalNode("CONT", LabFixture.AGENT);
            assertThat(lab.awaitRun(runId).completion().outcome()).isEqualTo(Outcome.PASS);
            Map<Path, String> expectedDigests = digestFiles(lab.fetchVerifiedResults(runId));

            corruptStreams("witness-0");
            assertThat(fetchWithoutCache(lab, runId)).isEqualTo(expectedDigests);

            lab.killNode("witness-0");
            assertThat(fetchWithoutCache(lab, runId)).isEqualTo(expectedDigests);
        }
    }

    private static Map<Path, String> fetchWithoutCache(LabFixture lab, String runId) throws Exception {
        lab.replaceDisk(lab.client.getLab().coordinator());
        return digestFiles(lab.fetchVerifiedResults(runId));
    }

    private void corruptStreams(String witness) throws IOException {
        List<Path> streams = listFiles(directory.resolve(witness, "evidence")).stream()
                .filter(file -> file.toString().endsWith(".stream"))
                .toList();
        assertThat(streams).isNotEmpty();
        for (Path stream : streams) {
            byte[] content = Files.readAllBytes(stream);
            content[content.length / 2] ^= 1;
            Files.write(stream, content);
        }
    }

    private static Map<Path, String> digestFiles(Path root) throws IOException {
        Map<Path, String> digests = new TreeMap<>();
        for (Path file : listFiles(root)) {
            digests.put(root.relativize(file), Sha256.digestFile(file));
        }
        return digests;
    }

    private static List<Path> listFiles(Path root) throws IOException {
        try (Stream<Path> files = Files.walk(root)) {
            return files.filter(Files::isRegularFile).toList();
        }
    }
}
