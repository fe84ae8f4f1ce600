package dev.effectcert.supervisor.engine;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.RunEvent.DiskStalled;
import dev.effectcert.supervisor.task.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records delays of the lab's disk, which would otherwise appear only as slow services or hosts, or not at all. */
public final class DiskProbe {
    static final String FILE_NAME = "disk-probe";

    private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);
    private static final int PROBES_PER_THRESHOLD = 2;

    private DiskProbe() {}

    /**
     * Probes the disk of {@code directory} until the calling thread is interrupted. {@code stallListener} receives the length of a stall
     * each time that it is recorded.
     */
    public static void recordStalls(
            Path directory, Duration threshold, Recorder recorder, Consumer<Duration> stallListener) {
        DiskDelayMonitor delays = new DiskDelayMonitor(threshold, recorder);
        while (true) {
            // The stall can have begun as soon as the previous probe had ended.
            long startNs = recorder.getTimeNs();
            Waits.sleepFor(threshold.dividedBy(PROBES_PER_THRESHOLD));
            FutureTask<Boolean> write = new FutureTask<>(() -> writeFile(directory.resolve(FILE_NAME)), true);
            // A write to a disk that hangs cannot be interrupted.
            long writeStartNs = recorder.getTimeNs();
            Thread.startVirtualThread(write);
            boolean isStalled = !Waits.awaitCompletion(write, threshold);
            if (!isStalled) {
                delays.addWrite(recorder.getTimeNs() - writeStartNs);
            }
            // A stall is also recorded while it lasts, because the run may be sealed before it ends.
            while (isStalled) {
                isStalled = !write.isDone();
                long durationNs = recorder.getTimeNs() - startNs;
                recorder.recordEvent(new DiskStalled(durationNs));
                stallListener.accept(Duration.ofNanos(durationNs));
                Waits.awaitCompletion(write, threshold);
            }
        }
    }

    private static void writeFile(Path file) {
        try {
            Files.write(
                    file, new byte[1], StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        } catch (IOException e) {
            // A disk that refuses a write has not stalled.
            LOG.debug("Cannot write {}", file, e);
        }
    }
}
