package dev.effectcert.lab.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.Closeable;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskMonitorTest {
    @Test
    void shouldReportASyncThatFails(@TempDir Path directory) throws IOException {
        // This device accepts a write and refuses fsync.
        Files.createSymbolicLink(directory.resolve("sync-probe"), Path.of("/dev/null"));

        try (DiskMonitor monitor = new DiskMonitor(directory, Duration.ofMinutes(5), _ -> {})) {
            await().atMost(Duration.ofMinutes(1)).until(() -> !monitor.isHealthy());

            assertThat(monitor.describeHealth(true, "ready", null).state()).isEqualTo("disk-failing");
        }
    }

    @Test
    void shouldReportASyncProbeThatAloneHangs(@TempDir Path directory) throws Exception {
        Path probe = directory.resolve("sync-probe");
        assertThat(new ProcessBuilder("mkfifo", probe.toString()).start().waitFor())
                .isZero();

        DiskMonitor monitor = new DiskMonitor(directory, Duration.ofSeconds(1), _ -> {});
        try {
            await().atMost(Duration.ofMinutes(1))
                    .until(() ->
                            monitor.describeHealth(true, "ready", null).state().equals("disk-hung"));
        } finally {
            // A reader unblocks the probe that the monitor waits for.
            try (Closeable _ = new RandomAccessFile(probe.toFile(), "rw")) {
                monitor.close();
            }
        }
    }

    @Test
    void shouldReportAWriteThatHangs(@TempDir Path directory) throws IOException {
        Path probe = directory.resolve("disk-probe");
        try (DiskMonitor monitor = new DiskMonitor(directory, Duration.ofSeconds(1), _ -> {});
                // After a failure, this unblocks the probe that the monitor waits for.
                Closeable _ = () -> new RandomAccessFile(probe.toFile(), "rw").close()) {
            // Opening a FIFO for writing blocks until it has a reader.
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> new ProcessBuilder("mkfifo", probe.toString())
                                            .start()
                                            .waitFor()
                                    != 0
                            && monitor.describeHealth(true, "ready", null)
                                    .state()
                                    .equals("disk-hung")
                            && Files.readAttributes(probe, BasicFileAttributes.class)
                                    .isOther());

            assertThat(monitor.isHealthy()).isFalse();
            try (InputStream reader = new FileInputStream(probe.toFile())) {
                assertThat(reader.read()).isZero();
            }
            await().atMost(Duration.ofMinutes(1)).until(monitor::isHealthy);
        }
    }
}
