package dev.effectcert.reference.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.protocol.Workflow;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

class WorkflowTableTest {
    private static final Duration LEASE = StoreServer.LEASE_DURATION;
    private static final Delivery DELIVERY = new Delivery("delivery", "execution");
    private static final String ID = "workflow";

    @TempDir
    Path directory;

    private long nowNs;
    private Database database;
    private WorkflowTable table;

    @BeforeEach
    void openTable() throws Exception {
        database = new Database(directory);
        table = new WorkflowTable(database, new StorePolicy(), () -> nowNs);
        createWorkflow(ID, true);
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @Test
    void shouldGrantClaimToOneExecutorAndRepeatItsGrant() throws Exception {
        Snapshot granted = claimWorkflow("first");
        assertThat(granted.claim()).isEqualTo(new Claim(ID, 1));
        assertThat(claimWorkflow("second")).isNull();
        assertThat(claimWorkflow("first")).isEqualTo(granted);
    }

    @Test
    void shouldAllowTakeoverOnlyAfterRenewedLeaseExpires() throws Exception {
        Claim claim = claimWorkflow("first").claim();
        nowNs += LEASE.toNanos() / 2;
        table.applyOperation(new Request.RenewLeases(List.of(claim)));
        nowNs += LEASE.toNanos() - 1;
        assertThat(claimWorkflow("second")).isNull();
        nowNs++;
        assertThat(claimWorkflow("second").claim().epoch()).isEqualTo(2);
    }

    @Test
    void shouldPassDeliveriesToSuccessorAndRejectStaleEpoch() throws Exception {
        Claim stale = claimWorkflow("first").claim();
        table.applyOperation(new Request.CommitDelivery(stale, 0, DELIVERY));
        nowNs += LEASE.toNanos();
        claimWorkflow("second");
        nowNs += LEASE.toNanos();

        assertThat(table.applyOperation(new Request.CommitDelivery(stale, 1, DELIVERY)))
                .isEqualTo(false);
        table.applyOperation(new Request.CompleteWorkflow(stale));
        table.applyOperation(new Request.RenewLeases(List.of(stale)));

        assertThat(claimWorkflow("third").deliveries()).isEqualTo(Map.of(0, DELIVERY));
    }

    @Test
    void shouldNotRestoreEpochWhenDelayedClaimArrivesAgain() throws Exception {
        Claim stale = claimWorkflow("first").claim();
        nowNs += LEASE.toNanos();
        claimWorkflow("second");
        nowNs += LEASE.toNanos();
        claimWorkflow("first");
        assertThat(table.applyOperation(new Request.CommitDelivery(stale, 0, DELIVERY)))
                .isEqualTo(false);
    }

    @Test
    void shouldStayCompletedAfterRestartAndRepeatedSubmission() throws Exception {
        table.applyOperation(new Request.CompleteWorkflow(claimWorkflow("first").claim()));
        restartStore();
        createWorkflow(ID, false);
        nowNs += LEASE.toNanos();
        assertThat(claimWorkflow("latecomer")).isNull();
        assertThat(table.applyOperation(new Request.ReadState(ID))).isEqualTo(WorkflowState.COMPLETED);
        assertThat(table.applyOperation(new Request.PollExpired(9))).isEqualTo(List.of());
    }

    @Test
    void shouldKeepDeliveriesAndGrantFullLeaseAfterRestart() throws Exception {
        table.applyOperation(new Request.CommitDelivery(claimWorkflow("first").claim(), 0, DELIVERY));
        nowNs += LEASE.toNanos();
        restartStore();
        assertThat(claimWorkflow("second")).isNull();
        nowNs += LEASE.toNanos();
        assertThat(claimWorkflow("second").deliveries()).isEqualTo(Map.of(0, DELIVERY));
    }

    @Test
    void shouldListUnclaimedWorkflowOncePerScanUnlessItAwaitsDispatch() throws Exception {
        createWorkflow("unclaimed", false);
        restartStore();
        nowNs += LEASE.toNanos();
        assertThat(table.applyOperation(new Request.PollExpired(9))).isEqualTo(List.of("unclaimed"));
        assertThat(table.applyOperation(new Request.PollExpired(9))).isEqualTo(List.of());
    }

    @Test
    void shouldSeparateWorkflowsWhoseIdsSharePrefix() throws Exception {
        createWorkflow(ID + "/1", true);
        Snapshot other = (Snapshot) table.applyOperation(new Request.ClaimWorkflow(ID + "/1", "other"));
        table.applyOperation(new Request.CommitDelivery(other.claim(), 0, DELIVERY));
        assertThat(claimWorkflow("first").deliveries()).isEmpty();
    }

    @Test
    void shouldResumeWorkflowOnlyAfterItsDelayDespiteLateHeartbeat() throws Exception {
        Claim claim = claimWorkflow("first").claim();
        table.applyOperation(new Request.SuspendWorkflow(claim, new Wait(1, 5000, false)));
        table.applyOperation(new Request.RenewLeases(List.of(claim)));

        nowNs += Duration.ofSeconds(5).toNanos() - 1;
        assertThat(claimWorkflow("first")).isNull();
        nowNs++;
        assertThat(claimWorkflow("second").hasWaitedFor(1)).isTrue();
    }

    @Test
    void shouldAwaitSignalAcrossRestartAndIgnoreItsRepetition() throws Exception {
        table.applyOperation(new Request.SuspendWorkflow(claimWorkflow("first").claim(), new Wait(1, 0, true)));
        restartStore();
        nowNs += LEASE.toNanos();
        assertThat(claimWorkflow("second")).isNull();

        table.applyOperation(new Request.SignalWorkflow(ID, 1));
        assertThat(claimWorkflow("second")).isNotNull();
        table.applyOperation(new Request.SignalWorkflow(ID, 1));
        assertThat(claimWorkflow("third")).isNull();
    }

    @Test
    void shouldKeepEarlySignalWithoutEndingLease() throws Exception {
        Claim claim = claimWorkflow("first").claim();
        table.applyOperation(new Request.SignalWorkflow(ID, 1));
        assertThat(claimWorkflow("second")).isNull();

        table.applyOperation(new Request.SuspendWorkflow(claim, new Wait(1, 0, true)));
        assertThat(claimWorkflow("second")).isNotNull();
    }

    @Test
    void shouldRefuseUnknownFormatVersion() throws Exception {
        database.writeBytes("format", new byte[] {'1'});
        assertThatThrownBy(this::restartStore).hasMessageContaining("format version 1");
    }

    private void restartStore() throws Exception {
        database.syncLog();
        database.close();
        openTable();
    }

    private void createWorkflow(String workflowId, boolean awaitsDispatch) throws RocksDBException {
        table.applyOperation(new Request.CreateWorkflow(new Workflow(workflowId, awaitsDispatch, List.of())));
    }

    private Snapshot claimWorkflow(String executorId) throws RocksDBException {
        return (Snapshot) table.applyOperation(new Request.ClaimWorkflow(ID, executorId));
    }
}
