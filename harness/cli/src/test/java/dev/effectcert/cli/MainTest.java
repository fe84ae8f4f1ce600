package dev.effectcert.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

class MainTest {
    private final StringWriter stderr = new StringWriter();

    @ParameterizedTest
    @CsvSource({
        "run, Missing required option",
        "rnu, Unmatched argument",
        "run --engine reference --seed many, Invalid value for option",
        "plan --engine absent.yaml, absent.yaml: no such file",
        "selftest --seeds 0, --seeds: must be from 1"
    })
    void shouldExit64OnUsageError(String arguments, String expectedMessage) {
        assertThat(execute(Main.createCommandLine(), arguments.split(" "))).isEqualTo(64);
        assertThat(stderr.toString()).contains(expectedMessage).doesNotContain("\tat ");
    }

    @ParameterizedTest
    @CsvSource({"'workflows: 1, steps: 100', 'workflows: is 1'", "'workflows: 200, steps: 200', 'steps remain for'"})
    void shouldNameProfileFileThatCannotBePlanned(String settings, String expectedMessage, @TempDir Path directory)
            throws IOException {
        Path profile = Files.writeString(directory.resolve("small.yaml"), "{extends: quick, " + settings + "}");

        assertThat(execute(
                        Main.createCommandLine(),
                        "plan",
                        "--engine=../../engines/reference/engine.yaml",
                        "--profile=" + profile))
                .isEqualTo(64);
        assertThat(stderr.toString()).contains(profile + ": profile: ", expectedMessage);
    }

    @Test
    void shouldPrintUsageOfSubcommand() {
        StringWriter stdout = new StringWriter();

        assertThat(execute(Main.createCommandLine("help", "run").setOut(new PrintWriter(stdout)), "help", "run"))
                .isZero();
        assertThat(stdout.toString()).startsWith("Usage: effectcert run");
    }

    @Test
    void shouldExit3OnUnexpectedException() {
        assertThat(executeSubcommand(() -> {
                    throw new IllegalStateException("broken invariant");
                }))
                .isEqualTo(3);
        assertThat(stderr.toString()).contains("internal error", "broken invariant");
    }

    @Test
    void shouldExit3OnError() {
        assertThat(executeSubcommand(() -> {
                    throw new StackOverflowError();
                }))
                .isEqualTo(3);
    }

    @Test
    void shouldKeepControlSequencesOffTerminal() {
        execute(Main.createCommandLine(), "plan", "--engine", "\033[2Jabsent.yaml");

        assertThat(stderr.toString()).contains("?[2Jabsent.yaml");
    }

    @Test
    void shouldExit3WhenStandardOutputIsFull() throws IOException {
        PrintStream originalStdout = System.out;
        try (PrintStream fullDisk = new PrintStream("/dev/full", StandardCharsets.UTF_8)) {
            System.setOut(fullDisk);
            assertThat(executeSubcommand(() -> {
                        System.out.println("{}");
                        return 0;
                    }))
                    .isEqualTo(3);
        } finally {
            System.setOut(originalStdout);
        }
        assertThat(stderr.toString()).contains("cannot write to standard output");
    }

    private int executeSubcommand(Callable<Integer> command) {
        return execute(
                Main.createCommandLine().addSubcommand("test", CommandSpec.wrapWithoutInspection(command)), "test");
    }

    private int execute(CommandLine commandLine, String... arguments) {
        return Main.executeCommand(commandLine.setErr(new PrintWriter(stderr)), arguments);
    }
}
