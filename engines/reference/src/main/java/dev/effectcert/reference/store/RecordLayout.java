package dev.effectcert.reference.store;

import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.store.Request.ClaimWorkflow;
import dev.effectcert.reference.store.Request.CommitDelivery;
import dev.effectcert.reference.store.Request.CompleteWorkflow;
import dev.effectcert.reference.store.Request.CreateSchedule;
import dev.effectcert.reference.store.Request.CreateWorkflow;
import dev.effectcert.reference.store.Request.DeleteSchedule;
import dev.effectcert.reference.store.Request.PollExpired;
import dev.effectcert.reference.store.Request.ReadSchedule;
import dev.effectcert.reference.store.Request.ReadSnapshot;
import dev.effectcert.reference.store.Request.ReadState;
import dev.effectcert.reference.store.Request.RenewLeases;
import dev.effectcert.reference.store.Request.SignalWorkflow;
import dev.effectcert.reference.store.Request.SuspendWorkflow;
import java.util.List;
import java.util.function.Function;

/** How a record is taken apart and rebuilt on the wire, without the reflection that a new JVM runs slowly. */
record RecordLayout<T>(Class<T> type, Function<T, List<?>> fields, Function<MessageCodec.Reader, T> constructor) {
    /** A record's tag on the wire is its index here. */
    static final List<RecordLayout<?>> ALL = List.of(
            new RecordLayout<>(
                    Step.class,
                    step -> List.of(
                            step.stepToken(),
                            step.payload(),
                            step.dependsOn(),
                            step.gated(),
                            step.delayMs(),
                            step.awaitsSignal(),
                            step.runsInChild()),
                    reader -> new Step(
                            reader.readString(),
                            reader.readString(),
                            reader.readList(Integer.class),
                            reader.readField(Boolean.class),
                            reader.readField(Integer.class),
                            reader.readField(Boolean.class),
                            reader.readField(Boolean.class))),
            new RecordLayout<>(
                    Workflow.class,
                    workflow -> List.of(workflow.workflowId(), workflow.awaitsDispatch(), workflow.steps()),
                    reader -> new Workflow(
                            reader.readString(), reader.readField(Boolean.class), reader.readList(Step.class))),
            new RecordLayout<>(
                    Claim.class,
                    claim -> List.of(claim.workflowId(), claim.epoch()),
                    reader -> new Claim(reader.readString(), reader.readField(Long.class))),
            new RecordLayout<>(
                    Delivery.class,
                    delivery -> List.of(delivery.deliveryId(), delivery.executionId()),
                    reader -> new Delivery(reader.readString(), reader.readString())),
            new RecordLayout<>(
                    WorkflowState.class,
                    state -> List.of(state.name()),
                    reader -> WorkflowState.valueOf(reader.readString())),
            new RecordLayout<>(
                    Snapshot.class,
                    snapshot -> List.of(
                            snapshot.workflow(),
                            snapshot.state(),
                            snapshot.owner(),
                            snapshot.claim(),
                            snapshot.deliveries(),
                            snapshot.endedWaits()),
                    reader -> new Snapshot(
                            reader.readField(Workflow.class),
                            reader.readField(WorkflowState.class),
                            reader.readString(),
                            reader.readField(Claim.class),
                            reader.readMap(Integer.class, Delivery.class),
                            reader.readList(Wait.class))),
            new RecordLayout<>(
                    CreateWorkflow.class,
                    request -> List.of(request.workflow()),
                    reader -> new CreateWorkflow(reader.readField(Workflow.class))),
            new RecordLayout<>(
                    ReadState.class,
                    request -> List.of(request.workflowId()),
                    reader -> new ReadState(reader.readString())),
            new RecordLayout<>(
                    ReadSnapshot.class,
                    request -> List.of(request.workflowId()),
                    reader -> new ReadSnapshot(reader.readString())),
            new RecordLayout<>(
                    ClaimWorkflow.class,
                    request -> List.of(request.workflowId(), request.executorId()),
                    reader -> new ClaimWorkflow(reader.readString(), reader.readString())),
            new RecordLayout<>(
                    CommitDelivery.class,
                    request -> List.of(request.claim(), request.stepIndex(), request.delivery()),
                    reader -> new CommitDelivery(
                            reader.readField(Claim.class),
                            reader.readField(Integer.class),
                            reader.readField(Delivery.class))),
            new RecordLayout<>(
                    CompleteWorkflow.class,
                    request -> List.of(request.claim()),
                    reader -> new CompleteWorkflow(reader.readField(Claim.class))),
            new RecordLayout<>(
                    RenewLeases.class,
                    request -> List.of(request.claims()),
                    reader -> new RenewLeases(reader.readList(Claim.class))),
            new RecordLayout<>(
                    PollExpired.class,
                    request -> List.of(request.limit()),
                    reader -> new PollExpired(reader.readField(Integer.class))),
            new RecordLayout<>(
                    Wait.class,
                    wait -> List.of(wait.stepIndex(), wait.delayMs(), wait.awaitsSignal()),
                    reader -> new Wait(
                            reader.readField(Integer.class),
                            reader.readField(Integer.class),
                            reader.readField(Boolean.class))),
            new RecordLayout<>(
                    SuspendWorkflow.class,
                    request -> List.of(request.claim(), request.condition()),
                    reader -> new SuspendWorkflow(reader.readField(Claim.class), reader.readField(Wait.class))),
            new RecordLayout<>(
                    SignalWorkflow.class,
                    request -> List.of(request.workflowId(), request.stepIndex()),
                    reader -> new SignalWorkflow(reader.readString(), reader.readField(Integer.class))),
            new RecordLayout<>(
                    RecurringSchedule.class,
                    schedule -> List.of(
                            schedule.scheduleId(),
                            schedule.periodSeconds(),
                            schedule.timeZone(),
                            schedule.startEpochMs(),
                            schedule.steps()),
                    reader -> new RecurringSchedule(
                            reader.readString(),
                            reader.readField(Integer.class),
                            reader.readString(),
                            reader.readField(Long.class),
                            reader.readList(Step.class))),
            new RecordLayout<>(
                    CreateSchedule.class,
                    request -> List.of(request.schedule()),
                    reader -> new CreateSchedule(reader.readField(RecurringSchedule.class))),
            new RecordLayout<>(
                    ReadSchedule.class,
                    request -> List.of(request.scheduleId()),
                    reader -> new ReadSchedule(reader.readString())),
            new RecordLayout<>(
                    DeleteSchedule.class,
                    request -> List.of(request.scheduleId()),
                    reader -> new DeleteSchedule(reader.readString())),
            new RecordLayout<>(
                    Row.class,
                    row -> List.of(row.owner(), row.epoch(), row.completed(), row.waits()),
                    reader -> new Row(
                            reader.readString(),
                            reader.readField(Long.class),
                            reader.readField(Boolean.class),
                            reader.readList(Wait.class))));

    List<?> listFields(Object record) {
        return fields.apply(type.cast(record));
    }
}
