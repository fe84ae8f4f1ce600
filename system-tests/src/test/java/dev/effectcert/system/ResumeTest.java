package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.bundle.Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class ResumeTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldContinueAnInterruptedRunAndKeepItsSealedTasks() throws Exception {
        String command = "run --engine reference --output out "
                + TestProfiles.writeProfile(directory, TestProfiles.readShortLoad());
        Path output = directory.resolve("out");
        try (CommandProcess first = CommandProcess.startCommand(directory, command + " --seed 3")) {
            first.awaitStage("hosts");
            CommandProcess.sendSignal("STOP", first.getHandle());
            assertThat(CommandProcess.runCommand(directory, command, 64).readStderr())
                    .contains("is in use by another command");
        }
        assertThat(CommandProcess.runCommand(directory, command + " --seed 4", 64)
                        .readStderr())
                .contains("holds an interrupted run with another seed");
        // The second command cannot write this file, so it cannot finish before it is killed.
        Path obstacle = Files.createDirectories(output.resolve("junit.xml/occupied"));
        try (CommandProcess second = CommandProcess.startCommand(directory, command)) {
            second.awaitStage("judging");
        }
        PathUtils.deleteDirectory(obstacle.getParent());

        CommandProcess third = CommandProcess.runCommand(directory, command, 0);

        assertThat(third.readStderr())
                .contains("Resuming engine reference", "seed 3")
                .doesNotContain("s controls ");
        List<Bundle> tasks = Bundle.open(output.resolve("evidence")).listTasks();
        assertThat(tasks)
                .filteredOn(task -> task.getRun().hasMainDeployment())
                .extracting(task -> task.listCompleteSeals().isEmpty())
                .containsExactly(true, false);
        assertThat(output.resolve("lab")).doesNotExist();
        CommandProcess.runCommand(directory, "verify out --allow-unauthenticated", 0);
        assertThat(CommandProcess.runCommand(directory, command, 64).readStderr())
                .contains("not an empty directory");
    }
}
