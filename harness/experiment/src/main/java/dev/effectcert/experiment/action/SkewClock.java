package dev.effectcert.experiment.action;

import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Steps the host's wall clock away from the other processes' clocks, and back when it is healed. */
final class SkewClock extends ClockFault {
    /** The skew and the step back then add up to a quarter of a lease, which no correct engine loses it to. */
    private static final int SKEWS_PER_TIMEOUT = 8;

    private final ActionContext context;
    private @Nullable CompletableFuture<?> healing;

    /** {@code direction} is 1 for a clock that is ahead, and -1 for one that is behind. */
    SkewClock(ActionContext context, int direction) {
        super(context.cell()
                .shiftHostClock(context.getHost(), chooseSkew(context).multipliedBy(direction)));
        this.context = context;
    }

    @Override
    public boolean healAction() {
        if (healing == null) {
            healing = context.cell().shiftHostClock(context.getHost(), Duration.ZERO);
        }
        return healing.thenApply(_ -> true).getNow(false);
    }

    /** An engine may compare a lease with its hosts' clocks. Only under exactly-once does a lost lease permit nothing. */
    private static Duration chooseSkew(ActionContext context) {
        Manifest manifest = context.cell().getManifest();
        Duration takeoverTimeout = manifest.timings().takeoverTimeout();
        if (manifest.guarantee() == Guarantee.EXACTLY_ONCE && takeoverTimeout != null) {
            return context.times().getExpiryTime().multipliedBy(2);
        }
        return Objects.requireNonNullElse(takeoverTimeout, manifest.timings().ackTimeout())
                .dividedBy(SKEWS_PER_TIMEOUT);
    }
}
