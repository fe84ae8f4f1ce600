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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProcessorWaitMeterTest {
    private static final String SLEEPING = formatStat("S", 0, 0, 0);

    @TempDir
    private Path directory;

    @Test
    void shouldMeasureTheLongestWaitOfOneThread() throws IOException {
        writeThread("1/task/1", SLEEPING, 500);
        writeThread("1/task/2", SLEEPING, 9000);
        writeThread("3/task/3", SLEEPING, 100);
        Path exitedThread = writeThread("3/task/4", SLEEPING, 100);
        ProcessorWaitMeter meter = createMeter();
        assertThat(meter.getAsLong()).isZero();

        writeThread("1/task/2", SLEEPING, 9300);
        writeThread("3/task/3", SLEEPING, 800);
        Files.delete(exitedThread);

        assertThat(meter.getAsLong()).isEqualTo(700);
    }

    /** The hypervisor takes 10 ms from processor 0, and 30 ms from processor 1. */
    @ParameterizedTest
    @CsvSource({"R, 0, 10", "R, 1, 30", "S, 1, 0", "T, 1, 0"})
    void shouldCountStolenTimeOnlyOnTheProcessorOfARunnableThread(String state, int processor, long expectedMs)
            throws IOException {
        writeThread("1/task/1", formatStat(state, 0, processor, 0), 500);
        writeSteals(70, 10);
        ProcessorWaitMeter meter = createMeter();

        writeSteals(71, 13);

        assertThat(Duration.ofNanos(meter.getAsLong())).hasMillis(expectedMs);
    }

    @ParameterizedTest
    @CsvSource({"5, 0, 700", "6, 0, 0", "5, 5, 0"})
    void shouldIgnoreAThreadOfLowerPriorityThanTheAgent(int nice, int policy, long expectedNs) throws IOException {
        writeThread("self", formatStat("R", 5, 0, 0), 0);
        String stat = formatStat("R", nice, 0, policy);
        writeThread("1/task/1", stat, 100);
        ProcessorWaitMeter meter = createMeter();

        writeThread("1/task/1", stat, 800);

        assertThat(meter.getAsLong()).isEqualTo(expectedNs);
    }

    @Test
    void shouldReadTheWaitsOfRealProcessesThatShareAProcessor() throws IOException {
        String processor =
                Files.readString(Path.of("/proc/self/status")).replaceAll("(?s).*Cpus_allowed_list:\\s*(\\d+).*", "$1");
        ProcessBuilder loop = new ProcessBuilder("taskset", "-c", processor, "sh", "-c", "while :; do :; done");
        List<Process> processes = List.of(loop.start(), loop.start());
        try {
            ProcessorWaitMeter meter = new ProcessorWaitMeter(
                    List.of(Path.of("/proc/" + processes.getFirst().pid())));

            await().atMost(Duration.ofMinutes(1))
                    .until(() -> meter.getAsLong() > Duration.ofMillis(50).toNanos());
        } finally {
            processes.forEach(Process::destroyForcibly);
        }
    }

    private ProcessorWaitMeter createMeter() {
        return new ProcessorWaitMeter(
                List.of(directory.resolve("1"), directory.resolve("3"), directory.resolve("5")), directory);
    }

    private static String formatStat(String state, int nice, int processor, int policy) {
        return "1 (a) b) %s%s %s%s %s 0 %s 0 0\n"
                .formatted(state, " 7".repeat(15), nice, " 7".repeat(19), processor, policy);
    }

    private Path writeThread(String path, String stat, long waitNs) throws IOException {
        Path thread = Files.createDirectories(directory.resolve(path));
        Files.writeString(thread.resolve("stat"), stat);
        return Files.writeString(thread.resolve("schedstat"), "77 " + waitNs + " 5\n");
    }

    private void writeSteals(long firstTicks, long secondTicks) throws IOException {
        Files.write(
                directory.resolve("stat"),
                List.of(
                        "cpu  2 4 6 8 10 12 14 " + (firstTicks + secondTicks) + " 0 0",
                        "cpu0 1 2 3 4 5 6 7 " + firstTicks + " 0 0",
                        "cpu1 1 2 3 4 5 6 7 " + secondTicks + " 0 0",
                        "ctxt 1"));
    }
}
