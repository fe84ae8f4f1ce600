package dev.effectcert.lab.control;

import dev.effectcert.coordinator.CoordinatorContext;
import dev.effectcert.coordinator.TaskCoordinator;
import dev.effectcert.lab.archive.ScratchDirectory;
import dev.effectcert.lab.config.LabConfig;
import dev.effectcert.lab.queue.BuildStore;
import dev.effectcert.lab.queue.RegistrySession;
import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.lab.queue.RunStore;
import dev.effectcert.lab.queue.StorageQuota;
import dev.effectcert.lab.receipt.ReceiptQuorum;
import dev.effectcert.lab.receipt.RollbackDetector;
import dev.effectcert.lab.store.ArchiveStore;
import dev.effectcert.lab.store.BundleStore;
import dev.effectcert.lab.store.ViolationStore;
import dev.effectcert.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.function.Uncheck;

/**
 * What the parts of an active coordinator share for one epoch.
 *
 * @param scratchDirectory holds only what can be had again from the witness nodes and the agents
 */
record LabContext(
        LabConfig config,
        String harnessVersion,
        CoordinatorContext coordinator,
        TaskCoordinator tasks,
        RegistrySession session,
        RunStore store,
        BuildStore builds,
        StorageQuota quota,
        ArchiveStore archives,
        BundleStore bundles,
        ViolationStore violations,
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
                () -> rollbacks.listInstanceIds(listRespondingMembers()));
    }

    void checkNewRun(String runId) {
        rollbacks.checkNewRun(runId, listRespondingMembers());
    }

    /** Precedes the acknowledgement of a change to a run, so that a restore cannot undo the change unnoticed. */
    void awaitReceipts(String runId) throws IOException {
        rollbacks.awaitReceipts(runId, nodes::mayRespond, createQuorum());
    }

    /** Precedes every response that shows {@code run}, so that a restore cannot take back its files unnoticed. */
    void awaitFinishedReceipt(RunRecord run) {
        Uncheck.run(() -> rollbacks.awaitFinishedReceipt(run, nodes::mayRespond, createQuorum()));
    }

    private List<Address> listRespondingMembers() {
        return config.listRegistryMembers().stream().filter(nodes::mayRespond).toList();
    }
}
