package dev.effectcert.system;

import static dev.effectcert.system.CommandProcess.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.transport.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store of the Python example listens in every further way, and each host exits if it reaches one of those listeners. */
@Tag("long")
// An agent without namespaces also lacks CAP_SYS_NICE, so the agents of other tests would starve it.
@Isolated
class ProxyBypassTest {
    private static final Path EXAMPLE = Path.of("../engines/python-example");
    private static final String BYPASSES = """
            import socket
            from pathlib import Path

            DATA = Path(os.environ["EFFECTCERT_DATA_DIRECTORY"])
            NAME, PORT = SETTINGS
            ADDRESSES = {
                "port": (socket.AF_INET, ("127.0.0.1", PORT)),
                "abstract socket": (socket.AF_UNIX, chr(0) + NAME),
                "socket in /tmp": (socket.AF_UNIX, "/tmp/" + NAME),
                "socket in /dev/shm": (socket.AF_UNIX, "/dev/shm/" + NAME),
                "socket in the build": (socket.AF_UNIX, NAME),
                "socket in the data directory": (socket.AF_UNIX, "/proc/self/fd/{}/service-store/socket"),
            }
            parent = os.open(DATA.parent, os.O_RDONLY)
            listeners, reached = [], []
            for kind, (family, address) in ADDRESSES.items():
                if family == socket.AF_UNIX:
                    address = address.format(parent)
                try:
                    if sys.argv[1] == "store":
                        listeners.append(socket.create_server(address, family=family))
                    else:
                        socket.socket(family).connect(address)
                        reached.append(kind)
                except OSError:
                    pass
            if reached:
                sys.exit(f"reached {reached}")
            if __name__""";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @BeforeEach
    void createBuild() throws IOException {
        Path build = Files.createDirectory(directory.resolve("build"));
        for (String name : List.of("engine.yaml", "engine.py")) {
            Files.copy(EXAMPLE.resolve(name), build.resolve(name));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " --no-sandbox"})
    void shouldLetAHostReachItsStoreOnlyThroughTheProxy(String option) throws Exception {
        addBypasses();

        assertThat(runCommand(directory, "check build --no-timings" + option, 0).readStdout())
                .contains("host -> store at port");
    }

    /** Also the control of the test above. */
    @Test
    void shouldSayThatNothingIsConfinedWithoutNamespaces() throws Exception {
        addBypasses();

        try (CommandProcess check = startWithoutNamespaces("check build --no-timings")) {
            check.assertExitCode(1);
            assertThat(check.readStderr()).contains("share this machine's network and files");
            assertThat(check.readStdout())
                    .contains(
                            "reached ['port', 'abstract socket', 'socket in /tmp', 'socket in /dev/shm', 'socket in the build', 'socket in the data directory']");
        } finally {
            Files.deleteIfExists(Path.of("/tmp", getSocketName()));
            Files.deleteIfExists(Path.of("/dev/shm", getSocketName()));
        }
    }

    @Test
    void shouldRunOneServiceWithoutNamespacesAndStateThatInTheReport() throws Exception {
        Files.writeString(directory.resolve("profile.yaml"), TestProfiles.readShortLoad());

        try (CommandProcess run =
                startWithoutNamespaces("run --engine build --profile profile.yaml --seed 1 --output out")) {
            run.assertExitCode(0);
            assertThat(run.readStdout()).contains("not certifying");
        }
        assertThat(directory.resolve("out/report.html")).content().contains("Traffic that bypassed the link proxy");
    }

    @Test
    void shouldRefuseOtherRunsWithoutNamespacesBeforeTheyStart() throws Exception {
        assertRefusal("certification", "a certifying profile needs namespaces");
        editManifest("services:\n", "services:\n  - {name: cache, command: [sleep, \"600\"]}\n");
        assertRefusal("quick", "a manifest with several services needs namespaces");
    }

    private void assertRefusal(String profile, String expectedMessage) throws Exception {
        try (CommandProcess run = startWithoutNamespaces("run --engine build --output out --profile " + profile)) {
            run.assertExitCode(3);
            assertThat(run.readStderr()).contains(expectedMessage, "nft_tproxy");
        }
        assertThat(directory.resolve("out")).doesNotExist();
    }

    /** A process whose user id has no mapping cannot create namespaces. */
    private CommandProcess startWithoutNamespaces(String arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                "env",
                "EFFECTCERT_JAVA_OPTIONS=-Djava.io.tmpdir=" + directory,
                "unshare",
                "--user",
                CommandProcess.LAUNCHER.toString()));
        command.addAll(List.of(arguments.split(" ")));
        return new CommandProcess(directory, command);
    }

    private void addBypasses() throws IOException {
        Path file = directory.resolve("build/engine.py");
        try (PortReservation port = PortReservation.reserve()) {
            String bypasses = "SETTINGS = '%s', %d\n".formatted(getSocketName(), port.getPort()) + BYPASSES;
            Files.writeString(file, Files.readString(file).replace("if __name__", bypasses));
        }
    }

    private String getSocketName() {
        return "effectcert-" + directory.getFileName();
    }

    private void editManifest(String target, String replacement) throws IOException {
        Path file = directory.resolve("build/engine.yaml");
        assertThat(file).content().containsOnlyOnce(target);
        Files.writeString(file, Files.readString(file).replace(target, replacement));
    }
}
