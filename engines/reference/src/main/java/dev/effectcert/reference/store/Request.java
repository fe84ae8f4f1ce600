package dev.effectcert.reference.store;

import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Workflow;
import java.util.List;

/** A message to the store. Each operation is one transaction and is idempotent; {@link StoreClient} describes them. */
public sealed interface Request {

    record CreateWorkflow(Workflow workflow) implements Request {}

    record ReadState(String workflowId) implements Request {}

    record ReadSnapshot(String workflowId) implements Request {}

    record ClaimWorkflow(String workflowId, String executorId) implements Request {}

    record CommitDelivery(Claim claim, int stepIndex, Delivery delivery) implements Request {}

    record CompleteWorkflow(Claim claim) implements Request {}

    record RenewLeases(List<Claim> claims) implements Request {}

    record PollExpired(int limit) implements Request {}

    record SuspendWorkflow(Claim claim, Wait condition) implements Request {}

    record SignalWorkflow(String workflowId, int stepIndex) implements Request {}

    record CreateSchedule(RecurringSchedule schedule) implements Request {}

    record ReadSchedule(String scheduleId) implements Request {}

    record DeleteSchedule(String scheduleId) implements Request {}
}
