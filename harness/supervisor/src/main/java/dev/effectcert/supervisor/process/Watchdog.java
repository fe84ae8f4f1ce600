package dev.effectcert.supervisor.process;

import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One shell process for each JVM, which kills the registered groups when its standard input ends. The kernel closes
 * that pipe however the JVM exits, whereas a shutdown hook does not run after SIGKILL.
 */
final class Watchdog {
    static final String MARKER_VARIABLE = "EFFECTCERT_PROCESS_GROUP";

    /** Extends this JVM's own marker, so that the owner of this JVM also finds the orphans of its groups. */
    static final String MARKER_PREFIX = System.getenv().getOrDefault(MARKER_VARIABLE, "") + UUID.randomUUID() + "/";

    private static final Set<Integer> LEADER_PIDS = new HashSet<>();
    private static @Nullable Process process;

    private Watchdog() {}

    /** Starts the watchdog, or replaces one that was killed. */
    static synchronized void ensureStarted() throws IOException {
        if (process != null && process.isAlive()) {
            return;
        }
        ProcessBuilder builder = new ProcessBuilder(
                        "setsid",
                        "bash",
                        "-c",
                        readScript(),
                        "effectcert-watchdog",
                        MARKER_VARIABLE + "=" + MARKER_PREFIX,
                        GroupMarker.LIMIT_PREFIX)
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD);
        builder.environment().keySet().retainAll(Set.of("PATH"));
        process = builder.start();
        for (int leaderPid : LEADER_PIDS) {
            sendLine("add " + leaderPid);
        }
    }

    static synchronized void addGroup(int leaderPid) throws IOException {
        LEADER_PIDS.add(leaderPid);
        sendLine("add " + leaderPid);
    }

    static synchronized void removeGroup(int leaderPid) throws IOException {
        LEADER_PIDS.remove(leaderPid);
        sendLine("remove " + leaderPid);
    }

    private static void sendLine(String line) throws IOException {
        Objects.requireNonNull(process)
                .outputWriter(StandardCharsets.US_ASCII)
                .append(line)
                .append('\n')
                .flush();
    }

    private static String readScript() throws IOException {
        try (InputStream script = Objects.requireNonNull(Watchdog.class.getResourceAsStream("watchdog.bash"))) {
            return new String(script.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
