package dev.effectcert.experiment.action;

import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.experiment.cell.api.Cell;
import dev.effectcert.experiment.cell.api.CellWorkflow;
import dev.effectcert.experiment.cell.api.HostFault;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Partition;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.proxy.message.Message;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Maps each kind of action to its class. */
public final class Actions {
    private Actions() {}

    public static Action applyAction(Injection injection, ActionContext context) {
        Cell cell = context.cell();

        int step = context.getStep();
        CellWorkflow workflow = context.workflow().getDeclaration();
        Duration skew = context.times().plan().getClockSkew();
        return switch (injection.action()) {
            case DELAY_MESSAGE -> new DelayMessage(context);
            case DROP_MESSAGE -> new DropMessage(context);
            case DROP_NEXT_REQUESTS -> new DropNextRequests(context);
            case RACE_POLLS -> new RacePolls(context, /* isStaggered= */ false);
            case STAGGER_POLLS -> new RacePolls(context, /* isStaggered= */ true);
            case RACE_MEMBERS -> new RaceMembers(context);
            case CRASH_HOST -> new ProcessFault(context.injectFault(Fault.Kind.CRASH, null));
            case STOP_HOST -> new ProcessFault(context.injectFault(Fault.Kind.STOP, null));
            case STOP_HOST_BEFORE_ACK -> new StopBeforeAck(context);
            case PAUSE_HOST -> new ProcessFault(context.injectFault(Fault.Kind.PAUSE, null));
            case PARTITION_HOST -> new ProcessFault(context.injectFault(Fault.Kind.PARTITION, choosePartition(cell)));
            case PARTITION_FROM_ALL -> holdTraffic(context, Partition.Target.ALL, Partition.Direction.BOTH);
            case PARTITION_FROM_PEERS -> holdTraffic(context, Partition.Target.PEERS, Partition.Direction.BOTH);
            case HOLD_INCOMING_TRAFFIC -> holdTraffic(context, Partition.Target.ALL, Partition.Direction.TO_HOST);
            case HOLD_SERVICE_REQUESTS ->
                holdTraffic(context, Partition.Target.SERVICES, Partition.Direction.FROM_HOST);
            case HOLD_RECEIVER_REQUESTS ->
                holdTraffic(context, Partition.Target.WITNESS, Partition.Direction.FROM_HOST);
            case LOSE_REPLIES -> new LoseReplies(context);
            case REJECT_REQUEST -> new RejectRequests(context, RejectRequests.Scope.REQUEST);
            case REJECT_NEXT_REQUEST -> new RejectRequests(context, RejectRequests.Scope.NEXT_REQUEST);
            case REJECT_EQUAL_REQUESTS -> new RejectRequests(context, RejectRequests.Scope.SHAPE);
            case REJECT_ALL_REQUESTS -> new RejectRequests(context, RejectRequests.Scope.ALL);
            case UPGRADE_HOST -> new UpgradeHosts(context, Fault.Kind.STOP, host -> host == context.getHost());
            case UPGRADE_OTHER_HOST -> {
                int otherHost = chooseOtherHost(cell, context.getHost());
                yield new UpgradeHosts(context, Fault.Kind.STOP, host -> host == otherHost);
            }
            case CRASH_AND_UPGRADE_ALL_HOSTS -> new UpgradeHosts(context, Fault.Kind.CRASH, _ -> true);
            case UPGRADE_ALL_HOSTS -> new UpgradeHosts(context, Fault.Kind.STOP, _ -> true);
            case STOP_ALL_HOSTS -> new StopAllHosts(context);
            case RESET_CONNECTIONS -> new ResetConnections(context, () -> cell.resetConnections(context.getHost()));
            case RESTART_OTHER_HOST -> endOtherHost(context, Fault.Kind.CRASH);
            case STOP_OTHER_HOST -> endOtherHost(context, Fault.Kind.STOP);
            case CRASH_ALL_HOSTS -> new FaultOnHosts(context, Fault.Kind.CRASH, cell::isHostAvailable);
            case PAUSE_OTHER_HOSTS -> new FaultOnHosts(context, Fault.Kind.PAUSE, host -> host != context.getHost());
            case CRASH_SERVICES -> new ProcessFault(cell.crashServices(step));
            case CRASH_MEMBER -> MemberFaults.applyToMember(Fault.Kind.CRASH, injection, context);
            case PAUSE_MEMBER -> MemberFaults.applyToMember(Fault.Kind.PAUSE, injection, context);
            // A correct service needs to tolerate only one failed member at a time.
            case PAUSE_RECOVERED_MEMBER ->
                new DelayedAction(
                        context.startStopwatch(),
                        context.times().getTimings().recoveryDeadline(),
                        () -> MemberFaults.applyToMember(Fault.Kind.PAUSE, injection, context));
            case ISOLATE_MEMBER ->
                MemberFaults.requireLinks(
                        cell, () -> MemberFaults.applyToMember(Fault.Kind.PARTITION, injection, context));
            case HOLD_MEMBER_LINKS -> MemberFaults.requireLinks(cell, () -> MemberFaults.holdLinks(context));
            case CRASH_UNREPLICATED_MEMBER ->
                MemberFaults.requireLinks(cell, () -> new CrashUnreplicatedMember(context, Duration.ZERO));
            case FAIL_OVER_UNREPLICATED_MEMBER ->
                MemberFaults.requireLinks(
                        cell,
                        () -> new CrashUnreplicatedMember(
                                context, context.times().getRetryTimeout()));
            case CRASH_SYNCING_SERVICES -> new CrashSyncingServices(context);
            case ANSWER_UNAVAILABLE -> new RefuseAttempt(context, Refusal.UNAVAILABLE);
            case ANSWER_TOO_MANY_REQUESTS -> new RefuseAttempt(context, Refusal.TOO_MANY_REQUESTS);
            case CLOSE_RECEIVER_CONNECTION -> new RefuseAttempt(context, Refusal.CONNECTION_CLOSED);
            case EXHAUST_RETRIES -> new RefuseRetries(context);
            case DROP_ACK -> new DropAck();
            case WITHHOLD_ACK -> new WithholdAck(context);
            case WITHHOLD_ALL_ACKS -> new WithholdAllAcks(context);
            case SKEW_CLOCK_AHEAD -> new SkewClock(cell, context.getHost(), skew);
            case SKEW_CLOCK_BEHIND -> new SkewClock(cell, context.getHost(), skew.negated());
            case SKEW_OTHER_CLOCK_AHEAD -> new SkewClock(cell, chooseOtherHost(cell, context.getHost()), skew);
            // The jump ends every lease, so the last executor first gets the time to release its own.
            case JUMP_WALL_CLOCKS, JUMP_ALL_CLOCKS ->
                new ClockFault(
                        cell.shiftAllClocks(Duration.ofDays(1), context.times().getHeartbeatTime()));
            case SUBMIT_AGAIN -> new CallHosts(context, other -> cell.submitWorkflow(workflow, other));
            case SUBMIT_TO_OTHER_HOST ->
                new CallHosts(
                        context,
                        List.of(chooseOtherHost(cell, context.getHost())),
                        other -> cell.submitWorkflow(workflow, other));
            case DISPATCH_TO_RIVALS -> new CallHosts(context, other -> cell.dispatchWorkflow(workflow, other));
            case SEND_SIGNAL -> new CallHosts(context, context.workflow()::sendSignal);
            case FAIL_BODY -> new FailBody(context);
            case HOLD_STEP, NO_FAULT -> new HoldStep();
            case HOLD_STEP_ON_EVERY_HOST -> new HoldStepOnEveryHost(context);
            case OCCUPY_WORKERS -> new OccupyWorkers(context, /* freesRivals= */ false);
            case SATURATE_HOST -> new OccupyWorkers(context, /* freesRivals= */ true);
        };
    }

    /** Applies one fault for workflows that all wait at their points, and returns the action of each. Their messages are already held. */
    public static List<Action> applySharedAction(Injection injection, List<ActionContext> contexts) {
        if (injection.action() == ActionKind.DELAY_MESSAGE) {
            return contexts.stream().<Action>map(DelayMessage::extendHold).toList();
        }
        ActionContext first = contexts.getFirst();
        List<Message> messages = contexts.stream()
                .flatMap(context -> Stream.ofNullable(context.trigger().message()))
                .toList();
        Action action = injection.action() == ActionKind.DROP_MESSAGE
                ? new ResetConnections(first, () -> dropMessages(first.cell(), messages))
                : applyAction(injection, first);
        return Collections.nCopies(contexts.size(), action);
    }

    /** Counts at most one connection, as each drop does alone. The judge takes a reset of several for a reset of all. */
    private static CompletableFuture<Integer> dropMessages(Cell cell, List<Message> messages) {
        return cell.getInterception().dropMessages(messages).thenApply(connectionCount -> Math.min(connectionCount, 1));
    }

    /** The host keeps its link to the receiver, so that it can still send an effect that it no longer owns. */
    private static Partition choosePartition(Cell cell) {
        boolean hasServices = !cell.getManifest().services().isEmpty();
        return new Partition(
                hasServices ? Partition.Target.SERVICES : Partition.Target.PEERS, Partition.Direction.BOTH);
    }

    private static Action holdTraffic(ActionContext context, Partition.Target target, Partition.Direction direction) {
        return new ProcessFault(
                context.injectFault(Fault.Kind.PARTITION, new Partition(target, direction)), /* holdsOwners= */ false);
    }

    private static Action endOtherHost(ActionContext context, Fault.Kind kind) {
        int host = chooseOtherHost(context.cell(), context.getHost());
        return new ProcessFault(context.cell()
                .injectFault(new HostFault(kind, host, Fault.Anchor.WORKFLOW_STARTED, context.getStep(), null)));
    }

    private static int chooseOtherHost(Cell cell, int host) {
        int nextHost = (host + 1) % cell.getHostCount();
        return cell.isHostAvailable(nextHost) ? nextHost : (nextHost + 1) % cell.getHostCount();
    }
}
