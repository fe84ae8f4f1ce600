package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replays an experiment on the Python example, with services that hang in the quiet phase. Afterwards its hosts run a step again. */
@Tag("long")
class HungServiceTest {
    private static final Path EXAMPLE = Path.of("../engines/python-example");

    private static final Experiment SUBMISSION = new Experiment(
            WorkflowShape.TWO_STEPS,
            Precondition.NONE,
            List.of(new Injection(Point.COMPLETION, ActionKind.SUBMIT_AGAIN, Release.AT_ONCE)));
    /** A cell awaits late records of stalls for two stall thresholds, before its window begins. */
    private static final Duration WINDOW_DELAY = Duration.ofSeconds(1);

    /** The quiet window is 10 s. */
    private static final String DEFECT = """
            import subprocess
            serve_original, run_original_body = serve_json, run_step_body
            hang_lock, last_step = Lock(), []

            def serve_json(route_request):
                def route_after_hang(path, body):
                    # A request during the window would end the engine's idleness, which this defect needs.
                    if "/workflows/" in path and os.path.exists(TRIGGER_FILE) and time.time() < os.path.getmtime(TRIGGER_FILE) + 4:
                        write_marker("probed")
                    with hang_lock: pass
                    return route_request(path, body)
                serve_original(route_after_hang)

            def run_step_body(step, logical_id):
                if not step["gated"]: last_step[:] = step, logical_id
                if HUNG_SERVICE == "broker": call_store("publish", "EFFECTCERT_SERVICE_BROKER_PORT")
                return run_original_body(step, logical_id)

            def run_defect():
                while not os.path.exists(TRIGGER_FILE): time.sleep(0.1)
                if sys.argv[1] == "host":
                    while not os.path.exists(TRIGGER_FILE + "-resumed"): time.sleep(0.1)
                    time.sleep(4)
                    if last_step and not os.path.exists(TRIGGER_FILE + "-probed"): deliver_effect(run_original_body(*last_step))
                elif sys.argv[1] == HUNG_SERVICE:
                    if HUNG_SERVICE == "store":
                        with hang_lock: time.sleep(HANG_SECONDS)
                    else:
                        subprocess.run(f"kill -STOP {os.getpid()}; sleep {HANG_SECONDS}; kill -CONT {os.getpid()}", shell=True)
                    write_marker("resumed")

            start_thread(run_defect)
            if sys.argv[1] == "broker": serve_json(lambda path, body: (200, {}))

            if __name__""";

    private static final String BROKER = "  - {name: broker, command: [python3, engine.py, broker]}\n";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    /**
     * The store holds a lock. The broker is frozen, and only a step's body calls it. A hang of 22 s delays the closing
     * workflow, and one of 8 s ends within the window.
     */
    @ParameterizedTest
    @CsvSource({"store, 8", "store, 22", "broker, 22"})
    void shouldFindADuplicateBehindAHangInACell(String hungService, int hangSeconds) throws Exception {
        Path build = Files.createDirectory(directory.resolve("build"));
        Path triggerFile = directory.resolve("trigger");
        Files.writeString(
                build.resolve("engine.yaml"),
                Files.readString(EXAMPLE.resolve("engine.yaml")) + (hungService.equals("broker") ? BROKER : ""));
        Files.writeString(
                build.resolve("engine.py"),
                Files.readString(EXAMPLE.resolve("engine.py"))
                        .replace(
                                "if __name__",
                                "TRIGGER_FILE, HUNG_SERVICE, HANG_SECONDS = '%s', '%s', %d\n"
                                                .formatted(triggerFile, hungService, hangSeconds)
                                        + EngineMarkers.PYTHON_FUNCTION
                                        + DEFECT));

        try (CommandProcess run = ReplayProcess.startReplay(directory, build.resolve("engine.yaml"), SUBMISSION)) {
            run.awaitStage("quiet");
            Thread.sleep(WINDOW_DELAY);
            Files.createFile(triggerFile);
            Thread relay = Thread.startVirtualThread(() -> relayMarkers(triggerFile));
            try {
                run.assertExitCode(0);
            } finally {
                relay.interrupt();
            }
        }

        Verdict verdict = CommandProcess.readVerdict(directory.resolve(ReplayProcess.OUTPUT_DIRECTORY));
        assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.FAIL);
        assertThat(verdict.getResult(Requirement.SINGLE_EFFECT).reason()).isEqualTo(Reason.REPEATED_EFFECT);
    }

    /** Shows each process the markers of all others, until it is interrupted. */
    private void relayMarkers(Path triggerFile) {
        while (!Thread.currentThread().isInterrupted()) {
            for (String name : List.of("probed", "resumed")) {
                if (EngineMarkers.hasMarker(directory.resolve("out/lab"), name)) {
                    Uncheck.get(Path.of(triggerFile + "-" + name).toFile()::createNewFile);
                }
            }
            LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
        }
    }
}
