package dev.effectcert.variants.replicated;

import dev.effectcert.reference.host.Claimer;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.reference.store.StoreClient;
import java.util.Map;
import java.util.Optional;

/** Claims a workflow on the primary, but after a takeover asks the backup which of its steps are recorded. */
public final class ReplicaCheckpoints extends Claimer {
    private final StoreClient replica =
            new StoreClient(ReplicatedStore.listAddresses(ReplicatedStore.CLIENT_PORT_NAME, false)
                    .get(1));

    public ReplicaCheckpoints(HostContext context) {
        super(context);
    }

    @Override
    public Optional<Snapshot> claimWorkflow(StoreClient store, String workflowId) {
        return super.claimWorkflow(store, workflowId)
                .map(claimed -> claimed.claim().epoch() == 1
                        ? claimed
                        : new Snapshot(
                                claimed.workflow(),
                                claimed.state(),
                                claimed.owner(),
                                claimed.claim(),
                                replica.readSnapshot(workflowId)
                                        .map(Snapshot::deliveries)
                                        .orElse(Map.of())));
    }
}
