package dev.effectcert.benchmarks;

import dev.effectcert.supervisor.process.ProcessGroup;
import dev.effectcert.supervisor.process.ProcessSpec;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.PortReservation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The server processes of one benchmark, on loopback ports. They end with this JVM. Confined to one thread. */
final class Servers implements AutoCloseable {
    static final int REPLICA_COUNT = 3;
    static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    private static final long MAX_LOG_BYTES = 16 << 20;

    private final Path directory;
    private final Map<String, String> environment = new HashMap<>(ProcessSpec.createBaseEnvironment());
    private final List<PortReservation> ports = new ArrayList<>();
    private final List<ProcessGroup> processes = new ArrayList<>();

    Servers(Path directory, Map<String, String> environment) {
        this.directory = directory;
        this.environment.putAll(environment);
    }

    /** Returns the working directory of every server. */
    Path getDirectory() {
        return directory;
    }

    /** Reserves one address for each replica. */
    List<Address> reserveAddresses() {
        List<PortReservation> reserved =
                Stream.generate(PortReservation::reserve).limit(REPLICA_COUNT).toList();
        ports.addAll(reserved);
        return reserved.stream().map(port -> Address.ofLoopback(port.getPort())).toList();
    }

    /** Joins {@code format} of each index and address with commas. */
    static String joinAddresses(String format, List<Address> addresses) {
        return IntStream.range(0, addresses.size())
                .mapToObj(index -> format.formatted(index, addresses.get(index)))
                .collect(Collectors.joining(","));
    }

    ProcessGroup startProcess(String name, List<String> command) throws IOException {
        processes.add(ProcessGroup.start(
                new ProcessSpec(command, environment, directory, directory.resolve(name + ".log"), MAX_LOG_BYTES)));
        return processes.getLast();
    }

    ProcessGroup startJava(String name, String mainClass, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                System.getProperty("java.home") + "/bin/java",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Xms2g",
                "-Xmx2g",
                "-XX:MaxGCPauseMillis=20",
                "-XX:+PerfDisableSharedMem",
                "-Dlogging.path=" + directory,
                "-cp",
                System.getProperty("java.class.path"),
                mainClass));
        command.addAll(List.of(arguments));
        return startProcess(name, command);
    }

    @Override
    public void close() {
        processes.forEach(ProcessGroup::close);
        ports.forEach(PortReservation::close);
    }
}
