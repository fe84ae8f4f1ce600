package dev.effectcert.experiment.action;

import dev.effectcert.experiment.interpreter.state.Stopwatch;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Sends one start request or dispatch to several hosts at once, and again while each of them fails it. */
final class CallHosts implements Action {
    private final List<Integer> hosts;
    private final IntFunction<CompletableFuture<Boolean>> request;
    private final Stopwatch requestAge;
    private final Duration briefHold;
    private List<CompletableFuture<Boolean>> responses;

    /** Calls every host. */
    CallHosts(ActionContext context, IntFunction<CompletableFuture<Boolean>> request) {
        this(context, IntStream.range(0, context.cell().getHostCount()).boxed().toList(), request);
    }

    CallHosts(ActionContext context, List<Integer> hosts, IntFunction<CompletableFuture<Boolean>> request) {
        this.request = request;
        this.hosts = hosts;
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
        return hosts.stream().map(request::apply).toList();
    }
}
