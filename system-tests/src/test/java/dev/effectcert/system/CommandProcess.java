package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One invocation of {@code ./effectcert} in {@code directory}. Closing it kills the process. */
final class CommandProcess implements AutoCloseable {
    static final Path LAUNCHER = Path.of("../effectcert").toAbsolutePath().normalize();

    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    private final Process process;
    private final CompletableFuture<Process> exit;
    private final Path stdout;
    private final Path stderr;

    CommandProcess(Path directory, List<String> command) throws IOException {
        stdout = Files.createTempFile(directory, "stdout", ".txt");
        stderr = Files.createTempFile(directory, "stderr", ".txt");
        // A background job of a shell inherits SIGINT as ignored.
        // Linux divides processor time among sessions, so daemons in the tests' session would share that of one host.
        List<String> prefix = List.of("setpriv", "--pdeathsig=KILL", "setsid", "env", "--default-signal=INT");
        process = new ProcessBuilder(
                        Stream.concat(prefix.stream(), command.stream()).toList())
                .directory(directory.toFile())
                .redirectOutput(stdout.toFile())
                .redirectError(stderr.toFile())
                .start();
        // If it is first called after the exit, onExit waits for whichever process or thread has reused the pid.
        exit = process.onExit();
    }

    /** Starts the launcher with the space-separated {@code arguments}. */
    static CommandProcess startCommand(Path directory, String arguments) throws IOException {
        return new CommandProcess(
                directory,
                Stream.concat(Stream.of(LAUNCHER.toString()), Stream.of(arguments.split(" ")))
                        .toList());
    }

    /** Runs the launcher to its end, checks its exit code, and returns the finished process. */
    static CommandProcess runCommand(Path directory, String arguments, int expectedExitCode) throws Exception {
        try (CommandProcess command = startCommand(directory, arguments)) {
            command.assertExitCode(expectedExitCode);
            return command;
        }
    }

    static Verdict readVerdict(Path outputDirectory) throws IOException {
        return Verdict.decodeJson(Files.readAllBytes(outputDirectory.resolve("verdict.json")));
    }

    static void sendSignal(String signal, ProcessHandle target) throws Exception {
        Process kill = new ProcessBuilder("bash", "-c", "kill -" + signal + " " + target.pid()).start();
        assertThat(kill.waitFor()).isZero();
    }

    ProcessHandle getHandle() {
        return process.toHandle();
    }

    String readStdout() throws IOException {
        return Files.readString(stdout);
    }

    String readStderr() throws IOException {
        return Files.readString(stderr);
    }

    void assertExitCode(int expectedExitCode) throws Exception {
        assertExitCode(expectedExitCode, TIMEOUT);
    }

    void assertExitCode(int expectedExitCode, Duration timeout) throws Exception {
        boolean hasExited = process.waitFor(timeout);
        String output = readStderr() + readStdout();
        assertThat(hasExited).as("exit within %s; output:%n%s", timeout, output).isTrue();
        assertThat(process.exitValue()).as("exit code; output:%n%s", output).isEqualTo(expectedExitCode);
    }

    /** Waits for the first progress line of {@code stage}. */
    void awaitStage(String stage) throws IOException {
        Pattern line = Pattern.compile("\\ds " + stage + " ");
        await().dontCatchUncaughtExceptions()
                .atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(20))
                .until(() -> !process.isAlive() || line.matcher(readStderr()).find());
        assertThat(readStderr() + readStdout()).containsPattern(line);
    }

    /** Returns this command's own witness or agent process {@code name}. */
    ProcessHandle findNode(String name) {
        return process.children()
                .filter(child ->
                        child.info().arguments().stream().flatMap(Stream::of).anyMatch(name::equals))
                .findFirst()
                .orElseThrow();
    }

    /** Scans /proc once. {@link Process#descendants} rescans it for as long as the machine's number of processes grows. */
    List<ProcessHandle> listDescendants() {
        if (!process.isAlive()) {
            return List.of();
        }
        Map<Optional<ProcessHandle>, List<ProcessHandle>> childrenByParent;
        try (Stream<Path> entries = Files.list(Path.of("/proc"))) {
            childrenByParent = entries.map(entry -> entry.getFileName().toString())
                    .filter(name -> Character.isDigit(name.charAt(0)))
                    .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)).stream())
                    .collect(Collectors.groupingBy(ProcessHandle::parent));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        List<ProcessHandle> tree = new ArrayList<>(List.of(getHandle()));
        for (int index = 0; index < tree.size(); index++) {
            tree.addAll(childrenByParent.getOrDefault(Optional.of(tree.get(index)), List.of()));
        }
        return tree.subList(1, tree.size());
    }

    @Override
    public void close() {
        List<ProcessHandle> descendants = listDescendants();
        process.destroyForcibly();
        exit.join();
        awaitTermination(descendants);
    }

    static void awaitTermination(List<ProcessHandle> processes) {
        // A zombie is alive to ProcessHandle until its new parent reaps it, but it has no executable.
        await().dontCatchUncaughtExceptions()
                .atMost(Duration.ofSeconds(30))
                .untilAsserted(() -> assertThat(processes)
                        .noneMatch(handle -> handle.info().command().isPresent()));
    }
}
