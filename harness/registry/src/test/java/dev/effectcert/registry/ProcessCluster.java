package dev.effectcert.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.Empty;
import dev.effectcert.transport.Endpoint;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.TlsFiles;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** Three member processes and a client. */
final class ProcessCluster implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    private static final AtomicInteger CLUSTER_COUNT = new AtomicInteger();

    final RegistryClient client;
    final List<Address> members = new ArrayList<>();
    final Vertx vertx = VertxRuntime.createVertx(2);

    final Credentials credentials;
    private final JsonClient directClient;
    private final Process[] processes = new Process[3];
    private final Path directory;

    /** Uses mutual TLS if {@code directory} has the files of {@link #createCertificate}. */
    ProcessCluster(Path directory) throws IOException {
        this.directory = directory;
        credentials = loadCredentials(directory, Credentials.generateRandom().token());
        directClient = new JsonClient(vertx, credentials);
        int clusterNumber = CLUSTER_COUNT.incrementAndGet();
        for (int index = 0; index < 3; index++) {
            String host = formatHost(index, clusterNumber);
            try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral(host))) {
                members.add(new Address(host, socket.getLocalPort()));
            }
        }
        client = createClient(TIMEOUT);
        startMembers(0, 1, 2);
    }

    static void createCertificate(Path directory) throws IOException {
        runCommand(
                "sh",
                "-c",
                "cd \"$0\" && openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=member -addext \"$1\" -keyout member.key -out member.crt",
                directory.toString(),
                IntStream.range(0, 3)
                        .mapToObj(index -> "IP:" + formatHost(index, CLUSTER_COUNT.get() + 1))
                        .collect(Collectors.joining(",", "subjectAltName=", "")));
    }

    static Credentials loadCredentials(Path directory, String token) {
        Path certificate = directory.resolve("member.crt");
        return new Credentials(
                token,
                Files.exists(certificate)
                        ? new TlsFiles(certificate, directory.resolve("member.key"), certificate)
                        : null);
    }

    /** The registry treats the manifest and the profile as opaque. */
    static RunRegistration createRegistration(String runId, long seed) {
        return new RunRegistration(
                new RunDescription(runId, "1", "sha256:0", seed, null, null, 1, 1, 1), "data", Instant.EPOCH);
    }

    RegistryClient createClient(Duration timeout) {
        return new RegistryClient(vertx, credentials, members, timeout);
    }

    void startMembers(int... indexes) throws IOException {
        for (int index : indexes) {
            List<String> command = new ArrayList<>(List.of(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-Xmx256m",
                    "-XX:+UseSerialGC",
                    "-XX:TieredStopAtLevel=1",
                    "-XX:-UsePerfData",
                    "-XX:+ExitOnOutOfMemoryError",
                    "--enable-native-access=ALL-UNNAMED",
                    "--sun-misc-unsafe-memory-access=allow",
                    "-cp",
                    System.getProperty("java.class.path"),
                    MemberMain.class.getName(),
                    getDisk(index).toString(),
                    Integer.toString(index)));
            members.forEach(member -> command.add(member.toString()));
            ProcessBuilder builder = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(
                            directory.resolve("member" + index + ".log").toFile()));
            builder.environment().put(MemberMain.TOKEN_VARIABLE, credentials.token());
            processes[index] = builder.start();
        }
    }

    void killMembers(int... indexes) {
        IntStream.of(indexes).forEach(index -> processes[index].destroyForcibly());
        IntStream.of(indexes).forEach(index -> processes[index].onExit().join());
    }

    void sendSignal(String signal, int index) throws IOException {
        runCommand("sh", "-c", "kill -" + signal + " " + processes[index].pid());
    }

    /** While {@code isFailing}, every write of the member to a file fails with EFBIG. */
    void setWritesFailing(int index, boolean isFailing) throws IOException {
        runCommand("prlimit", "--pid=" + processes[index].pid(), "--fsize=" + (isFailing ? "0:" : "unlimited:"));
    }

    /** Returns once the member's log writes hang. They continue when the returned file is deleted. */
    Path blockLogWrites(int index) throws IOException {
        Path file = Files.createFile(directory.resolve(MemberMain.BLOCK_FILE_PREFIX + index));
        await().atMost(TIMEOUT).until(() -> Files.exists(file.resolveSibling(file.getFileName() + ".active")));
        return file;
    }

    void awaitState(MemberState expected, int... indexes) {
        for (int index : indexes) {
            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .untilAsserted(() -> assertThat(callMember(index, MemberMain.GET_STATE, Empty.INSTANCE))
                            .isEqualTo(expected));
        }
    }

    <Q, R> R callMember(int index, Endpoint<Q, R> endpoint, Q request) {
        return directClient.callEndpoint(members.get(index), endpoint, request, Duration.ofSeconds(2));
    }

    int awaitLeader() {
        AtomicInteger attemptCount = new AtomicInteger();
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(
                        () -> callMember(attemptCount.incrementAndGet() % 3, Command.ENDPOINT, new Command.GetLease()));
        return attemptCount.get() % 3;
    }

    RaftPosition getPosition(int index) {
        return callMember(index, RaftRoutes.getPositionEndpoint(index), Empty.INSTANCE);
    }

    void awaitStorageLoaded(int index) {
        await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(() -> getPosition(index));
    }

    /** Waits until the log or snapshot of each member contains {@code text}. */
    void awaitLogged(String text, int... indexes) {
        for (int index : indexes) {
            await().atMost(TIMEOUT).ignoreExceptions().until(() -> {
                for (Path segment : listFiles(index, "log_.*|snapshot[.][0-9_]+")) {
                    if (Files.readString(segment, StandardCharsets.ISO_8859_1).contains(text)) {
                        return true;
                    }
                }
                return false;
            });
        }
    }

    /** The comma is a separator in Ratis's settings. */
    Path getDisk(int index) {
        return directory.resolve("member," + index);
    }

    List<Path> listFiles(int index, String namePattern) throws IOException {
        try (Stream<Path> paths = Files.walk(getDisk(index).resolve("format-1"))) {
            return paths.filter(path -> path.getFileName().toString().matches(namePattern))
                    .sorted()
                    .toList();
        }
    }

    void corruptFiles(int index, String namePattern, int offset) throws IOException {
        // A term without commands leaves a segment that ends before the offset.
        List<Path> files = listFiles(index, namePattern).stream()
                .filter(file -> file.toFile().length() > offset)
                .toList();
        assertThat(files).isNotEmpty();
        for (Path file : files) {
            byte[] content = Files.readAllBytes(file);
            content[offset] ^= 0x55;
            Files.write(file, content);
        }
    }

    void backUpDisk(int index) throws IOException {
        runCommand(
                "cp",
                "-a",
                getDisk(index).toString(),
                directory.resolve("backup" + index).toString());
    }

    void restoreDisk(int index) throws IOException {
        eraseDisk(index);
        Files.move(directory.resolve("backup" + index), getDisk(index));
    }

    void eraseDisk(int index) throws IOException {
        FileUtils.deleteFully(getDisk(index));
    }

    @Override
    public void close() {
        killMembers(0, 1, 2);
        VertxRuntime.awaitResult(vertx.close());
    }

    /** Outgoing connections use 127.0.0.1, so they cannot take the port of a stopped member. */
    private static String formatHost(int index, int clusterNumber) {
        return "127.77." + index + "." + (1 + clusterNumber % 250);
    }

    private static void runCommand(String... command) throws IOException {
        assertThat(new ProcessBuilder(command).start().onExit().join().exitValue())
                .isZero();
    }
}
