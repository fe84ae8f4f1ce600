package dev.effectcert.coordinator;

import dev.effectcert.witness.reader.ShardUnavailableException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Limits the total time for which one execution of a run waits for a shard. Until then an unreachable shard delays the verdict, and
 * afterwards its streams count as missing. Thread-safe.
 */
final class WitnessWait {
    static final int OUTAGE_TIMEOUTS_PER_WAIT = 10;
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    /** Throws {@link ShardUnavailableException} if a shard does not respond. */
    @FunctionalInterface
    interface WitnessCall<T> {
        T callWitness() throws IOException, InterruptedException;
    }

    private final Duration timeout;
    private volatile @Nullable String problem;

    // Both are guarded by this.
    private long waitedNs;
    private long countedUntilNs = System.nanoTime();

    /** With a {@code timeout} of zero, the wait expires at the first failure. */
    WitnessWait(Duration timeout) {
        this.timeout = timeout;
    }

    /** Returns why a call is waiting, or has failed. */
    Optional<String> findProblem() {
        return Optional.ofNullable(problem);
    }

    /** Repeats {@code call} while a shard is unavailable. Returns empty once the wait has expired, from when on it makes no call. */
    <T> Optional<T> repeatCall(WitnessCall<T> call, Consumer<String> problemListener)
            throws IOException, InterruptedException {
        while (!hasExpired()) {
            long startNs = System.nanoTime();
            try {
                T result = call.callWitness();
                problem = hasExpired() ? problem : null;
                return Optional.of(result);
            } catch (ShardUnavailableException e) {
                String cause = "the witness did not supply a task's streams: " + e.getMessage();
                problem = cause;
                problemListener.accept(cause);
                Thread.sleep(Collections.min(List.of(RETRY_INTERVAL, timeout)));
                addWait(startNs);
            }
        }
        return Optional.empty();
    }

    private synchronized boolean hasExpired() {
        return waitedNs > timeout.toNanos();
    }

    /** The calls of several tasks wait at once. */
    private synchronized void addWait(long startNs) {
        long nowNs = System.nanoTime();
        waitedNs += Math.min(nowNs - startNs, nowNs - countedUntilNs);
        countedUntilNs = nowNs;
    }
}
