package dev.effectcert.variants;

import dev.effectcert.reference.host.Claimer;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.PeriodicTask;
import dev.effectcert.reference.host.WorkflowRun;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.reference.store.StoreClient;
import dev.effectcert.reference.store.WorkflowState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Each process registers itself and its claims. A periodic sweep runs the workflows whose owner is not registered. */
final class OrphanSweep extends Claimer {
    private static final String PROCESS_PREFIX = "process-";
    private static final String CLAIM_PREFIX = "claim-";
    private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(1);

    private final int processNumber;
    private final boolean rereadsProcesses;
    private int processCount;
    private int claimCount;

    /** Unless it {@code rereadsProcesses}, the sweep misses a process that registers and claims between its two reads. */
    OrphanSweep(HostContext context, boolean rereadsProcesses) {
        super(context);
        this.rereadsProcesses = rereadsProcesses;
        String rowId = MarkerRows.appendValue(
                context.store(), PROCESS_PREFIX, UUID.randomUUID().toString());
        processNumber = Integer.parseInt(rowId.substring(PROCESS_PREFIX.length()));
        var _ = new PeriodicTask(SWEEP_INTERVAL, 1, this::sweepClaims);
    }

    @Override
    public Optional<Snapshot> claimWorkflow(StoreClient store, String workflowId) {
        Optional<Snapshot> claimed = super.claimWorkflow(store, workflowId);
        if (claimed.isPresent() && claimed.get().workflow().steps().getFirst().gated()) {
            MarkerRows.appendValue(context.store(), CLAIM_PREFIX, processNumber + " " + workflowId);
        }
        return claimed;
    }

    private void sweepClaims() {
        readProcesses();
        List<String> claims = readNewClaims();
        if (rereadsProcesses && !claims.isEmpty()) {
            readProcesses();
        }
        claims.stream()
                .map(claim -> claim.split(" ", 2))
                .filter(fields -> Integer.parseInt(fields[0]) >= processCount)
                .flatMap(fields -> context.store().readSnapshot(fields[1]).stream())
                .filter(orphan -> orphan.state() == WorkflowState.LEASED)
                .forEach(orphan -> Thread.startVirtualThread(
                        new WorkflowRun(orphan, new HonestRunners.SendThenRecord(context))::runSteps));
    }

    private void readProcesses() {
        while (context.store().readState(PROCESS_PREFIX + processCount) != WorkflowState.UNKNOWN) {
            processCount++;
        }
    }

    private List<String> readNewClaims() {
        List<String> claims = new ArrayList<>();
        while (MarkerRows.readValue(context.store(), CLAIM_PREFIX + claimCount)
                .map(claims::add)
                .isPresent()) {
            claimCount++;
        }
        return claims;
    }
}
