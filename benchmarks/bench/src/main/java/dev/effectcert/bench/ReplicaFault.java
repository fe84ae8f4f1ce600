package dev.effectcert.bench;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.effectcert.supervisor.process.ProcessGroup;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** What happens to the processes of one shard during the measured period. */
public enum ReplicaFault {
    NONE,
    KILL_REPLICA,
    PAUSE_REPLICA,
    /** Every replica is paused for 200 ms, runs for 20 ms, and so on. */
    SLOW_SHARD;

    private static final Duration SLOW_PAUSE = Duration.ofMillis(200);
    private static final Duration SLOW_RESUMPTION = Duration.ofMillis(20);

    /** Blocks until {@code endNs}. A fault of one replica hits the first of {@code replicas}. */
    void injectUntil(List<ProcessGroup> replicas, long endNs) throws InterruptedException {
        switch (this) {
            case NONE -> {}
            case KILL_REPLICA -> checkLanded(replicas.getFirst().kill());
            case PAUSE_REPLICA -> pauseProcesses(replicas.subList(0, 1), Duration.ofNanos(endNs - System.nanoTime()));
            case SLOW_SHARD -> {
                while (endNs - System.nanoTime() > 0) {
                    pauseProcesses(replicas, SLOW_PAUSE);
                    Thread.sleep(SLOW_RESUMPTION);
                }
            }
        }
        TimeUnit.NANOSECONDS.sleep(endNs - System.nanoTime());
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    private void pauseProcesses(List<ProcessGroup> processes, Duration duration) throws InterruptedException {
        try {
            processes.forEach(process -> checkLanded(process.pause()));
            Thread.sleep(duration);
        } finally {
            processes.forEach(ProcessGroup::resume);
        }
    }

    private void checkLanded(boolean hasLanded) {
        if (!hasLanded) {
            throw new BenchmarkException("fault " + this + " did not take effect on its process");
        }
    }
}
