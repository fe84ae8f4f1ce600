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
    void shouldBlockAHostThatCommitsOverAUnixSocket() throws Exception {
        runEngine(addUnixSocket("url.endswith('commit_effect')"), 2);

        assertThat(directory.resolve("out/verdict.json")).content().contains("a Unix socket of service store");
    }

    /** The store also listens on a Unix socket, which takes the requests that meet the Python expression {@code condition}. */
    private static String addUnixSocket(String condition) throws Exception {
        String source = Files.readString(EXAMPLE.resolve("engine.py"));
        source = replaceText(source, "import sqlite3", "import socket, sqlite3");
        source = replaceText(source, "cursor.rowcount}", "cursor.rowcount, 'port': os.environ['EFFECTCERT_PORT']}");
        source = replaceText(source, "request_queue_size = 1024", """
                request_queue_size = 1024
                    class UnixServer(Server):
                        address_family = socket.AF_UNIX
                        def server_bind(self): self.socket.bind(self.server_address)
                    class UnixHandler(Handler):
                        disable_nagle_algorithm = False
                    start_thread(UnixServer(chr(0) + os.environ["EFFECTCERT_PORT"], UnixHandler).serve_forever)""");
        source = replaceText(source, "connection.request(", """
                if %s:
                            connection.sock = socket.socket(socket.AF_UNIX)
                            connection.sock.connect(chr(0) + os.environ.get("STORE_PORT", os.environ["EFFECTCERT_PORT"]))
                        connection.request(""".formatted(condition));
        return replaceText(source, "return content", """
                if "Authorization" not in headers: os.environ.setdefault("STORE_PORT", json.loads(content)["port"])
                    return content""");
    }

    @Test
    void shouldPassAServiceThatOpensShortConnectionsToItself() throws Exception {
        String source = addUnixSocket("sys.argv[1] == 'store' and url.endswith('get_status')");
        source = replaceText(source, "def run_store() -> None:", """
                def poll_own_port():
                    while True:
                        call_store("find_expired_workflows", "EFFECTCERT_PORT")
                        call_store("get_status", "EFFECTCERT_PORT", id="")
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
