package dev.effectcert.registry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.transport.Address;
import dev.effectcert.transport.JsonServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs member 0 in this JVM, whose flight recorder lists every fsync. */
class DurabilityTest {
    @Test
    void shouldSyncLoadedSegmentsAndTheDirectoryEntryOfANewOne(@TempDir Path directory) throws IOException {
        List<RecordedEvent> syncs = new CopyOnWriteArrayList<>();
        try (ProcessCluster cluster = new ProcessCluster(directory.toRealPath());
                RecordingStream recording = new RecordingStream()) {
            long epoch = cluster.client
                    .acquireEpoch(cluster.client.getLease(), "first-marker")
                    .epoch();
            cluster.awaitLogged("first-marker", 0, 1, 2);
            cluster.killMembers(0);
            List<Path> loadedSegments = cluster.listFiles(0, "log_.*");

            recording.enable("jdk.FileForce").withoutThreshold();
            recording.setReuse(false);
            recording.onEvent("jdk.FileForce", syncs::add);
            recording.startAsync();
            List<Address> members = cluster.members;
            try (JsonServer server = new JsonServer(cluster.vertx, cluster.credentials, members.getFirst());
                    var _ = RegistryMember.start(
                            cluster.vertx, cluster.credentials, server, members, 0, cluster.getDisk(0))) {
                server.start();
                // These exceed one segment.
                for (int version = 0; version < 6; version++) {
                    cluster.client.putDocument(epoch, "key", version, "x".repeat(200_000));
                }
                cluster.client.putDocument(epoch, "last-marker", 0, "");
                cluster.awaitLogged("last-marker", 0);
            }
            recording.stop();

            Path newSegment = cluster.listFiles(0, "log_inprogress_.*").getFirst();
            assertThat(loadedSegments).isNotEmpty().doesNotContain(newSegment);
            assertThat(syncs.stream()
                            .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                            .map(sync -> Path.of(sync.getString("path"))))
                    .containsAll(loadedSegments)
                    .containsSubsequence(loadedSegments.getLast(), cluster.getDisk(0))
                    .containsSubsequence(newSegment, newSegment.getParent(), newSegment);
        }
    }
}
