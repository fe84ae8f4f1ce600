package dev.effectcert.system;

import static dev.effectcert.system.CommandProcess.sendSignal;
import static dev.effectcert.system.CommandProcess.startCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.plan.Profiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProcessCleanupTest {
    @ParameterizedTest
    @CsvSource({"INT, 130", "KILL, 137"})
    void shouldLeaveNoProcessEvenIfPaused(String signal, int expectedExitCode, @TempDir Path directory)
            throws Exception {
        List<ProcessHandle> descendants = new ArrayList<>();
        try (CommandProcess run = startCommand(directory, "run --engine reference --profile quick --output out")) {
            run.awaitStage("controls");
            descendants.addAll(run.listDescendants());
            ProcessHandle agent = run.findNode("agent-0");
            List<ProcessHandle> engineProcesses = agent.children()
                    .filter(child -> child.info().command().orElse("").endsWith("/java"))
                    .toList();
            assertThat(engineProcesses)
                    .hasSizeGreaterThan(Profiles.load(Profiles.QUICK).hosts());
            sendSignal("STOP", agent);
            sendSignal("STOP", run.findNode("witness-1"));
            for (ProcessHandle process : engineProcesses) {
                sendSignal("STOP", process);
            }

            sendSignal(signal, run.getHandle());

            run.assertExitCode(expectedExitCode);
            CommandProcess.awaitTermination(descendants);
            assertThat(directory.resolve("out/verdict.json")).doesNotExist();
        } finally {
            descendants.forEach(ProcessHandle::destroyForcibly);
        }
    }
}
