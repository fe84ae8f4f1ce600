package dev.effectcert.supervisor.clock;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ProcessClocksTest {
    /** Uses both kinds of timed wait that libfaketime can break, and prints how its clocks have moved. */
    private static final String SCRIPT = """
            import select, threading, time
            wall, monotonic = time.time(), time.monotonic()
            time.sleep(0.01)
            threading.Event().wait(0.01)
            print("ready", flush=True)
            while abs(time.time() - wall) < 3000:
                select.select([], [], [], 0.01)
            print(round((time.time() - wall) / 3600), time.monotonic() - monotonic > 3000)
            """;

    @TempDir
    Path directory;

    private final List<Process> processes = new ArrayList<>();

    @AfterEach
    void killProcesses() {
        processes.forEach(Process::destroyForcibly);
    }

    @ParameterizedTest
    @CsvSource({"false, 24, 24 False", "false, -1, -1 False", "true, 24, 24 True"})
    void shouldShiftTheClocksOfItsModeAndProveIt(boolean shiftsMonotonic, int offsetHours, String expectedOutput)
            throws IOException {
        ProcessClocks clocks = openClocks(shiftsMonotonic);
        ProcessBuilder builder = new ProcessBuilder("python3", "-c", SCRIPT);
        clocks.extendEnvironment("host", builder.environment());
        Process process = startScript(builder);
        assertThat(clocks.lacksLibrary(Path.of("/proc/" + process.pid()))).isFalse();

        clocks.setOffset("host", Duration.ofHours(offsetHours));

        assertThat(process.inputReader(UTF_8).readLine()).isEqualTo(expectedOutput);
        assertThat(clocks.hasSeenOffset("host")).isTrue();
    }

    @Test
    void shouldProveNothingForAProcessWithoutTheLibrary() throws IOException {
        ProcessClocks clocks = openClocks(/* shiftsMonotonic= */ false);
        clocks.setOffset("host", Duration.ofDays(1));

        Process process = startScript(new ProcessBuilder("python3", "-c", SCRIPT));

        assertThat(clocks.lacksLibrary(Path.of("/proc/" + process.pid()))).isTrue();
        assertThat(clocks.hasSeenOffset("host")).isFalse();
    }

    @Test
    void shouldRequireNoGlibcThatHasMergedItsLibraries() throws IOException {
        var _ = openClocks(/* shiftsMonotonic= */ false);

        Process ldd = new ProcessBuilder(
                        "ldd",
                        "--verbose",
                        "--function-relocs",
                        directory.resolve("libfaketime.so").toString())
                .redirectErrorStream(true)
                .start();

        String output = new String(ldd.getInputStream().readAllBytes(), UTF_8);
        assertThat(output).doesNotContain("undefined symbol");
        // The requirements of its own dependencies follow.
        assertThat(output.split("libfaketime.so:\n", -1)[1].split(":\n", -1)[0])
                .contains("libc.so.6 (GLIBC_")
                .doesNotContain("GLIBC_2.32", "GLIBC_2.34");
    }

    private ProcessClocks openClocks(boolean shiftsMonotonic) {
        assumeTrue(Libfaketime.findLibrary().isPresent(), "libfaketime is not installed");
        return new ProcessClocks(Libfaketime.findLibrary().orElseThrow(), directory, directory, shiftsMonotonic);
    }

    private Process startScript(ProcessBuilder builder) throws IOException {
        processes.add(builder.redirectErrorStream(true).start());
        assertThat(processes.getLast().inputReader(UTF_8).readLine()).isEqualTo("ready");
        return processes.getLast();
    }
}
