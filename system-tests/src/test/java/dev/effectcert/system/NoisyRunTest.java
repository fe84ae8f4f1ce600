package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.HostEvent.RequestsProfiled;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.verdict.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NoisyRunTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @ParameterizedTest
    @CsvSource({"effectively-once-rare-rerun, FAIL", "effectively-once, PASS"})
    void shouldDecideWithSlowHealthChecksAndALongPoll(String variant, Outcome expected) throws Exception {
        assertThat(runWithNoise(variant, 0)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"effectively-once-rare-rerun, FAIL", "effectively-once, PASS"})
    void shouldDecideOrBlameTheLabIfTheAgentIsAlsoPaused(String variant, Outcome expected) throws Exception {
        assertThat(runWithNoise(variant, 4)).isIn(expected, Outcome.RUNNER_BLOCKED);
        assertThat(new RunEvidence(directory.resolve("out")).listEvents(AgentStalled.class, _ -> true))
                .isNotEmpty();
    }

    private Outcome runWithNoise(String variant, int pauseCount) throws Exception {
        try (CommandProcess copy =
                startScript("copy-variant " + variant + " engine VARIANT_HEALTH_DELAY_MS=300 VARIANT_LONG_POLL=true")) {
            copy.assertExitCode(0);
        }
        try (CommandProcess run =
                startScript("run-with-pauses agent-0 " + pauseCount + " 1 0.3 --seed 1 --output out --engine engine "
                        + TestProfiles.writeProfile(directory, TestProfiles.readFewScenarios()))) {
            run.getHandle().onExit().get(5, TimeUnit.MINUTES);
        }

        Path output = directory.resolve("out");
        assertThat(new RunEvidence(output)
                        .readCells()
                        .getFirst()
                        .listEvents(
                                RequestsProfiled.class,
                                profile -> profile.waitingShapes().contains("AWAITCANCELLATION")))
                .isNotEmpty();
        GroundTruthComparison.assertMatchesGroundTruth(output);
        return CommandProcess.readVerdict(output).outcome();
    }

    private CommandProcess startScript(String commandLine) throws IOException {
        List<String> command = new ArrayList<>(List.of(commandLine.split(" ")));
        command.set(
                0,
                CommandProcess.LAUNCHER
                        .resolveSibling("scripts/" + command.getFirst())
                        .toString());
        return new CommandProcess(directory, command);
    }
}
