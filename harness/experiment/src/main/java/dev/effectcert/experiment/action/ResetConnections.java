package dev.effectcert.experiment.action;

import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.experiment.interpreter.state.Stopwatch;
import java.util.concurrent.CompletableFuture;

/** Resets every connection of the host to its services and peers. */
final class ResetConnections implements Action {
    private final CompletableFuture<Status> status;

    ResetConnections(ActionContext context) {
        Stopwatch stopwatch = context.startStopwatch();
        status = context.cell().resetConnections(context.getHost()).thenApply(connectionCount -> {
            if (connectionCount == 0) {
                return Status.INAPPLICABLE;
            }
            long durationNs = stopwatch.getElapsedTime().toNanos();
            context.cell()
                    .getRecorder()
                    .recordEvent(new ConnectionsReset(context.trigger().sender(), connectionCount, durationNs));
            return Status.APPLIED;
        });
    }

    @Override
    public Status confirmAction() {
        return status.getNow(Status.PENDING);
    }

    @Override
    public boolean healAction() {
        return true;
    }
}
