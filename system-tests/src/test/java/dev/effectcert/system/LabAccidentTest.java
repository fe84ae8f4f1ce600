package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.coordinator.RunFiles;
import dev.effectcert.coordinator.RunProgress;
import dev.effectcert.coordinator.RunResult;
import dev.effectcert.lab.api.Completion;
import dev.effectcert.registry.RunRegistration;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What happens to the lab is never the engine's fault, and hides none of its faults. */
@Tag("long")
class LabAccidentTest {
    private static final String NO_SANDBOX = "isolation: {enabled: false}";
    // The barrierTimeout exceeds every stall of these tests.
    private static final String PROFILE = """
            {extends: quick, races: {widths: {2: 1, 4: 1}},
             windows: {barrierTimeout: 5m, progressTimeout: 5m, drainDeadline: 5m}}""";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final AtomicReference<RunExecution> execution = new AtomicReference<>();

    @Test
    void shouldStartHostsAgainAfterAPartitionBetweenAgents() throws Exception {
        // The host exits if it cannot query its store, and leaves a marker once it has used up its attempts.
        AtomicBoolean isExhausted = new AtomicBoolean();
        Path manifest = copyExample("""
                    try:
                        post_json(f"http://127.0.0.1:{os.environ[STORE_LINK]}/find_expired_workflows", {}, {}, 1)
                    except OSError:
                        if os.environ["EFFECTCERT_INCARNATION"] == "3":
                            write_marker("exhausted")
                        raise
                """);
        TunnelPartition partition = new TunnelPartition();
        try (DaemonLab lab = new DaemonLab(directory, NO_SANDBOX)) {
            lab.relayFirstAgent(partition);
            RunRegistration run = lab.createRegistration("run-1", manifest, PROFILE);

            RunResult result = executeRun(lab, run, manifest, progress -> {
                if (!isExhausted.get() && EngineMarkers.hasMarker(directory, "exhausted")) {
                    isExhausted.set(true);
                    partition.healPartition();
                }
                if (progress.stage().equals("controls")) {
                    execution.get().cancelRun();
                }
            });

            assertThat(isExhausted).isTrue();
            assertThat(result.abortCause()).isNull();
            assertThat(result.verdict().summary()).contains("cancelled");
            assertThat(result.verdict().counts().effects()).isPositive();
        }
        CommandProcess.runCommand(directory, "verify --allow-unauthenticated out", 0);
    }

    @Test
    void shouldBlockAnEngineThatCannotStart() throws Exception {
        Path manifest = copyExample("    sys.exit(9)\n");
        try (DaemonLab lab = new DaemonLab(directory)) {
            Verdict verdict = executeRun(lab, lab.createRegistration("run-1", manifest, PROFILE), manifest, _ -> {})
                    .verdict();

            assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.BLOCKED);
            assertThat(verdict.getResult(Requirement.DELIVERY_WORKS).reason()).isEqualTo(Reason.ENGINE_NOT_STARTED);
        }
    }

    @Test
    void shouldNotBlameTheEngineIfItsBuildVanishesBeforeAStart() throws Exception {
        Path manifest = copyExample("""
                    write_marker("started")
                    while os.path.exists("engine.py"): time.sleep(0.05)
                    sys.exit(9)
                """);
        try (DaemonLab lab = new DaemonLab(directory, NO_SANDBOX)) {
            RunResult result = executeRun(lab, lab.createRegistration("run-1", manifest, PROFILE), manifest, _ -> {
                if (EngineMarkers.hasMarker(directory, "started")) {
                    Uncheck.get(() -> Files.deleteIfExists(manifest.resolveSibling("engine.py")));
                }
            });

            assertThat(result.verdict().outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);
            assertThat(result.abortCause()).contains("\"engine.py\" is missing");
        }
    }

    @Test
    void shouldRerunIfAFileOfTheInstalledBuildIsDeleted() throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            lab.startNodes();
            String runId = lab.submitVariant("unmodified");
            lab.awaitStage(runId, "controls");
            Path library;
            try (Stream<Path> libraries =
                    Files.list(directory.resolve("agent-0/builds/" + runId + "/build/target/lib"))) {
                library = libraries.sorted().findFirst().orElseThrow();
            }

            Files.delete(library);

            Completion completion = await().atMost(LabFixture.TIMEOUT)
                    .until(() -> lab.client.getRun(runId).completion(), found -> found != null);
            assertThat(completion.outcome()).as(completion.summary()).isEqualTo(Outcome.RUNNER_BLOCKED);
            assertThat(completion.abortCause()).contains(library.getFileName() + "\" is missing");
            assertThat(completion.rerunId()).isNotNull();
        }
    }

    @Test
    void shouldFailARunThatIsCancelledAtATakeoverAfterAnUnjustifiedRepeat() throws Exception {
        Path manifest =
                CommandProcess.LAUNCHER.resolveSibling("engines/variants/effectively-once-read-then-write.yaml");
        try (DaemonLab lab = new DaemonLab(directory)) {
            RunRegistration run = lab.createRegistration("run-1", manifest, PROFILE);
            // The races have ended by then.
            try (RunExecution first = createExecution(lab, run, manifest, progress -> {
                if (progress.stage().equals("scenarios")) {
                    throw new IllegalStateException("crash");
                }
            })) {
                assertThatThrownBy(first::executeRun).hasMessage("crash");
            }

            try (RunExecution successor = createExecution(lab, run, manifest, _ -> {})) {
                successor.cancelRun();
                Verdict verdict = successor.executeRun().verdict();

                assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.FAIL);
                assertThat(verdict.getResult(Requirement.EXCLUSIVE_CLAIM).reason())
                        .isEqualTo(Reason.UNJUSTIFIED_REPEAT);
            }
        }
    }

    private RunResult executeRun(DaemonLab lab, RunRegistration run, Path manifest, Consumer<RunProgress> listener)
            throws Exception {
        try (RunExecution created = createExecution(lab, run, manifest, listener)) {
            execution.set(created);
            return created.executeRun();
        }
    }

    private RunExecution createExecution(
            DaemonLab lab, RunRegistration run, Path manifest, Consumer<RunProgress> listener) throws IOException {
        RunFiles files = lab.createFiles(
                manifest.toString(), manifest.getParent(), Files.createDirectories(directory.resolve("out")));
        return lab.createExecution(lab.acquireCoordinator(), run, files, listener);
    }

    /** Returns the manifest of a copy of the Python example, whose hosts first execute {@code prologue}. */
    private Path copyExample(String prologue) throws IOException {
        Path example = CommandProcess.LAUNCHER.resolveSibling("engines/python-example");
        Path build = Files.createDirectory(directory.resolve("build"));
        String header = "def run_host() -> None:\n";
        String source = Files.readString(example.resolve("engine.py"));
        assertThat(source).contains(header);
        Files.writeString(
                build.resolve("engine.py"), source.replace(header, EngineMarkers.PYTHON_FUNCTION + header + prologue));
        return Files.copy(example.resolve("engine.yaml"), build.resolve("engine.yaml"));
    }
}
