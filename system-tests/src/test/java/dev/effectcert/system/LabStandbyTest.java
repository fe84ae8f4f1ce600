package dev.effectcert.system;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class LabStandbyTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldDeleteExpiredDownloadsWhileNotActive() throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            // Without witnesses it never becomes active.
            lab.startNode("coordinator-0");
            LabFixture.waitUntil(
                    "the coordinator listens",
                    () -> lab.getNode("coordinator-0").readStderr().contains("serves the API"));
            Path cache = Files.createDirectories(directory.resolve("coordinator-0/scratch/cache"));
            Path download = Files.createFile(cache.resolve("download"));

            Files.setLastModifiedTime(download, FileTime.fromMillis(0));

            LabFixture.waitUntil("the download is deleted", () -> Files.notExists(download));
        }
    }
}
