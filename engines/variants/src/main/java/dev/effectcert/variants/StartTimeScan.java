package dev.effectcert.variants;

import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.store.Snapshot;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A periodic scan takes a running step whose start time precedes its host's for an orphan, and runs it again. */
final class StartTimeScan extends HonestRunners.SendThenRecord {
    private static final Duration SCAN_DELAY = Duration.ofSeconds(8);

    private final long hostStartMs = System.currentTimeMillis();
    private final boolean resetsStartTime;

    /** The scan is safe only if a takeover {@code resetsStartTime}. */
    StartTimeScan(HostContext context, boolean resetsStartTime) {
        super(context);
        this.resetsStartTime = resetsStartTime;
    }

    @Override
    public void runStep(Snapshot snapshot, int stepIndex) {
        if (!snapshot.workflow().steps().get(stepIndex).gated()) {
            super.runStep(snapshot, stepIndex);
            return;
        }
        String rowId = "start/" + getLogicalId(snapshot.workflow(), stepIndex)
                + (resetsStartTime ? "/" + snapshot.claim().epoch() : "");
        MarkerRows.writeOnce(context.store(), rowId, Long.toString(System.currentTimeMillis()));
        long startMs =
                Long.parseLong(MarkerRows.readValue(context.store(), rowId).orElseThrow());

        CompletableFuture<?> scan = CompletableFuture.runAsync(
                () -> {
                    if (startMs < hostStartMs) {
                        runAndSend(snapshot.workflow(), stepIndex);
                    }
                },
                CompletableFuture.delayedExecutor(
                        SCAN_DELAY.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread));
        try {
            super.runStep(snapshot, stepIndex);
        } finally {
            scan.cancel(false);
        }
    }
}
