package dev.effectcert.variants;

import dev.effectcert.reference.host.Claimer;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.reference.store.StoreClient;
import java.util.Map;
import java.util.Optional;

/** A successor reads the checkpoints in a request of its own, after its claim. */
final class RecoveryReads extends Claimer {
    private final boolean repeatsFailedRead;

    /** Unless it {@code repeatsFailedRead}, an error reply counts as a workflow without checkpoints. */
    RecoveryReads(HostContext context, boolean repeatsFailedRead) {
        super(context);
        this.repeatsFailedRead = repeatsFailedRead;
    }

    @Override
    public Optional<Snapshot> claimWorkflow(StoreClient store, String workflowId) {
        return super.claimWorkflow(store, workflowId)
                .map(claimed -> claimed.claim().epoch() == 1 ? claimed : readCheckpoints(store, claimed));
    }

    private Snapshot readCheckpoints(StoreClient store, Snapshot claimed) {
        long errorCount = store.getErrorReplyCount();
        Snapshot stored = store.readSnapshot(claimed.workflow().workflowId()).orElseThrow();
        boolean isRead = repeatsFailedRead || store.getErrorReplyCount() == errorCount;
        return new Snapshot(
                claimed.workflow(),
                claimed.state(),
                claimed.owner(),
                claimed.claim(),
                isRead ? stored.deliveries() : Map.of(),
                claimed.endedWaits());
    }
}
