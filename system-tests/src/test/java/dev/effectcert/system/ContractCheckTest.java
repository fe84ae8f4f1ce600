package dev.effectcert.system;

import static dev.effectcert.system.CommandProcess.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ContractCheckTest {
    @TempDir
    Path directory;

    @Test
    void shouldAcceptTheReferenceEngine() throws Exception {
        assertThat(runCommand(directory, "check reference", 0).readStdout())
                .contains(
                        "ok       parallel-branches",
                        "ok       step-retries",
                        "ok       timers",
                        "ok       signals",
                        "ok       schedules",
                        "ok       execution-id",
                        "ok       service-restart",
                        "ok       graceful-stop",
                        "  takeoverTimeout: 1.5s")
                .doesNotContain("FAILED", "WARNING", "skipped");
    }

    @Tag("adapters")
    @ParameterizedTest
    @ValueSource(strings = {"db-scheduler", "quartz", "dbos", "temporal", "pg-boss"})
    void shouldAcceptAdapter(String adapter) throws Exception {
        Files.createSymbolicLink(directory.resolve("engines"), CommandProcess.LAUNCHER.resolveSibling("engines"));
        // Temporal's server is installed outside /usr.
        String options = adapter.equals("temporal") ? " --no-sandbox" : "";
        runCommand(directory, "check --no-timings engines/" + adapter + "/engine.yaml" + options, 0);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            no-probe,        claim-entry, No dispatched executor posted to /v1/claim-entries
            fake-probe,      claim-link,  did not wait for a reply on a proxied link
            no-delivery,     effects,     delivered no effect
            per-executor-id, logical-id,  different values of logicalId
            derived-execution-id, execution-id, the body ran again with the same executionId
            new-id-on-retry, retry,       the retry changed deliveryId
            pushing-unobserved, assignment, ran on the host of their dispatch
            """)
    void shouldNameOnlyTheDefectOfVariant(String variant, String expectedPart, String expectedMessage)
            throws Exception {
        String output = runFailingCheck("reference:" + variant);

        assertThat(output.lines().filter(line -> line.startsWith("FAILED")))
                .containsExactly("FAILED   " + expectedPart);
        assertThat(output).contains(expectedMessage);
    }

    @Test
    void shouldCorrectWrongTimingsAndNoticeAHostThatDoesNotDrain() throws Exception {
        copyPythonExample();
        Files.writeString(directory.resolve("engine.yaml"), """
                name: wrong-timings
                guarantee: exactly-once
                ownership: connection
                timings: {takeoverTimeout: 50s, recoveryDeadline: 60s, ackTimeout: 30s, redeliveryHorizon: 3s}
                host: {command: [python3, engine.py, host]}
                services: [{name: store, command: [python3, engine.py, store], claimLink: true}]
                """);

        assertThat(runFailingCheck("engine.yaml"))
                .contains(
                        "but ackTimeout is 30s",
                        "but takeoverTimeout is 50s",
                        "\n  ownership: lease",
                        "WARNING  graceful-stop");
    }

    @Tag("adapters")
    @Test
    void shouldNameTheFailingStatementOfASchemaAfterAFunctionWithAnEmptyLine() throws Exception {
        Files.writeString(directory.resolve("schema.sql"), """
                CREATE FUNCTION get_one() RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM 1;

                RETURN 1; END $$;
                SELECT get_one() FROM missing_table;
                """);
        writeManifest("true");
        Files.writeString(
                directory.resolve("engine.yaml"),
                "services: [{name: store, builtIn: postgresql, arguments: [schema.sql]}]",
                StandardOpenOption.APPEND);

        assertThat(runFailingCheck("engine.yaml", "--no-sandbox"))
                .contains("schema.sql:4: ERROR:  relation \"missing_table\" does not exist");
    }

    @Test
    void shouldQuoteTheOutputOfAHostThatDoesNotStart() throws Exception {
        writeManifest("echo answer $((6 * 7)); exit 9");

        assertThat(runFailingCheck("engine.yaml"))
                .contains("FAILED   health", "exited with code 9", "answer 42", "skipped  start (needs health)");
    }

    @Test
    void shouldTellTheHostsHowManyItStarts() throws Exception {
        writeManifest("echo count $EFFECTCERT_HOST_COUNT");

        assertThat(runFailingCheck("engine.yaml")).contains("count 2");
    }

    @Test
    void shouldAcceptConnectionOwnershipWithASessionThatARestartAlsoCloses() throws Exception {
        copyPythonExample();
        Path source = directory.resolve("engine.py");
        // The store closes a silent connection, and each host keeps one busy.
        Files.writeString(
                source,
                Files.readString(source)
                        .replace(
                                "do_GET = do_POST", "do_GET = do_POST; timeout = 1 if sys.argv[1] == 'store' else None")
                        .replace("def run_host() -> None:", """
                                def keep_session():
                                    session = HTTPConnection("127.0.0.1", int(os.environ[STORE_LINK]))
                                    while not time.sleep(0.05):
                                        try:
                                            session.request("POST", "/get_progress", '{"id": "", "epoch": 0}')
                                            session.getresponse().read()
                                        except (OSError, HTTPException):
                                            session.close()
                                def run_host():
                                    start_thread(keep_session)"""));
        Files.writeString(
                directory.resolve("engine.yaml"),
                Files.readString(CommandProcess.LAUNCHER.resolveSibling("engines/python-example/engine.yaml"))
                        + "ownership: connection");

        assertThat(runCommand(directory, "check engine.yaml", 0).readStdout()).contains("ok       ownership");
    }

    @Test
    void shouldAcceptAHostWhoseOwnUnixSocketHasTheNameOfAServices() throws Exception {
        copyPythonExample();
        Files.copy(
                CommandProcess.LAUNCHER.resolveSibling("engines/python-example/engine.yaml"),
                directory.resolve("engine.yaml"));
        Path source = directory.resolve("engine.py");
        Files.writeString(source, Files.readString(source).replace("if __name__", """
                import socket, tempfile
                os.chdir(tempfile.mkdtemp(dir=os.environ["EFFECTCERT_DATA_DIRECTORY"]))
                listener, client = socket.create_server("control", family=socket.AF_UNIX), socket.socket(socket.AF_UNIX)
                client.connect("control")
                if __name__"""));

        assertThat(runCommand(directory, "check --no-timings engine.yaml", 0).readStdout())
                .contains("ok       links");
    }

    void shouldFindAnUnlistedFileUnlessUnconfined() throws Exception {
        Files.writeString(directory.resolve("unlisted.txt"), "unlisted content");
        writeManifest("cat unlisted.txt");

        assertThat(runFailingCheck("engine.yaml")).contains("unlisted.txt: No such file", "--no-sandbox");
        assertThat(runFailingCheck("engine.yaml", "--no-sandbox")).contains("unlisted content");
    }

    @Test
    void shouldLetAnotherUserReachTheDataDirectoryIfUnconfined() throws Exception {
        writeManifest("cd $EFFECTCERT_DATA_DIRECTORY; echo searchable: $(find . .. ../.. -maxdepth 0 -perm -o+x)");

        assertThat(runFailingCheck("engine.yaml", "--no-sandbox")).contains("searchable: . .. ../..");
    }

    private void copyPythonExample() throws Exception {
        Files.copy(
                CommandProcess.LAUNCHER.resolveSibling("engines/python-example/engine.py"),
                directory.resolve("engine.py"));
    }

    private void writeManifest(String hostScript) throws Exception {
        Files.writeString(directory.resolve("engine.yaml"), """
                name: broken
                guarantee: exactly-once
                files: [engine.yaml]
                timings: {recoveryDeadline: 5s, ackTimeout: 1s, redeliveryHorizon: 3s}
                host: {command: [sh, -c, "%s"]}
                """.formatted(hostScript));
    }

    private String runFailingCheck(String... arguments) throws Exception {
        // A failed check keeps its temporary directory.
        List<String> command = new ArrayList<>(List.of(
                "env",
                "EFFECTCERT_JAVA_OPTIONS=-Djava.io.tmpdir=" + directory,
                CommandProcess.LAUNCHER.toString(),
                "check"));
        command.addAll(List.of(arguments));
        try (CommandProcess check = new CommandProcess(directory, command)) {
            check.assertExitCode(1);
            return check.readStdout();
        }
    }
}
