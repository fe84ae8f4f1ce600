package dev.effectcert.reference.store;

import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Workflow;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;

/** The store's operations, for any thread. Each blocks until its result is durable, however long the store is down. */
public final class StoreClient implements AutoCloseable {
    private final StoreConnection connection;

    public StoreClient(InetSocketAddress address) {
        connection = new StoreConnection(address);
    }

    /** Stores {@code workflow} unless its id exists. */
    public void createWorkflow(Workflow workflow) {
        connection.callStore(new Request.CreateWorkflow(workflow));
    }

    public WorkflowState readState(String workflowId) {
        return callStore(new Request.ReadState(workflowId), WorkflowState.class).orElseThrow();
    }

    public Optional<Snapshot> readSnapshot(String workflowId) {
        return callStore(new Request.ReadSnapshot(workflowId), Snapshot.class);
    }

    /**
     * Compare-and-set: makes {@code executorId} the owner if the workflow is claimable. The owner wins again, which
     * makes a resend safe, so no two executors may share an {@code executorId}.
     */
    public Optional<Snapshot> claimWorkflow(String workflowId, String executorId) {
        return callStore(new Request.ClaimWorkflow(workflowId, executorId), Snapshot.class);
    }

    /** Stores {@code delivery} and renews the lease. Returns false, and changes nothing, if {@code claim} is stale. */
    public boolean commitDelivery(Claim claim, int stepIndex, Delivery delivery) {
        return callStore(new Request.CommitDelivery(claim, stepIndex, delivery), Boolean.class)
                .orElseThrow();
    }

    /** Marks the workflow as completed, unless {@code claim} is stale. */
    public void completeWorkflow(Claim claim) {
        connection.callStore(new Request.CompleteWorkflow(claim));
    }

    /** Renews the lease of each of {@code claims} that is not stale. */
    public void renewLeases(List<Claim> claims) {
        connection.callStore(new Request.RenewLeases(claims));
    }

    /** Returns the ids of at most {@code limit} workflows whose lease has expired. It claims none of them. */
    public List<String> pollExpired(int limit) {
        List<?> workflowIds =
                callStore(new Request.PollExpired(limit), List.class).orElseThrow();
        return List.of(workflowIds.toArray(String[]::new));
    }

    /** Ends {@code claim}, unless it is stale, and keeps the workflow unclaimable until {@code wait} has ended. */
    public void suspendWorkflow(Claim claim, Wait wait) {
        connection.callStore(new Request.SuspendWorkflow(claim, wait));
    }

    /** Stores the signal of a step, whether or not the step waits yet. */
    public void signalWorkflow(String workflowId, int stepIndex) {
        connection.callStore(new Request.SignalWorkflow(workflowId, stepIndex));
    }

    /** Stores {@code schedule} and a workflow of the same id without steps, unless that id exists. */
    public void createSchedule(RecurringSchedule schedule) {
        connection.callStore(new Request.CreateSchedule(schedule));
    }

    public Optional<RecurringSchedule> readSchedule(String scheduleId) {
        return callStore(new Request.ReadSchedule(scheduleId), RecurringSchedule.class);
    }

    public void deleteSchedule(String scheduleId) {
        connection.callStore(new Request.DeleteSchedule(scheduleId));
    }

    /** Returns how often the store has answered with an error. */
    public long getErrorReplyCount() {
        return connection.getErrorReplyCount();
    }

    /** Returns how often the connection has failed or was refused. */
    public long getFailureCount() {
        return connection.getFailureCount();
    }

    @Override
    public void close() {
        connection.close();
    }

    private <T> Optional<T> callStore(Request request, Class<T> resultType) {
        return Optional.ofNullable(connection.callStore(request)).map(resultType::cast);
    }
}
