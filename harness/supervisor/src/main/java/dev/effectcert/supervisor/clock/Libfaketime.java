package dev.effectcert.supervisor.clock;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the machine's libfaketime, whose thread-safe build shifts the clocks of the processes that preload it. */
public final class Libfaketime {
    private Libfaketime() {}

    public static Optional<Path> findLibrary() {
        String architecture = System.getProperty("os.arch").replace("amd64", "x86_64");
        return Stream.of("/usr/lib/" + architecture + "-linux-gnu", "/usr/lib64", "/usr/lib", "/usr/local/lib")
                .map(directory -> Path.of(directory, "faketime", "libfaketimeMT.so.1"))
                .filter(Files::isReadable)
                .findFirst();
    }

    /** Returns {@code library} with two features disabled, for which version 0.9.10 has no setting (journal/clock-faults.md). The copy also loads in an image with an older glibc. */
    static byte[] readConfiguredCopy(Path library) throws IOException {
        byte[] copy = Files.readString(library, ISO_8859_1)
                // Its wrapper shifts a monotonic deadline even if that clock is real, so Python's time.sleep fails.
                .replace("clock_nanosleep\0", "CLOCK_NANOSLEEP\0")
                // With an invalid semaphore name it creates no files in /dev/shm, which each SIGKILL would leak.
                .replace("/faketime_sem_", "/faketime/sem_")
                .getBytes(ISO_8859_1);
        GlibcVersions.removeMergeVersions(copy);
        return copy;
    }
}
