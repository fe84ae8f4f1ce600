package dev.effectcert.system;

import static dev.effectcert.system.CommandProcess.readVerdict;
import static dev.effectcert.system.CommandProcess.runCommand;
import static dev.effectcert.system.CommandProcess.startCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * The subclasses run the configurations in docs/real-engines.md. Each of the longest runs has its own subclass, because JUnit
 * starts a second test of a class only once a thread is idle.
 */
@Tag("adapters")
abstract class AbstractAdapterTest {
    private static final Path ENGINES = CommandProcess.LAUNCHER.resolveSibling("engines");
    /** Quartz and Temporal complete only tens of steps a second. */
    private static final Duration RUN_TIMEOUT = Duration.ofMinutes(15);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    final void assertVerdict(String manifest, Outcome outcome, Requirement requirement, Reason reason)
            throws Exception {
        assertVerdict(manifest, TestProfiles.QUICK, outcome, requirement, reason);
    }

    final void assertVerdict(
            String manifest, String profileYaml, Outcome outcome, Requirement requirement, Reason reason)
            throws Exception {
        Verdict verdict = runAdapter(manifest, profileYaml);

        assertThat(verdict.outcome())
                .as("the outcome of %s", verdict.requirements())
                .isEqualTo(outcome);
        assertThat(verdict.getResult(requirement).reason()).isEqualTo(reason);
    }

    /** Runs {@code manifest} into the directory {@code out}, and checks the exit code and the signed output against the verdict. */
    final Verdict runAdapter(String manifest, String profileYaml) throws Exception {
        Files.createSymbolicLink(directory.resolve("engines"), ENGINES);

        try (CommandProcess run = startCommand(
                directory,
                "run %s --seed 1 --output out --engine engines/%s"
                        .formatted(TestProfiles.writeProfile(directory, profileYaml), manifest))) {
            run.getHandle().onExit().get(RUN_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            assertThat(directory.resolve("out/verdict.json"))
                    .as("%s", run.readStderr())
                    .exists();
            Verdict verdict = readVerdict(directory.resolve("out"));
            run.assertExitCode(verdict.outcome().getExitCode());
            runCommand(directory, "verify out --allow-unauthenticated", 0);
            return verdict;
        }
    }

    /** Asserts that {@code manifest} is its directory's {@code engine.yaml} with {@code replacement} for {@code setting}. */
    static void assertOnlyDifference(String manifest, String setting, String replacement) throws IOException {
        Path manifestFile = ENGINES.resolve(manifest);
        String baseManifest = Files.readString(manifestFile.resolveSibling("engine.yaml"));

        assertThat(Files.readString(manifestFile))
                .isNotEqualTo(baseManifest)
                .isEqualTo(baseManifest.replace(setting, replacement));
    }
}
