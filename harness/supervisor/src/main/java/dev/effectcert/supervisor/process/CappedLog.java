package dev.effectcert.supervisor.process;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies a process's output to its log file, up to the size limit. */
final class CappedLog {
    private static final Logger LOG = LoggerFactory.getLogger(CappedLog.class);

    private CappedLog() {}

    /** Opens {@code logFile} for appending, and creates it and its directory if needed. */
    static OutputStream openFile(Path logFile) throws IOException {
        Files.createDirectories(Objects.requireNonNull(logFile.toAbsolutePath().getParent()));
        return Files.newOutputStream(logFile, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }

    /** Reads {@code output} to its end, past the limit and on a full disk too, so that the process never blocks. */
    static void copyOutput(InputStream output, ProcessSpec spec) {
        try (output) {
            // When the leader exits, the JDK closes the pipe under this monitor, although other members may still
            // write.
            synchronized (output) {
                copyUpToLimit(output, spec);
                output.transferTo(OutputStream.nullOutputStream());
            }
        } catch (IOException e) {
            LOG.warn("Cannot read the output for {}: {}", spec.logFile(), e.toString());
        }
    }

    private static void copyUpToLimit(InputStream output, ProcessSpec spec) {
        try (OutputStream file = openFile(spec.logFile())) {
            byte[] buffer = new byte[8192];
            long remainingBytes = spec.maxLogBytes() - Files.size(spec.logFile());
            int length;
            while (remainingBytes >= 0 && (length = output.read(buffer)) >= 0) {
                file.write(buffer, 0, (int) Math.min(length, remainingBytes));
                remainingBytes -= length;
                if (remainingBytes < 0) {
                    file.write("\n[effectcert: log truncated at %d bytes]\n"
                            .formatted(spec.maxLogBytes())
                            .getBytes(StandardCharsets.UTF_8));
                }
            }
        } catch (IOException e) {
            LOG.warn("Cannot write {}; further output is discarded: {}", spec.logFile(), e.toString());
        }
    }
}
