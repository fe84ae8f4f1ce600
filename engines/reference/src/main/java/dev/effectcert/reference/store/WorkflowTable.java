package dev.effectcert.reference.store;

import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** The store's state machine: claims, fencing, waits and completion. The commit thread owns it. */
final class WorkflowTable {
    private static final String DEFINITIONS = "definition/";
    private static final String ROWS = "row/";
    private static final String SCHEDULES = "schedule/";

    private final Database database;
    private final StorePolicy policy;
    private final LeaseTable leases;
    private final Map<String, Row> incompleteRows = new HashMap<>();
    // A first claim, the usual one, thus reads nothing from the database.
    private final Map<String, Workflow> unclaimedDefinitions = new HashMap<>();

    WorkflowTable(Database database, StorePolicy policy, LongSupplier clockNs) throws RocksDBException {
        this.database = database;
        this.policy = policy;
        leases = new LeaseTable(policy.getLeaseDuration(), clockNs);
        for (Map.Entry<String, Row> entry : database.scanPrefix(ROWS, Row.class).entrySet()) {
            Row row = entry.getValue();
            if (!row.completed()) {
                incompleteRows.put(entry.getKey(), row);
                if (row.isSuspended()) {
                    scheduleResumption(entry.getKey(), row.waits().getLast());
                } else if (row.epoch() > 0 || !readDefinition(entry.getKey()).awaitsDispatch()) {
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
            case Request.SuspendWorkflow(Claim claim, Wait wait) -> suspendWorkflow(claim, wait);
            case Request.SignalWorkflow(String workflowId, int stepIndex) -> signalWorkflow(workflowId, stepIndex);
            case Request.CreateSchedule(RecurringSchedule schedule) -> createSchedule(schedule);
            case Request.ReadSchedule(String scheduleId) ->
                database.readValue(SCHEDULES + scheduleId, RecurringSchedule.class)
                        .orElse(null);
            case Request.DeleteSchedule(String scheduleId) -> {
                database.deleteValue(SCHEDULES + scheduleId);
                yield null;
            }
            case Request.PollExpired(int limit) -> leases.pollExpired(limit);
            case Request.RenewLeases(List<Claim> claims) -> {
                if (policy.acceptsHeartbeat(claims)) {
                    claims.stream().filter(this::isCurrent).forEach(claim -> leases.renewLease(claim.workflowId()));
                }
                yield null;
            }
        };
    }

    private boolean createWorkflow(Workflow workflow) throws RocksDBException {
        String workflowId = workflow.workflowId();
        if (findRow(workflowId) != null && !policy.isReplacedByCreation(workflowId)) {
            return false;
        }
        // The row goes last: a definition without one does not exist.
        database.writeValue(DEFINITIONS + workflowId, workflow);
        writeRow(workflowId, new Row("", 0, false, List.of()));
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
            writeRow(workflowId, new Row(executorId, row.epoch() + 1, false, row.waits()));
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
        database.writeValue(ROWS + claim.workflowId(), new Row(row.owner(), row.epoch(), true, row.waits()));
        leases.removeLease(claim.workflowId());
        return true;
    }

    private boolean suspendWorkflow(Claim claim, Wait wait) throws RocksDBException {
        if (!isCurrent(claim)) {
            return false;
        }
        List<Wait> waits = new ArrayList<>(
                Objects.requireNonNull(findRow(claim.workflowId())).waits());
        // A schedule waits again after each tick.
        waits.removeIf(earlier -> earlier.stepIndex() == wait.stepIndex());
        waits.add(wait);
        // The new epoch keeps a heartbeat that is still in transit from moving the due time.
        writeRow(claim.workflowId(), new Row("", claim.epoch() + 1, false, waits));
        scheduleResumption(claim.workflowId(), wait);
        return true;
    }

    /** Hosts find a due workflow as they find an expired lease. Like a lease, a delay begins again after a restart. */
    private void scheduleResumption(String workflowId, Wait wait) throws RocksDBException {
        if (wait.awaitsSignal() && !hasSignal(workflowId, wait.stepIndex())) {
            leases.removeLease(workflowId);
        } else {
            leases.expireAfter(workflowId, Duration.ofMillis(wait.delayMs()));
        }
    }

    private boolean signalWorkflow(String workflowId, int stepIndex) throws RocksDBException {
        if (hasSignal(workflowId, stepIndex)) {
            return false;
        }
        database.writeValue(getSignalKey(workflowId, stepIndex), true);
        Row row = incompleteRows.get(workflowId);
        if (row != null && row.isSuspended() && row.waits().getLast().stepIndex() == stepIndex) {
            scheduleResumption(workflowId, row.waits().getLast());
        }
        return true;
    }

    private boolean hasSignal(String workflowId, int stepIndex) throws RocksDBException {
        return database.readValue(getSignalKey(workflowId, stepIndex), Boolean.class)
                .isPresent();
    }

    private static String getSignalKey(String workflowId, int stepIndex) {
        return "signal/" + stepIndex + "/" + workflowId;
    }

    private boolean createSchedule(RecurringSchedule schedule) throws RocksDBException {
        boolean isNew = createWorkflow(new Workflow(schedule.scheduleId(), false, List.of()));
        if (isNew) {
            database.writeValue(SCHEDULES + schedule.scheduleId(), schedule);
        }
        return isNew;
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
                deliveries,
                row.waits());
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
