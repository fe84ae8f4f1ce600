package dev.effectcert.variants;

import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.store.Claim;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.reference.store.StoreClient;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Workflows that are never dispatched, which variants use as shared variables in the unmodified store. */
final class MarkerRows {
    private MarkerRows() {}

    /** Returns whether the row holds {@code value} afterwards. Such a row has no lease, so no host takes it over. */
    static boolean writeOnce(StoreClient store, String rowId, String value) {
        store.createWorkflow(new Workflow(rowId, true, List.of(new Step(rowId, value, List.of(), false))));
        return readValue(store, rowId).equals(Optional.of(value));
    }

    /** Writes {@code value} to the first free row of those numbered from 0 after {@code prefix}, and returns its id. */
    static String appendValue(StoreClient store, String prefix, String value) {
        int rowIndex = 0;
        while (!writeOnce(store, prefix + rowIndex, value)) {
            rowIndex++;
        }
        return prefix + rowIndex;
    }

    static Optional<String> readValue(StoreClient store, String rowId) {
        return store.readSnapshot(rowId)
                .map(row -> row.workflow().steps().getFirst().payload());
    }

    /** Returns a claim to the first caller in the run, and to no other. */
    static Optional<Claim> claimFirst(StoreClient store, String rowId) {
        store.createWorkflow(new Workflow(rowId, true, List.of()));
        return store.claimWorkflow(rowId, UUID.randomUUID().toString())
                .map(Snapshot::claim)
                .filter(claim -> claim.epoch() == 1);
    }
}
