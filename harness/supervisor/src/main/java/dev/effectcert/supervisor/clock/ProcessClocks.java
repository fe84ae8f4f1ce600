package dev.effectcert.supervisor.clock;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Shifts the clocks of one deployment's processes. Each has an offset file, which libfaketime reads within the first clock call
 * of each second. The file's access time therefore proves that the process has seen an offset. Thread-safe.
 */
public final class ProcessClocks {
    private static final String ACCESS_TIME = "lastAccessTime";
    private static final FileTime NEVER_READ = FileTime.fromMillis(0);

    private final Path directory;
    private final Path stagingDirectory;
    private final boolean shiftsMonotonic;
    private final Path libraryCopy;
    private final Set<String> shiftedProcesses = ConcurrentHashMap.newKeySet();

    /** {@code directory} must be readable by the processes, and {@code stagingDirectory} must be outside their sandbox. */
    public ProcessClocks(Path library, Path directory, Path stagingDirectory, boolean shiftsMonotonic) {
        this.stagingDirectory = stagingDirectory;
        this.directory = directory;
        this.shiftsMonotonic = shiftsMonotonic;
        libraryCopy = directory.resolve("libfaketime.so");
        try {
            replaceFile(libraryCopy, Libfaketime.readConfiguredCopy(library));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot copy " + library, e);
        }
    }

    /** Adds the variables that make the process {@code processName} follow its offset file. */
    public void extendEnvironment(String processName, Map<String, String> environment) throws IOException {
        boolean isShifted = shiftedProcesses.contains(processName);
        if (!isShifted) {
            // Any offset, even 0, sets a faked monotonic clock to the wall clock's value. An empty file changes no
            // clock.
            replaceFile(getOffsetFile(processName), new byte[0]);
        }
        // Some runtimes never wake from a sleep on a shifted monotonic clock, so a restarted process gets the real one.
        boolean fakesMonotonic = shiftsMonotonic && !isShifted;
        // libc's malloc then replaces jemalloc, whose initialization deadlocks with libfaketime's, as in Debian's
        // Redis.
        environment.put(
                "LD_PRELOAD",
                String.join(
                        ":",
                        libraryCopy.toString(),
                        environment.getOrDefault("LD_PRELOAD", ""),
                        GlibcVersions.SPLIT_LIBRARIES,
                        "libc.so.6"));
        environment.put("FAKETIME_TIMESTAMP_FILE", getOffsetFile(processName).toString());
        environment.put("FAKETIME_CACHE_DURATION", "0");
        environment.put("FAKETIME_DONT_FAKE_MONOTONIC", fakesMonotonic ? "0" : "1");
        environment.put("FAKETIME_FORCE_MONOTONIC_FIX", fakesMonotonic ? "1" : "0");
        // A step of a real clock does not change the timestamps of existing files.
        environment.put("NO_FAKE_STAT", "1");
    }

    /** Sets the difference between the wall clock of {@code processName} and the machine's. */
    public void setOffset(String processName, Duration offset) {
        shiftedProcesses.add(processName);
        // The exponent avoids a decimal separator, which the process would parse in its own locale.
        String seconds = String.format(Locale.ROOT, "%+de-3\n", offset.toMillis());
        try {
            replaceFile(getOffsetFile(processName), seconds.getBytes(StandardCharsets.US_ASCII));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot set the clock offset of " + processName, e);
        }
    }

    public boolean hasSeenOffset(String processName) {
        try {
            return !Files.getAttribute(getOffsetFile(processName), ACCESS_TIME).equals(NEVER_READ);
        } catch (IOException _) {
            // The engine has deleted the file.
            return false;
        }
    }

    /** Returns whether the process of {@code processDirectory}, in /proc, is known to run without the library. */
    public boolean lacksLibrary(Path processDirectory) {
        try {
            String mappings = Files.readString(processDirectory.resolve("maps"), StandardCharsets.ISO_8859_1);
            return !mappings.isEmpty() && !mappings.contains("/" + libraryCopy.getFileName());
        } catch (IOException _) {
            // The process has exited, or belongs to another user.
            return false;
        }
    }

    private Path getOffsetFile(String processName) {
        return directory.resolve(processName + ".offset");
    }

    private void replaceFile(Path file, byte[] content) throws IOException {
        Path temporaryFile = Files.write(Files.createTempFile(stagingDirectory, null, null), content);
        Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString("rw-r--r--"));
        Files.setAttribute(temporaryFile, ACCESS_TIME, NEVER_READ);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
