package dev.effectcert.reference.store;

import dev.effectcert.protocol.Workflow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** The store's state machine: claims, fencing and completion. The commit thread owns it. */
final class WorkflowTable {
    private static final String DEFINITIONS = "definition/";
    private static final String ROWS = "row/";

    private final Database database;
    private final StorePolicy policy;
    private final LeaseTable leases;
    private final Map<String, Row> incompleteRows = new HashMap<>();
    // A first claim, the usual one, thus reads nothing from the database.
    private final Map<String, Workflow> unclaimedDefinitions = new HashMap<>();

    record Row(String owner, long epoch, boolean completed) {}

    WorkflowTable(Database database, StorePolicy policy, LongSupplier clockNs) throws RocksDBException {
        this.database = database;
        this.policy = policy;
        leases = new LeaseTable(policy.getLeaseDuration(), clockNs);
        for (Map.Entry<String, Row> entry : database.scanPrefix(ROWS, Row.class).entrySet()) {
            Row row = entry.getValue();
            if (!row.completed()) {
                incompleteRows.put(entry.getKey(), row);
                if (row.epoch() > 0 || !readDefinition(entry.getKey()).awaitsDispatch()) {
                    leases.renewLease(entry.getKey());
                }
            }
        }
    }

    /** Returns the operation's result, which must not leave the process before {@link Database#syncLog}. */
    @Nullable
    Object applyOperation(Request request) throws RocksDBException {
        return switch (request) {
            case Request.CreateWorkflow(Workflow workflow) -> createWorkflow(workflow);
            case Request.ReadState(String workflowId) -> readState(workflowId);
            case Request.ReadSnapshot(String workflowId) -> readSnapshot(workflowId);
            case Request.ClaimWorkflow(String workflowId, String executorId) -> claimWorkflow(workflowId, executorId);
            case Request.CommitDelivery(Claim claim, int stepIndex, Delivery delivery) ->
                commitDelivery(claim, stepIndex, delivery);
            case Request.CompleteWorkflow(Claim claim) -> completeWorkflow(claim);
            case Request.PollExpired(int limit) -> leases.pollExpired(limit);
            case Request.RenewLeases(List<Claim> claims) -> {
                claims.stream().filter(this::isCurrent).forEach(claim -> leases.renewLease(claim.workflowId()));
                yield null;
            }
        };
    }

    private boolean createWorkflow(Workflow workflow) throws RocksDBException {
        String workflowId = workflow.workflowId();
        if (findRow(workflowId) != null) {
            return false;
        }
        // The row goes last: a definition without one does not exist.
        database.writeValue(DEFINITIONS + workflowId, workflow);
        writeRow(workflowId, new Row("", 0, false));
        unclaimedDefinitions.put(workflowId, workflow);
        if (!workflow.awaitsDispatch()) {
            // If the submitting host never claims it, this lease expires and another host does.
            leases.renewLease(workflowId);
        }
        return true;
    }

    private @Nullable Snapshot claimWorkflow(String workflowId, String executorId) throws RocksDBException {
        Row row = findRow(workflowId);
        if (row == null) {
            return null;
        }
        if (!row.owner().equals(executorId)) {
            if (readState(workflowId) != WorkflowState.CLAIMABLE) {
                return null;
            }
            writeRow(workflowId, new Row(executorId, row.epoch() + 1, false));
        }
        if (!row.completed()) {
            leases.renewLease(workflowId);
        }
        Workflow unclaimed = unclaimedDefinitions.remove(workflowId);
        return unclaimed == null
                ? readSnapshot(workflowId)
                : new Snapshot(unclaimed, WorkflowState.LEASED, executorId, new Claim(workflowId, 1), Map.of());
    }

    private boolean commitDelivery(Claim claim, int stepIndex, Delivery delivery) throws RocksDBException {
        if (!isCurrent(claim)) {
            return false;
        }
        database.writeValue(getDeliveryPrefix(claim.workflowId()) + stepIndex, delivery);
        if (policy.isLeaseRenewedByCommit()) {
            leases.renewLease(claim.workflowId());
        }
        return true;
    }

    private boolean completeWorkflow(Claim claim) throws RocksDBException {
        if (!isCurrent(claim)) {
            return false;
        }
        Row row = Objects.requireNonNull(incompleteRows.remove(claim.workflowId()));
        database.writeValue(ROWS + claim.workflowId(), new Row(row.owner(), row.epoch(), true));
        leases.removeLease(claim.workflowId());
        return true;
    }

    /** The fence. An expired claim stays current until another executor takes over. */
    private boolean isCurrent(Claim claim) {
        Row row = incompleteRows.get(claim.workflowId());
        return row != null && row.epoch() == claim.epoch();
    }

    private WorkflowState readState(String workflowId) throws RocksDBException {
        Row row = findRow(workflowId);
        if (row == null) {
            return WorkflowState.UNKNOWN;
        }
        if (row.completed()) {
            return WorkflowState.COMPLETED;
        }
        return row.epoch() == 0 || leases.isExpired(workflowId) ? WorkflowState.CLAIMABLE : WorkflowState.LEASED;
    }

    private @Nullable Snapshot readSnapshot(String workflowId) throws RocksDBException {
        Row row = findRow(workflowId);
        if (row == null) {
            return null;
        }
        Map<Integer, Delivery> deliveries = new HashMap<>();
        database.scanPrefix(getDeliveryPrefix(workflowId), Delivery.class)
                .forEach((stepIndex, delivery) -> deliveries.put(Integer.valueOf(stepIndex), delivery));
        return new Snapshot(
                readDefinition(workflowId),
                readState(workflowId),
                row.owner(),
                new Claim(workflowId, row.epoch()),
                deliveries);
    }

    private Workflow readDefinition(String workflowId) throws RocksDBException {
        return database.readValue(DEFINITIONS + workflowId, Workflow.class).orElseThrow();
    }

    private @Nullable Row findRow(String workflowId) throws RocksDBException {
        Row row = incompleteRows.get(workflowId);
        return row != null
                ? row
                : database.readValue(ROWS + workflowId, Row.class).orElse(null);
    }

    private void writeRow(String workflowId, Row row) throws RocksDBException {
        database.writeValue(ROWS + workflowId, row);
        incompleteRows.put(workflowId, row);
    }

    /** The length keeps one id's prefix from matching the keys of a longer id. */
    private static String getDeliveryPrefix(String workflowId) {
        return "delivery/" + workflowId.length() + "/" + workflowId + "/";
    }
}
