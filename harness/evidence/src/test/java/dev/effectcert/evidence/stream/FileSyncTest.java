package dev.effectcert.evidence.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSyncTest {
    @Test
    void shouldSyncTheParentOfEachCreatedDirectory(@TempDir Path directory) throws IOException {
        List<Path> syncedPaths = new CopyOnWriteArrayList<>();
        try (RecordingStream recording = new RecordingStream()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.onEvent("jdk.FileForce", event -> syncedPaths.add(Path.of(event.getString("path"))));
            recording.startAsync();
            FileSync.createDirectories(directory.resolve("outer", "inner"));
            recording.stop();
        }
        assertThat(directory.resolve("outer", "inner")).isDirectory();
        assertThat(syncedPaths).containsSubsequence(directory, directory.resolve("outer"));
    }
}
