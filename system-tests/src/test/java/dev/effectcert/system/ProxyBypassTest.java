package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs the Python example, which opens a connection for each request, with one statement sent around the proxy. */
@Tag("long")
class ProxyBypassTest {
    private static final Path EXAMPLE = Path.of("../engines/python-example");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @Test
    void shouldBlockAHostThatCommitsOnShortDirectConnections() throws Exception {
        String source = Files.readString(EXAMPLE.resolve("engine.py"));
        source = replaceText(source, "cursor.rowcount}", "cursor.rowcount, 'port': os.environ['EFFECTCERT_PORT']}");
        source = replaceText(source, "def call_store(", """
                def call_store(statement, link=STORE_LINK, **parameters):
                    reply = call_link(statement, "ADVERTISED_PORT" if statement == "commit_effect" else link, **parameters)
                    os.environ.setdefault("ADVERTISED_PORT", reply["port"])
                    return reply


                def call_link(""");

        runEngine(source, 2);

        assertThat(directory.resolve("out/verdict.json")).content().contains("bypasses the link proxy");
    }

    @Test
    void shouldPassAServiceThatOpensShortConnectionsToItself() throws Exception {
        String source = Files.readString(EXAMPLE.resolve("engine.py"));
        source = replaceText(source, "def run_store() -> None:", """
                def poll_own_port():
                    while True:
                        call_store("find_expired_workflows", "EFFECTCERT_PORT")
                        time.sleep(0.05)


                def run_store():
                    start_thread(poll_own_port)""");

        runEngine(source, 0);
    }

    private static String replaceText(String source, String target, String replacement) {
        assertThat(source).containsOnlyOnce(target);
        return source.replace(target, replacement);
    }

    private void runEngine(String source, int expectedExitCode) throws Exception {
        Path build = Files.createDirectory(directory.resolve("build"));
        Files.copy(EXAMPLE.resolve("engine.yaml"), build.resolve("engine.yaml"));
        Files.writeString(build.resolve("engine.py"), source);
        CommandProcess.runCommand(
                directory, "run --engine build/engine.yaml --profile quick --seed 1 --output out", expectedExitCode);
    }
}
