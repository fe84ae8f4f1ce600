package dev.effectcert.registry;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.util.FileUtils;

/** Counts the writes and timeouts of a cold cluster with TLS. Run it on one core; the argument is a count of busy loops. */
final class StarvationBenchmark {
    private static final int WRITER_COUNT = 32;
    private static final Duration DURATION = Duration.ofSeconds(60);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);

    private final AtomicLong writeCount = new AtomicLong();
    private final AtomicLong timeoutCount = new AtomicLong();
    private final AtomicLong maxLatencyNs = new AtomicLong();

    private StarvationBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createTempDirectory("registry-starvation");
        ProcessCluster.createCertificate(directory);
        List<Process> busyLoops = new ArrayList<>();
        try (ProcessCluster cluster = new ProcessCluster(directory)) {
            cluster.client.acquireEpoch(cluster.client.getLease(), "benchmark");
            for (int index = 0; index < Integer.parseInt(arguments[0]); index++) {
                busyLoops.add(new ProcessBuilder("timeout", "120", "yes")
                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                        .start());
            }
            new StarvationBenchmark().measureWrites(cluster.createClient(CALL_TIMEOUT));
        } finally {
            busyLoops.forEach(Process::destroy);
        }
        FileUtils.deleteFully(directory);
    }

    private void measureWrites(RegistryClient client) {
        long deadlineNs = System.nanoTime() + DURATION.toNanos();
        try (ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < WRITER_COUNT; index++) {
                writers.execute(() -> writeDocuments(client, deadlineNs));
            }
        }
        System.out.printf(
                "%s writes, %s timeouts, slowest call %.1f s%n", writeCount, timeoutCount, maxLatencyNs.get() / 1e9);
    }

    private void writeDocuments(RegistryClient client, long deadlineNs) {
        for (long startNs = System.nanoTime(); startNs - deadlineNs < 0; startNs = System.nanoTime()) {
            try {
                client.putDocument(1, UUID.randomUUID().toString(), 0, "x".repeat(2000));
                writeCount.incrementAndGet();
            } catch (RegistryUnavailableException _) {
                timeoutCount.incrementAndGet();
            }
            maxLatencyNs.accumulateAndGet(System.nanoTime() - startNs, Math::max);
        }
    }
}
