package dev.effectcert.coordinator.task.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Virtual time, the network, and the only source of randomness. */
final class World {
    static final long SECOND_NS = 1_000_000_000;
    private static final long CALL_TIMEOUT_NS = 5 * SECOND_NS;

    private record Event(long timeNs, long sequence, Runnable action) {}

    /** One process of a node, from its start to its crash. */
    final class Node {
        final String name;
        boolean isAlive = true;
        long pauseEndNs;

        Node(String name) {
            this.name = name;
        }

        void scheduleAction(long delayNs, Runnable action) {
            World.this.scheduleAction(delayNs, () -> {
                if (isAlive && nowNs < pauseEndNs) {
                    // What piled up during a pause runs in any order.
                    scheduleAction(pauseEndNs - nowNs + random.nextLong(1000), action);
                } else if (isAlive) {
                    action.run();
                }
            });
        }
    }

    final SplittableRandom random;
    final Mutation mutation;
    final Map<Property, String> violations = new TreeMap<>();
    /** Each entry drops the messages from its first node to its second. */
    private final List<List<String>> cutLinks = new ArrayList<>();

    long nowNs;
    long eventCount;
    long movedWorkflowCount;
    /** Whether messages are delayed, writes are lost and seals are disturbed at random. */
    boolean isUnreliable;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeNs).thenComparingLong(Event::sequence));

    World(long seed, Mutation mutation) {
        random = new SplittableRandom(seed);
        this.mutation = mutation;
    }

    void checkProperty(Property property, boolean holds, Object subject, String problem) {
        if (!holds) {
            violations.putIfAbsent(property, "at %d s, %s %s".formatted(nowNs / SECOND_NS, subject, problem));
        }
    }

    void scheduleAction(long delayNs, Runnable action) {
        events.add(new Event(nowNs + delayNs, eventCount++, action));
    }

    void runUntil(long deadlineNs) {
        while (nowNs < deadlineNs) {
            Event event = events.remove();
            nowNs = event.timeNs();
            event.action().run();
        }
    }

    long drawDurationNs(double minSeconds, double maxSeconds) {
        return (long) (random.nextDouble(minSeconds, maxSeconds) * SECOND_NS);
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    void cutLink(String source, String target, long durationNs) {
        List<String> link = List.of(source, target);
        cutLinks.add(link);
        scheduleAction(durationNs, () -> cutLinks.remove(link));
    }

    boolean isConnected(String source, String target) {
        return cutLinks.isEmpty() || !cutLinks.contains(List.of(source, target));
    }

    void sendMessage(Node source, Node target, Runnable delivery) {
        if (isConnected(source.name, target.name)) {
            boolean isSlow = isUnreliable && random.nextInt(50) == 0;
            target.scheduleAction(isSlow ? drawDurationNs(0.2, 2) : drawDurationNs(0.001, 0.01), delivery);
        }
    }

    /** An empty result of {@code handler} is a refusal. */
    <T> CompletableFuture<T> callProcess(Node caller, Node callee, Supplier<Optional<T>> handler) {
        CompletableFuture<T> reply = new CompletableFuture<>();
        sendMessage(caller, callee, () -> {
            Optional<T> result = handler.get();
            sendMessage(callee, caller, () -> result.ifPresentOrElse(reply::complete, () -> reply.cancel(false)));
        });
        caller.scheduleAction(CALL_TIMEOUT_NS, () -> {
            if (!reply.isDone()) {
                reply.cancel(false);
            }
        });
        return reply;
    }
}
