package dev.effectcert.supervisor.namespace;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Starts the small JVMs that work in other namespaces, and copies their descriptors. */
final class BrokerProcesses {
    private static final int SYS_PIDFD_OPEN = 434;
    private static final int SYS_PIDFD_GETFD = 438;

    private BrokerProcesses() {}

    /** {@code entryCommand} must not fork, so that the result is the broker itself. */
    static ProcessBuilder createBuilder(List<String> entryCommand, Class<?> mainClass) {
        List<String> command = new ArrayList<>(entryCommand);
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of(
                "-Xmx16m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData",
                "-Xlog:disable",
                "--enable-native-access=ALL-UNNAMED"));
        // A class from the AOT cache may have no code source.
        command.addAll(List.of("--class-path", System.getProperty("java.class.path"), mainClass.getName()));
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().clear();
        return builder;
    }

    /** Adds to {@code copies} a copy of each of the broker's {@code descriptors}, which are separated by spaces. */
    static void copyDescriptors(Process broker, String descriptors, Collection<Integer> copies) throws IOException {
        int process = Libc.callFunction("syscall", SYS_PIDFD_OPEN, broker.pid());
        try {
            for (String descriptor : descriptors.split(" ", -1)) {
                copies.add(Libc.callFunction("syscall", SYS_PIDFD_GETFD, process, Integer.parseInt(descriptor)));
            }
        } finally {
            Libc.callFunction("close", process);
        }
    }
}
