package dev.effectcert.experiment.action;

import java.util.concurrent.CompletableFuture;

/** A shift of clocks, which is inapplicable unless each of its processes has provably seen it. */
class ClockFault implements Action {
    private final CompletableFuture<Boolean> shift;

    /** {@code shift} completes with whether every process has seen it. */
    ClockFault(CompletableFuture<Boolean> shift) {
        this.shift = shift;
    }

    @Override
    public Status confirmAction() {
        return shift.thenApply(isSeen -> isSeen ? Status.APPLIED : Status.INAPPLICABLE)
                .getNow(Status.PENDING);
    }

    @Override
    public boolean healAction() {
        return true;
    }
}
