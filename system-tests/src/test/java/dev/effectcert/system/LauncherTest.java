package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LauncherTest {
    private static final String LAUNCHER = CommandProcess.LAUNCHER.toString();
    private static final String MANIFEST = """
            name: prints-environment
            guarantee: exactly-once
            files: [.]
            timings: {recoveryDeadline: 2s, ackTimeout: 1s, redeliveryHorizon: 2s}
            host:
              command: [sh, -c, "printenv PASSWORD | od -An -tx1; exit 7"]
              environment: {PASSWORD: pässword}
            """;

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"-XX:+NoSuchOption, Unrecognized VM option", "-Xmx1k, Too small maximum heap"})
    void shouldExit3WhenJvmCannotStart(String jvmOption, String expectedMessage) throws Exception {
        List<String> command =
                List.of("EFFECTCERT_JAVA_OPTIONS=" + jvmOption, LAUNCHER, "run", "--engine", "reference");

        try (CommandProcess run = new CommandProcess(directory, command)) {
            run.assertExitCode(3);
            assertThat(run.readStderr()).contains(expectedMessage);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"LANG=", "LANG=C", "LC_ALL=C", "LC_TIME=xx_XX.UTF-8"})
    void shouldUseUtf8InAnyLocale(String localeVariable) throws Exception {
        Path build = Files.createDirectory(directory.resolve("build"));
        Files.writeString(build.resolve("engine.yaml"), MANIFEST);
        // The URI gives the name's bytes, whatever the locale of this JVM.
        Files.createFile(Path.of(URI.create(build.toUri() + "caf%C3%A9.txt")));
        List<String> command = List.of(localeVariable, LAUNCHER, "run", "--engine=build", "--profile=quick");

        try (CommandProcess run = new CommandProcess(directory, command)) {
            run.assertExitCode(2);
            assertThat(run.readStdout()).contains("70 c3 a4 73 73 77 6f 72 64");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"--engine=~/build", "--engine ~/build", "--engine=~/build --profile=~/small.yaml"})
    void shouldExpandLeadingTilde(String options) throws Exception {
        Path home = directory.resolve("home & away");
        Files.writeString(Files.createDirectories(home.resolve("build")).resolve("engine.yaml"), MANIFEST);
        Files.writeString(home.resolve("small.yaml"), "extends: quick");
        List<String> command = new ArrayList<>(List.of("HOME=" + home, LAUNCHER, "plan"));
        command.addAll(List.of(options.split(" ")));

        try (CommandProcess plan = new CommandProcess(directory, command)) {
            plan.assertExitCode(0);
        }
    }

    @Test
    void shouldRandomizeTheAddressOfADaemonsClassMetadata() throws Exception {
        List<String> command = List.of("EFFECTCERT_JAVA_OPTIONS=-XX:+PrintFlagsFinal", LAUNCHER, "agent", "--help");
        try (CommandProcess agent = new CommandProcess(directory, command)) {
            agent.assertExitCode(0);
            assertThat(agent.readStderr()).containsPattern("ArchiveRelocationMode += 1 ");
        }
    }

    @Test
    void shouldRefusePlanOfBuildWithMissingFile() throws Exception {
        Path manifestFile = Files.copy(
                CommandProcess.LAUNCHER.resolveSibling("engines/reference/engine.yaml"),
                directory.resolve("engine.yaml"));

        try (CommandProcess plan =
                new CommandProcess(directory, List.of(LAUNCHER, "plan", "--engine", manifestFile.toString()))) {
            plan.assertExitCode(64);
            assertThat(plan.readStderr()).contains("files: \"jvm.args\" does not exist");
        }
    }
}
