package dev.effectcert.experiment.action;

import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.experiment.interpreter.state.Stopwatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Resets connections of the host to its services and peers. */
final class ResetConnections implements Action {
    private final CompletableFuture<List<Event>> events;

    /** {@code reset} starts it, and completes with the number of connections. */
    ResetConnections(ActionContext context, Supplier<CompletableFuture<Integer>> reset) {
        Stopwatch stopwatch = context.startStopwatch();
        events = reset.get().thenApply(connectionCount -> {
            if (connectionCount == 0) {
                return List.of();
            }
            Event event = new ConnectionsReset(
                    context.trigger().sender(),
                    connectionCount,
                    stopwatch.getElapsedTime().toNanos());
            context.cell().getRecorder().recordEvent(event);
            return List.of(event);
        });
    }

    @Override
    public Status confirmAction() {
        if (!events.isDone()) {
            return Status.PENDING;
        }
        return events.join().isEmpty() ? Status.INAPPLICABLE : Status.APPLIED;
    }

    @Override
    public List<Event> listEvents() {
        return events.join();
    }

    @Override
    public boolean healAction() {
        return true;
    }
}
