package dev.effectcert.supervisor.process;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;

/**
 * What the descendants of a group's leader inherit, and identifies them once they are orphans: a variable, and a resource
 * limit that Linux does not enforce. A daemon such as Redis overwrites its environment, but keeps its limits.
 */
record GroupMarker(long groupNumber) {
    /** Each limit is this JVM's random prefix, followed by 7 digits for its group. */
    static final String LIMIT_PREFIX = Long.toString(new SecureRandom().nextLong(100_000_000_000L, 900_000_000_000L));

    private static final long MAX_GROUP_COUNT = 10_000_000;
    private static final String PRLIMIT = "/usr/bin/prlimit";
    private static final Optional<String> LIMIT_OPTION = findUnusedLimit();

    String getVariableValue() {
        return Watchdog.MARKER_PREFIX + groupNumber + "/";
    }

    List<String> createCommandPrefix() {
        return LIMIT_OPTION
                .map(option -> List.of(PRLIMIT, option + "=" + formatLimit() + ":", "--"))
                .orElse(List.of());
    }

    boolean marksProcess(ProcessStat process) {
        return process.hasInEnvironment(Watchdog.MARKER_VARIABLE + "=" + getVariableValue())
                || process.hasLimit(formatLimit());
    }

    private String formatLimit() {
        return LIMIT_PREFIX
                + Long.toString(MAX_GROUP_COUNT + groupNumber % MAX_GROUP_COUNT).substring(1);
    }

    /** The owner of this JVM may have marked it with the first, which must reach this JVM's groups too. */
    private static Optional<String> findUnusedLimit() {
        String limits = Uncheck.get(() -> Files.readString(Path.of("/proc/self/limits")));
        return Stream.of(Map.entry("Max file locks", "--locks"), Map.entry("Max resident set", "--rss"))
                .filter(limit -> Pattern.compile(limit.getKey() + " +unlimited")
                        .matcher(limits)
                        .find())
                .map(Map.Entry::getValue)
                .findFirst()
                .filter(_ -> Files.isExecutable(Path.of(PRLIMIT)));
    }
}
