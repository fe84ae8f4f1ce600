package dev.effectcert.system;

import static dev.effectcert.system.CommandProcess.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.lab.archive.ArchiveExtractor;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The launcher gives these commands JVM options of their own, which tests within one JVM do not exercise. */
class OfflineLauncherTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "explain out 24, a REPEAT",
        "verify out --allow-unauthenticated, evidence are intact",
        "export out, ClaimEntered"
    })
    void shouldPrintResultAndNoJvmOutput(String arguments, String expectedText) throws Exception {
        ArchiveExtractor.extractArchive(
                Path.of("../harness/cli/src/test/fixtures/0.1.0-fail.tar.gz"),
                directory.resolve("out"),
                Long.MAX_VALUE);

        CommandProcess command = runCommand(directory, arguments, 0);

        assertThat(command.readStdout()).contains(expectedText);
        assertThat(command.readStderr().lines()).allMatch(line -> line.startsWith("effectcert: building"));
    }
}
