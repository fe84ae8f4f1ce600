package dev.effectcert.lab.receipt;

import dev.effectcert.lab.api.LostWrite;
import dev.effectcert.lab.queue.RegistrySession;
import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.lab.queue.RunStore;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.HttpStatusException;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports the writes that a rollback of the registry has lost, and restores them from their receipts. Thread-safe. */
public final class RollbackRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(RollbackRecovery.class);

    private final List<Address> nodes;
    private final RegistrySession session;
    private final RunStore store;
    private final ReceiptComparer comparer;

    RollbackRecovery(List<Address> nodes, RegistrySession session, RunStore store, ReceiptComparer comparer) {
        this.nodes = nodes;
        this.session = session;
        this.store = store;
        this.comparer = comparer;
    }

    public List<LostWrite> listLostWrites() {
        store.confirmRecords();
        NodeCalls.callNodes(nodes, node -> comparer.compareReceipts(node, "", NodeCalls.CALL_TIMEOUT));
        List<String> unreadNames = comparer.listUnreadNames();
        if (!unreadNames.isEmpty()) {
            throw new HttpStatusException(
                    500,
                    "no node supplied an intact copy of the receipts " + unreadNames
                            + "; start every node, or else delete those files from receipts/ and restart the coordinators");
        }
        // A lost publication implies the loss of the run's files.
        return sortLostReceipts()
                .filter(receipt -> receipt.kind() != LostWrite.Kind.FINISHED
                        || !comparer.isLost(new Receipt(LostWrite.Kind.PUBLISHED, receipt.run()).getName()))
                .map(Receipt::describeLoss)
                .toList();
    }

    /**
     * Writes the lost facts to the registry, returns them, and ends the epoch if there were any. Safe to repeat.
     * {@code purger} deletes the files of a run whose purge was lost.
     */
    public List<LostWrite> acceptRollback(Consumer<RunRecord> purger) {
        List<LostWrite> lostWrites = listLostWrites();
        // A publication undoes the cancellation of a lost submission, and so must precede the team's own.
        sortLostReceipts()
                .sorted(Comparator.comparing(receipt -> receipt.kind() == LostWrite.Kind.CANCELLED))
                .forEach(receipt -> {
                    String rerunId = store.findRun(receipt.run().spec().getRerunId())
                            .map(RunRecord::getId)
                            .orElse(null);
                    if (!comparer.isKnown(receipt.getName())) {
                        store.restoreRun(receipt.run().getId(), stored -> receipt.restoreRecord(stored, rerunId));
                    }
                });
        lostWrites.stream()
                .filter(write -> write.kind() == LostWrite.Kind.PURGED)
                .forEach(write -> purger.accept(store.getRun(write.runId())));
        if (!lostWrites.isEmpty()) {
            LOG.warn("The operator accepted the rollback, and {} receipts were restored", lostWrites.size());
            session.closeSession();
        }
        return lostWrites;
    }

    /** By kind, so that a rerun exists before the run that names it is restored. */
    private Stream<Receipt> sortLostReceipts() {
        return comparer.streamLostReceipts().sorted(Comparator.comparing(Receipt::kind));
    }
}
