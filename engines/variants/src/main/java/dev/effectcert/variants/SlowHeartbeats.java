package dev.effectcert.variants;

import dev.effectcert.reference.host.Claimer;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.store.Claim;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.reference.store.StoreClient;
import dev.effectcert.sdk.Threads;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Renews each lease less often than the declared {@code takeoverTimeout}, so that no trace sees a renewal. It needs a long lease. */
final class SlowHeartbeats extends Claimer {
    private static final Duration INTERVAL = Duration.ofMillis(2500);

    private final boolean endsOnError;

    /** It is a defect of kind C if the renewal {@code endsOnError}. */
    SlowHeartbeats(HostContext context, boolean endsOnError) {
        super(context);
        this.endsOnError = endsOnError;
    }

    @Override
    public Optional<Snapshot> claimWorkflow(StoreClient store, String workflowId) {
        Optional<Snapshot> claimed = store.claimWorkflow(workflowId, createExecutorId());
        Thread executor = Thread.currentThread();
        claimed.ifPresent(snapshot -> Thread.startVirtualThread(() -> renewLease(snapshot.claim(), executor)));
        return claimed;
    }

    private void renewLease(Claim claim, Thread executor) {
        long errorCount = context.store().getErrorReplyCount();
        Threads.sleep(INTERVAL);
        while (executor.isAlive()) {
            context.store().renewLeases(List.of(claim));
            if (endsOnError && context.store().getErrorReplyCount() > errorCount) {
                return;
            }
            Threads.sleep(INTERVAL);
        }
    }
}
