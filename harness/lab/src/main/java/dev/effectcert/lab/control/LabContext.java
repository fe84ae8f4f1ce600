package dev.effectcert.lab.control;

import dev.effectcert.coordinator.CoordinatorContext;
import dev.effectcert.lab.archive.ScratchDirectory;
import dev.effectcert.lab.config.LabConfig;
import dev.effectcert.lab.queue.BuildStore;
import dev.effectcert.lab.queue.RegistrySession;
import dev.effectcert.lab.queue.RunStore;
import dev.effectcert.lab.queue.StorageQuota;
import dev.effectcert.lab.receipt.ReceiptQuorum;
import dev.effectcert.lab.receipt.RollbackDetector;
import dev.effectcert.lab.store.ArchiveStore;
import dev.effectcert.lab.store.BundleStore;
import java.io.IOException;
import java.nio.file.Path;

/**
 * What the parts of an active coordinator share for one epoch.
 *
 * @param scratchDirectory holds only what can be had again from the witness nodes and the agents
 */
record LabContext(
        LabConfig config,
        String harnessVersion,
        CoordinatorContext coordinator,
        RegistrySession session,
        RunStore store,
        BuildStore builds,
        StorageQuota quota,
        ArchiveStore archives,
        BundleStore bundles,
        NodeMonitor nodes,
        RollbackDetector rollbacks,
        Path scratchDirectory) {
    ScratchDirectory createScratch() throws IOException {
        return ScratchDirectory.createIn(scratchDirectory);
    }

    ReceiptQuorum createQuorum() {
        return new ReceiptQuorum(
                config.listReceiptHolders(),
                LabConfig.listAddresses(config.coordinators()),
                () -> rollbacks.listStartTimes(config.listRegistryMembers().stream()
                        .filter(nodes::mayRespond)
                        .toList()));
    }

    /** Precedes the acknowledgement of a change to a run, so that a restore cannot undo the change unnoticed. */
    void awaitReceipts(String runId) throws IOException {
        rollbacks.awaitReceipts(runId, nodes::mayRespond, createQuorum());
    }
}
