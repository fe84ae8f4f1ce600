package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the Python example with stores that hang in the quiet phase. Afterwards its hosts run a step again. */
@Tag("long")
class HungServiceTest {
    private static final Path EXAMPLE = Path.of("../engines/python-example");

    /** The hang outlasts the quiet window of 10 s. Only a cell has three hosts. */
    private static final String DEFECT = """
            import subprocess
            serve_original, run_original_body = serve_json, run_step_body
            hang_lock, last_step = Lock(), []

            def serve_json(route_request):
                def route_after_hang(path, body):
                    # A request during the window would end the engine's idleness, which this defect needs.
                    if "/workflows/" in path and os.path.exists(TRIGGER_FILE) and time.time() < os.path.getmtime(TRIGGER_FILE) + 4:
                        open(TRIGGER_FILE + "-probed", "w").close()
                    with hang_lock: pass
                    return route_request(path, body)
                serve_original(route_after_hang)

            def run_step_body(step, logical_id):
                if not step["gated"]: last_step[:] = step, logical_id
                return run_original_body(step, logical_id)

            def run_defect():
                while not os.path.exists(TRIGGER_FILE): time.sleep(0.1)
                if sys.argv[1] == "host":
                    time.sleep(12)
                    if last_step and not os.path.exists(TRIGGER_FILE + "-probed"): deliver_effect(run_original_body(*last_step))
                elif IS_FROZEN:
                    time.sleep(1)
                    subprocess.run(f"kill -STOP {os.getpid()}; sleep 11; kill -CONT {os.getpid()}", shell=True)
                else:
                    with hang_lock: time.sleep(12)

            if os.environ["EFFECTCERT_HOST_COUNT"] == "3":
                start_thread(run_defect)
                call_original = call_store
                def call_store(*arguments, **parameters):
                    # These hosts wait for a push, so no request shows that the store is frozen.
                    while IS_FROZEN and arguments[0] != "get_status" and os.path.exists(TRIGGER_FILE): time.sleep(1)
                    return call_original(*arguments, **parameters)

            if __name__""";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldFindADuplicateBehindAHangInACell(boolean isFrozen) throws Exception {
        Path build = Files.createDirectory(directory.resolve("build"));
        Path triggerFile = directory.resolve("trigger");
        Files.copy(EXAMPLE.resolve("engine.yaml"), build.resolve("engine.yaml"));
        Files.writeString(
                build.resolve("engine.py"),
                Files.readString(EXAMPLE.resolve("engine.py"))
                        .replace(
                                "if __name__",
                                "TRIGGER_FILE, IS_FROZEN = '%s', %d\n".formatted(triggerFile, isFrozen ? 1 : 0)
                                        + DEFECT));

        try (CommandProcess run = CommandProcess.startCommand(
                directory, "run --engine build/engine.yaml --profile quick --seed 1 --output out")) {
            run.awaitStage("quiet");
            Files.createFile(triggerFile);
            run.assertExitCode(1);
        }

        assertThat(directory.resolve("out/verdict.json")).content().contains("repeated-effect");
    }
}
