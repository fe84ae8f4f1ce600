package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.coordinator.RunFiles;
import dev.effectcert.registry.RunRegistration;
import dev.effectcert.transport.Address;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A successor has no copy of the evidence, and reaches the registry but none of the streams. */
@Timeout(900)
@Tag("long")
class ShardOutageTest {
    private static final Path MANIFEST =
            CommandProcess.LAUNCHER.resolveSibling("engines/variants/read-then-write-claim.yaml");

    private final AtomicBoolean isShardReachable = new AtomicBoolean();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @ParameterizedTest
    @CsvSource({"true, PT10S, FAIL", "false, PT0.2S, RUNNER_BLOCKED"})
    void shouldWaitForAnUnreachableShardWithinTheBound(
            boolean shardReturns, Duration outageTimeout, Outcome expectedOutcome) throws Exception {
        try (DaemonLab lab = new DaemonLab(directory)) {
            RunRegistration run = lab.createRegistration(
                    "run-1", MANIFEST, TestProfiles.readShortLoad("parallel-branches") + DaemonLab.NARROW_RACES);
            try (RunExecution first =
                    lab.createExecution(lab.acquireCoordinator(), run, createFiles(lab, "first"), progress -> {
                        if (progress.stage().equals("publishing")) {
                            throw new IllegalStateException("crash");
                        }
                    })) {
                assertThatThrownBy(first::executeRun).hasMessage("crash");
            }

            try (RunExecution successor = lab.createExecution(
                    lab.acquireCoordinator(outageTimeout), run, createLabFiles(lab, shardReturns), _ -> {})) {
                Verdict verdict = successor.executeRun().verdict();

                assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(expectedOutcome);
            }
        }
    }

    /** If {@code shardReturns}, it does so once the run has reported its outage as a problem. */
    private RunFiles createLabFiles(DaemonLab lab, boolean shardReturns) throws IOException {
        RunFiles local = createFiles(lab, "successor");
        List<Address> relays = lab.relayWitnesses(isShardReachable::get);
        return (RunFiles) Proxy.newProxyInstance(
                RunFiles.class.getClassLoader(), new Class<?>[] {RunFiles.class}, (_, method, arguments) -> {
                    if (method.getName().equals("recordProblem") && !arguments[0].equals(Optional.empty())) {
                        isShardReachable.set(shardReturns);
                    }
                    return switch (method.getName()) {
                        case "isInLab" -> true;
                        case "resolveShards" -> List.of(relays);
                        default -> method.invoke(local, arguments);
                    };
                });
    }

    private RunFiles createFiles(DaemonLab lab, String name) throws IOException {
        return lab.createFiles(
                MANIFEST.toString(), MANIFEST.getParent(), Files.createDirectory(directory.resolve(name)));
    }
}
