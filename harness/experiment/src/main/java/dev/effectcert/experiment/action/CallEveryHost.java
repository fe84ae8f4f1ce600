package dev.effectcert.experiment.action;

import dev.effectcert.experiment.interpreter.state.Stopwatch;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Sends one start request or dispatch to all hosts at once. */
final class CallEveryHost implements Action {
    private final List<CompletableFuture<Boolean>> responses;
    private final Stopwatch stopwatch;
    private final Duration briefHold;

    CallEveryHost(ActionContext context, IntFunction<CompletableFuture<Boolean>> request) {
        responses = IntStream.range(0, context.cell().getHostCount())
                .mapToObj(request)
                .toList();
        stopwatch = context.startStopwatch();
        briefHold = context.times().getBriefHold();
    }

    /** A request may be waiting for a lock of the transaction that is held at the point, so the wait is brief. */
    @Override
    public Status confirmAction() {
        return healAction() || stopwatch.hasReached(briefHold) ? Status.APPLIED : Status.PENDING;
    }

    @Override
    public boolean healAction() {
        return responses.stream().allMatch(CompletableFuture::isDone);
    }
}
