package dev.effectcert.supervisor.process;

import java.io.File;
import java.nio.file.Path;

/** Reads from /proc how many file descriptors a process has open. */
public final class OpenDescriptors {
    private OpenDescriptors() {}

    /** Returns 0 if the process with the directory {@code processDirectory} has exited. */
    public static long countDescriptors(Path processDirectory) {
        File directory = processDirectory.resolve("fd").toFile();
        // Since Linux 6.2 the size is that count. A listing takes tens of milliseconds in a full agent.
        long size = directory.length();
        if (size > 0) {
            return size;
        }
        String[] names = directory.list();
        return names == null ? 0 : names.length;
    }
}
