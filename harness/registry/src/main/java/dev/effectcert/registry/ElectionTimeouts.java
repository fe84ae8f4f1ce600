package dev.effectcert.registry;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.TimeDuration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adapts a member's election timeouts to the latency of its calls. A vote takes several fsyncs, so with any fixed timeout a
 * slow enough disk fails every election. Timeouts affect only liveness. Thread-safe.
 */
final class ElectionTimeouts {
    static final Duration INITIAL_MIN = Duration.ofMillis(300);
    static final Duration INITIAL_MAX = Duration.ofMillis(800);

    private static final Logger LOG = LoggerFactory.getLogger(ElectionTimeouts.class);
    private static final int MAX_FACTOR = 32;
    private static final Duration DECAY_INTERVAL = Duration.ofSeconds(10);

    private final IntConsumer factorListener;
    private int factor = 1;
    private long lastIncreaseNs;
    private long decayStartNs;

    ElectionTimeouts(IntConsumer factorListener, long nowNs) {
        this.factorListener = factorListener;
        lastIncreaseNs = nowNs;
        decayStartNs = nowNs;
    }

    /**
     * Doubles the timeouts if a reply came too late for this member to get or keep a leader, and halves them while replies are
     * fast. A peer that is down sends no reply, so an outage does not delay the election that follows it.
     */
    synchronized void recordReply(long sentNs, long nowNs, boolean hasLeader) {
        long latencyNs = nowNs - sentNs;
        long minNs = INITIAL_MIN.toNanos() * factor;
        if (latencyNs > minNs / 4) {
            decayStartNs = nowNs;
        }
        // All calls that one pause of this process delayed count once.
        if (!hasLeader && latencyNs > minNs && sentNs - lastIncreaseNs >= 0 && factor < MAX_FACTOR) {
            lastIncreaseNs = nowNs;
            setFactor(factor * 2);
            LOG.warn(
                    "The registry has no leader, and a call between members took {} ms; a disk or the network is slow. The election timeout is now {} to {} ms",
                    TimeUnit.NANOSECONDS.toMillis(latencyNs),
                    INITIAL_MIN.toMillis() * factor,
                    INITIAL_MAX.toMillis() * factor);
        } else if (factor > 1 && hasLeader && nowNs - decayStartNs > DECAY_INTERVAL.toNanos()) {
            decayStartNs = nowNs;
            setFactor(factor / 2);
        }
    }

    private void setFactor(int newFactor) {
        factor = newFactor;
        factorListener.accept(factor);
    }

    /** Ratis reads these fields at each use, but has no setter. A restart with other settings would need both peers. */
    static void applyFactor(RaftServer.Division division, int factor) {
        DivisionProperties properties = division.properties();
        RaftProperties settings = division.getRaftServer().getProperties();
        // Until a member's first candidacy ends, or it hears from a leader, Ratis reads these two settings instead.
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(settings, toDuration(INITIAL_MAX.multipliedBy(factor)));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(settings, toDuration(INITIAL_MIN.multipliedBy(factor)));
        // Factors change by 2, so the minimum stays below the maximum between the two writes.
        setField(properties, "rpcTimeoutMin", INITIAL_MIN.multipliedBy(factor));
        setField(properties, "rpcTimeoutMax", INITIAL_MAX.multipliedBy(factor));
    }

    private static TimeDuration toDuration(Duration value) {
        return TimeDuration.valueOf(value.toMillis(), TimeUnit.MILLISECONDS);
    }

    private static void setField(DivisionProperties properties, String name, Duration value) {
        try {
            Field field = properties.getClass().getDeclaredField(name);
            field.setAccessible(true);
            field.set(properties, toDuration(value));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis has no field " + name, e);
        }
    }
}
