package dev.effectcert.experiment.action;

import dev.effectcert.experiment.interpreter.state.Stopwatch;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Sends one start request or dispatch to all hosts at once, and again while every host fails it. */
final class CallEveryHost implements Action {
    private final int hostCount;
    private final IntFunction<CompletableFuture<Boolean>> request;
    private final Stopwatch requestAge;
    private final Duration briefHold;
    private List<CompletableFuture<Boolean>> responses;

    CallEveryHost(ActionContext context, IntFunction<CompletableFuture<Boolean>> request) {
        this.request = request;
        hostCount = context.cell().getHostCount();
        requestAge = context.startStopwatch();
        briefHold = context.times().getBriefHold();
        responses = sendRequests();
    }

    /** A request may be waiting for a lock of the transaction that is held at the point, so the wait is brief. */
    @Override
    public Status confirmAction() {
        return healAction() || requestAge.hasReached(briefHold) ? Status.APPLIED : Status.PENDING;
    }

    /** The first requests after a restart of the services can fail on connections that the crash closed. */
    @Override
    public boolean isReadyToHeal() {
        boolean isAccepted = responses.stream().anyMatch(response -> response.getNow(false));
        if (!isAccepted && healAction() && requestAge.hasReached(briefHold)) {
            responses = sendRequests();
        }
        return isAccepted;
    }

    @Override
    public boolean healAction() {
        return responses.stream().allMatch(CompletableFuture::isDone);
    }

    private List<CompletableFuture<Boolean>> sendRequests() {
        requestAge.restart();
        return IntStream.range(0, hostCount).mapToObj(request).toList();
    }
}
