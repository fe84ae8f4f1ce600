package dev.effectcert.registry;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.apache.ratis.util.FileUtils;

/** Prints the time to the first write, the write latency and the failover times of five fresh clusters. */
final class RegistryBenchmark {
    private static final int WRITE_COUNT = 200;

    private RegistryBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        for (int trial = 0; trial < 5; trial++) {
            Path directory = Files.createTempDirectory("registry-benchmark");
            measureCluster(directory);
            FileUtils.deleteFully(directory);
        }
    }

    private static void measureCluster(Path directory) throws IOException {
        try (ProcessCluster cluster = new ProcessCluster(directory)) {
            RegistryClient client = cluster.client;
            double startMs = measureMs(() -> client.acquireEpoch(client.getLease(), "benchmark"));
            double writeMs = measureMs(() -> IntStream.range(0, WRITE_COUNT).forEach(_ -> client.renewEpoch(1)));
            int leader = cluster.awaitLeader();
            cluster.sendSignal("STOP", leader);
            double pauseMs = measureMs(() -> client.renewEpoch(1));
            cluster.sendSignal("CONT", leader);
            cluster.killMembers(cluster.awaitLeader());
            double killMs = measureMs(() -> client.renewEpoch(1));
            System.out.printf(
                    "first write %.0f ms, mean write %.1f ms, leader paused %.0f ms, leader killed %.0f ms%n",
                    startMs, writeMs / WRITE_COUNT, pauseMs, killMs);
        }
    }

    private static double measureMs(Runnable action) {
        long startNs = System.nanoTime();
        action.run();
        return (System.nanoTime() - startNs) / 1e6;
    }
}
