package dev.effectcert.supervisor.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both ways to start a child must give the same result. */
class ChildProcessTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldPassArgumentsEnvironmentAndDirectory(boolean usesProcessBuilder) throws IOException {
        ChildProcess child =
                startScript(usesProcessBuilder, "echo \"$$ $NAME ${HOME:-unset}\"; pwd -P >&2; /bin/cat; exit 200");

        assertThat(readOutput(child))
                .containsExactly(
                        child.pid() + " a=b c unset", directory.toRealPath().toString());
        assertThat(child.exitCode().join()).isEqualTo(200);
        assertThat(child.isAlive()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldReportAFatalSignal(boolean usesProcessBuilder) throws IOException {
        ChildProcess child = startScript(usesProcessBuilder, "kill -TERM $$; echo survived");

        assertThat(readOutput(child)).isEmpty();
        assertThat(child.exitCode().join()).isEqualTo(143);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldInheritNoDescriptorAndNoBlockedSignal(boolean usesProcessBuilder) throws IOException {
        try (InputStream _ = Files.newInputStream(Files.createFile(directory.resolve("open")))) {
            // The last descriptor is that of the listed directory.
            assertThat(readOutput(startChild(usesProcessBuilder, List.of("ls", "/proc/self/fd"), directory)))
                    .containsExactly("0", "1", "2", "3");
        }
        assertThat(readOutput(startChild(usesProcessBuilder, List.of("cat", "/proc/self/status"), directory)))
                .contains("SigBlk:\t0000000000000000");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldNameAMissingDirectory(boolean usesProcessBuilder) {
        Path missingDirectory = directory.resolve("missing");

        assertThatIOException()
                .isThrownBy(() -> startChild(usesProcessBuilder, List.of("true"), missingDirectory))
                .withMessageContainingAll(missingDirectory.toString(), "No such file or directory");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRefuseANullCharacter(boolean usesProcessBuilder) {
        assertThatIOException()
                .isThrownBy(() -> startScript(usesProcessBuilder, "true\0false"))
                .withMessageContaining("null character");
    }

    private ChildProcess startScript(boolean usesProcessBuilder, String script) throws IOException {
        return startChild(usesProcessBuilder, List.of("sh", "-c", script), directory);
    }

    private static ChildProcess startChild(boolean usesProcessBuilder, List<String> command, Path workingDirectory)
            throws IOException {
        Map<String, String> environment = Map.of("NAME", "a=b c");
        return usesProcessBuilder
                ? ChildProcess.startWithProcessBuilder(command, environment, workingDirectory)
                : ChildProcess.start(command, environment, workingDirectory);
    }

    private static List<String> readOutput(ChildProcess child) throws IOException {
        try (InputStream output = child.output()) {
            return new String(output.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
        }
    }
}
