package dev.effectcert.supervisor.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.RunEvent.DiskDelayed;
import dev.effectcert.evidence.event.RunEvent.DiskStalled;
import dev.effectcert.supervisor.task.TaskScope;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class DiskProbeTest implements Recorder {
    private static final Duration THRESHOLD = Duration.ofMillis(50);

    private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();

    @Test
    void shouldRecordAWriteThatHangsWhileItLasts(@TempDir Path directory) throws Exception {
        // A write to a FIFO blocks until it has a reader.
        Path file = directory.resolve(DiskProbe.FILE_NAME);
        assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor())
                .isZero();

        try (TaskScope tasks = new TaskScope(_ -> {})) {
            tasks.startTask(() -> DiskProbe.recordStalls(directory, THRESHOLD, this, _ -> {}));

            long firstNs = ((DiskStalled) events.take()).durationNs();
            assertThat(firstNs).isGreaterThan(THRESHOLD.toNanos());
            assertThat(((DiskStalled) events.take()).durationNs()).isGreaterThan(firstNs);
        }
        assertThat(Files.readAllBytes(file)).hasSize(1);
    }

    @Test
    void shouldRecordWritesThatAreSlowOnAverage() {
        DiskDelayMonitor delays = new DiskDelayMonitor(Duration.ofNanos(1000), this);
        LongStream.of(300, 10, 10, 10).forEach(delays::addWrite);
        assertThat(events).isEmpty();

        LongStream.of(150, 50, 150, 50).forEach(delays::addWrite);

        assertThat(events)
                .singleElement()
                .isInstanceOfSatisfying(
                        DiskDelayed.class, delay -> assertThat(delay.delayNs()).isEqualTo(400));
    }

    @Override
    public void recordEvent(Event event) {
        events.add(event);
    }

    @Override
    public CompletableFuture<Void> flushRecords() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public long getTimeNs() {
        return System.nanoTime();
    }
}
