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
    @CsvSource({"effectively-once-rare-rerun, PASS", "effectively-once, FAIL"})
    void shouldGiveNoWrongOutcomeWithSlowHealthChecksALongPollAndAPausedAgent(String variant, Outcome wrongOutcome)
            throws Exception {
        try (CommandProcess copy =
                startScript("copy-variant " + variant + " engine VARIANT_HEALTH_DELAY_MS=300 VARIANT_LONG_POLL=true")) {
            copy.assertExitCode(0);
        }
        try (CommandProcess run =
                startScript("run-with-pauses agent-0 4 1 0.3 --profile quick --seed 1 --output out --engine engine")) {
            run.getHandle().onExit().get(5, TimeUnit.MINUTES);
        }

        Path output = directory.resolve("out");
        RunEvidence evidence = new RunEvidence(output);
        assertThat(evidence.listEvents(AgentStalled.class, _ -> true)).isNotEmpty();
        assertThat(evidence.readCells()
                        .getFirst()
                        .listEvents(
                                RequestsProfiled.class,
                                profile -> profile.waitingShapes().contains("AWAITCANCELLATION")))
                .isNotEmpty();
        assertThat(CommandProcess.readVerdict(output).outcome()).isNotEqualTo(wrongOutcome);
        GroundTruthComparison.assertMatchesGroundTruth(output);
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
