package dev.effectcert.gateway;

import dev.effectcert.plan.Partition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Holds the attempts and acks of hosts that are partitioned from the witness. Thread-safe. */
final class Partitions {
    /** Beyond this count the oldest task of a host is released early, because none may be discarded. */
    static final int MAX_HELD_TASKS = 1024;

    private record HeldTask(ConnectionLoop loop, Runnable action) {}

    private record HostPartition(Partition.Direction direction, Runnable onHeld, Deque<HeldTask> tasks) {}

    // Read without the lock, so that a host without a partition does not contend for it.
    private final Map<Integer, HostPartition> partitionsByHost = new ConcurrentHashMap<>();

    synchronized void partitionHost(int host, Partition.Direction direction, Runnable onHeld) {
        partitionsByHost.compute(
                host,
                (_, previous) ->
                        new HostPartition(direction, onHeld, previous == null ? new ArrayDeque<>() : previous.tasks()));
    }

    /** Queues the held tasks of {@code host} on their loops, in the order in which they were held. */
    synchronized void healHost(int host) {
        HostPartition partition = partitionsByHost.remove(host);
        if (partition != null) {
            partition.tasks().forEach(Partitions::releaseTask);
        }
    }

    synchronized void healAllHosts() {
        List.copyOf(partitionsByHost.keySet()).forEach(this::healHost);
    }

    synchronized boolean isEmpty() {
        return partitionsByHost.isEmpty();
    }

    /** Runs {@code action} now, or later on {@code loop} if a partition holds the {@code direction} of {@code host}. */
    void runWhenConnected(int host, Partition.Direction direction, ConnectionLoop loop, Runnable action) {
        if (!partitionsByHost.containsKey(host) || !holdTask(host, direction, new HeldTask(loop, action))) {
            action.run();
        }
    }

    private synchronized boolean holdTask(int host, Partition.Direction direction, HeldTask task) {
        HostPartition partition = partitionsByHost.get(host);
        if (partition == null
                || (partition.direction() != direction && partition.direction() != Partition.Direction.BOTH)) {
            return false;
        }
        partition.tasks().add(task);
        partition.onHeld().run();
        if (partition.tasks().size() > MAX_HELD_TASKS) {
            releaseTask(partition.tasks().remove());
        }
        return true;
    }

    private static void releaseTask(HeldTask task) {
        task.loop().submitTask(task.action());
    }
}
