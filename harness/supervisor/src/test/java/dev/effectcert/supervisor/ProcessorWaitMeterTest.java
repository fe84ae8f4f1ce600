package dev.effectcert.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessorWaitMeterTest {
    @TempDir
    private Path directory;

    @Test
    void shouldAddTheLongestWaitOfOneThreadAndTheMostStolenTimeOfOneProcessor() throws IOException {
        writeThread("1/task/1", 500);
        writeThread("1/task/2", 9000);
        writeThread("3/task/3", 100);
        Path exitedThread = writeThread("3/task/4", 100);
        ProcessorWaitMeter meter = new ProcessorWaitMeter(
                List.of(directory.resolve("1"), directory.resolve("3"), directory.resolve("5")), writeSteals(70, 10));
        assertThat(meter.getAsLong()).isZero();

        writeThread("1/task/2", 9300);
        writeThread("3/task/3", 800);
        Files.delete(exitedThread);
        assertThat(meter.getAsLong()).isEqualTo(700);

        writeSteals(71, 13);
        assertThat(meter.getAsLong()).isEqualTo(700 + Duration.ofMillis(30).toNanos());
    }

    @Test
    void shouldReadTheWaitsOfRealProcessesThatShareAProcessor() throws IOException {
        String processor =
                Files.readString(Path.of("/proc/self/status")).replaceAll("(?s).*Cpus_allowed_list:\\s*(\\d+).*", "$1");
        ProcessBuilder loop = new ProcessBuilder("taskset", "-c", processor, "sh", "-c", "while :; do :; done");
        List<Process> processes = List.of(loop.start(), loop.start());
        try {
            ProcessorWaitMeter meter = new ProcessorWaitMeter(
                    List.of(Path.of("/proc/" + processes.getFirst().pid())), directory.resolve("absent"));

            await().atMost(Duration.ofMinutes(1))
                    .until(() -> meter.getAsLong() > Duration.ofMillis(50).toNanos());
        } finally {
            processes.forEach(Process::destroyForcibly);
        }
    }

    private Path writeThread(String path, long waitNs) throws IOException {
        return Files.writeString(
                Files.createDirectories(directory.resolve(path)).resolve("schedstat"), "77 " + waitNs + " 5\n");
    }

    private Path writeSteals(long firstTicks, long secondTicks) throws IOException {
        return Files.write(
                directory.resolve("stat"),
                List.of(
                        "cpu  2 4 6 8 10 12 14 " + (firstTicks + secondTicks) + " 0 0",
                        "cpu0 1 2 3 4 5 6 7 " + firstTicks + " 0 0",
                        "cpu1 1 2 3 4 5 6 7 " + secondTicks + " 0 0",
                        "ctxt 1"));
    }
}
