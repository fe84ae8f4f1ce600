package dev.effectcert.experiment.action;

import dev.effectcert.experiment.cell.api.Cell;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Steps one host's wall clock away from the other processes' clocks, and back when it is healed. */
final class SkewClock extends ClockFault {
    private final Cell cell;
    private final int host;
    private @Nullable CompletableFuture<?> healing;

    SkewClock(Cell cell, int host, Duration offset) {
        super(cell.shiftHostClock(host, offset));
        this.cell = cell;
        this.host = host;
    }

    @Override
    public boolean healAction() {
        if (healing == null) {
            healing = cell.shiftHostClock(host, Duration.ZERO);
        }
        return healing.thenApply(_ -> true).getNow(false);
    }
}
