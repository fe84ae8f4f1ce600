package dev.effectcert.witness.reader;

import dev.effectcert.witness.rpc.ReplicaApi;
import dev.effectcert.witness.rpc.Scheduler;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One call to every replica of a shard, whose responses a blocking caller collects as they arrive. Not thread-safe. */
final class Broadcast<T> {
    private final Scheduler scheduler;
    private final SortedMap<Integer, CompletableFuture<T>> outstanding = new TreeMap<>();
    private final SortedMap<Integer, T> responses = new TreeMap<>();
    private final List<String> failures = new ArrayList<>();

    Broadcast(
            Scheduler scheduler, List<? extends ReplicaApi> replicas, Function<ReplicaApi, CompletableFuture<T>> call) {
        this.scheduler = scheduler;
        for (int index = 0; index < replicas.size(); index++) {
            outstanding.put(index, call.apply(replicas.get(index)));
        }
    }

    /** Blocks until another call has ended. Returns false if none was outstanding. */
    boolean awaitNextCall() throws InterruptedIOException {
        if (outstanding.isEmpty()) {
            return false;
        }
        scheduler.awaitCompletion(CompletableFuture.anyOf(outstanding.values().toArray(CompletableFuture<?>[]::new)));
        collectEndedCalls();
        return true;
    }

    void awaitAllCalls() throws InterruptedIOException {
        while (!outstanding.isEmpty()) {
            awaitNextCall();
        }
    }

    /** Does not block. */
    void collectEndedCalls() {
        outstanding.entrySet().removeIf(entry -> collectCall(entry.getKey(), entry.getValue()));
    }

    /** Returns the collected responses by replica index. */
    SortedMap<Integer, T> getResponses() {
        return responses;
    }

    String describeFailures() {
        return String.join("; ", failures);
    }

    private boolean collectCall(int index, CompletableFuture<T> call) {
        if (!call.isDone()) {
            return false;
        }
        if (call.isCompletedExceptionally()) {
            failures.add("replica " + index + ": " + call.exceptionNow().getMessage());
        } else {
            responses.put(index, call.resultNow());
        }
        return true;
    }
}
