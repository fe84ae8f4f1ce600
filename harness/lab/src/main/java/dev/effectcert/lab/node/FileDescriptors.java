package dev.effectcert.lab.node;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.effectcert.protocol.InvalidInputException;
import java.io.IOException;
import java.lang.management.ManagementFactory;

/** The budget of file descriptors of a process with {@code limit} of them. */
public record FileDescriptors(long limit) {
    static final String EXHAUSTED_STATE = "out-of-file-descriptors";

    private static final long BASE_COUNT = 512;
    // 32 for connections and pipes, and 8 for the listeners and spare sockets in the host's network namespace.
    private static final long COUNT_PER_HOST = 40;

    /** The JVM raises its soft limit to the hard one. */
    public static FileDescriptors measureProcess() {
        return new FileDescriptors(ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount());
    }

    /** Returns how many file descriptors a process with {@code hostCount} engine hosts needs. */
    public static long countRequired(int hostCount) {
        return BASE_COUNT + hostCount * COUNT_PER_HOST;
    }

    /** Java has no exception type for EMFILE and ENFILE. */
    static boolean isExhaustion(IOException failure) {
        return String.valueOf(failure.getMessage()).contains("Too many open files");
    }

    public int computeMaxHosts() {
        return Math.clamp((limit - BASE_COUNT) / COUNT_PER_HOST, 0, Integer.MAX_VALUE);
    }

    /** Throws {@link InvalidInputException} unless the limit suffices for a daemon with {@code hostCount} engine hosts. */
    public void requireCapacity(String nodeName, int hostCount) {
        long requiredCount = countRequired(hostCount);
        if (limit < requiredCount) {
            throw new InvalidInputException("%s needs %s file descriptors%s, but has %s"
                    .formatted(
                            nodeName,
                            requiredCount,
                            hostCount == 0 ? "" : " for maxHosts " + hostCount,
                            describeLimit()));
        }
    }

    String describeLimit() {
        return "a limit of " + limit + " (ulimit -Hn, or LimitNOFILE in a systemd unit)";
    }
}
