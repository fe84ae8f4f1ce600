package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("images")
class ImageBuildTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldPassAnEngineWhoseRuntimeIsOnlyInItsImage() throws Exception {
        String script = CommandProcess.LAUNCHER
                .resolveSibling("scripts/pack-reference-image")
                .toString();
        try (CommandProcess packer = new CommandProcess(directory, List.of(script, "build"))) {
            packer.assertExitCode(0);
        }

        try (LabFixture lab = new LabFixture(directory)) {
            lab.startNodes();
            CommandProcess submit = CommandProcess.runCommand(
                    directory,
                    "submit --engine build --seed 1 --wait --lab credentials/clients/red.yaml "
                            + TestProfiles.writeProfile(directory, TestProfiles.readShortLoad()),
                    0);

            assertThat(submit.readStderr()).contains("The build has 2 files", "  image.tar\n");
        }
    }
}
