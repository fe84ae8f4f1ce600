package dev.effectcert.experiment.action;

import dev.effectcert.experiment.interpreter.state.Stopwatch;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.topology.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Holds the links between members while the workflow goes on. At the release, the serving member crashes with all that it has not
 * replicated, and stays down for as long as a failover may take. It then returns with its old role on its disk.
 */
final class CrashUnreplicatedMember implements Action {
    private final ActionContext context;
    private final Duration failoverTimeout;
    private final Action hold;
    private @Nullable Stopwatch releaseAge;
    private @Nullable Crash crash;

    private record Crash(List<NodeId> servingMembers, Action action, Stopwatch age) {}

    /** After {@code recoveryDeadline}, the member stays down until another serves a host, or until {@code failoverTimeout}. */
    CrashUnreplicatedMember(ActionContext context, Duration failoverTimeout) {
        this.failoverTimeout = failoverTimeout;
        this.context = context;
        hold = MemberFaults.holdLinks(context);
    }

    @Override
    public Status confirmAction() {
        return hold.confirmAction();
    }

    @Override
    public boolean holdsOwners() {
        return false;
    }

    @Override
    public boolean healAction() {
        if (crash == null) {
            if (!isCrashDue()) {
                return false;
            }
            NodeId member = MemberFaults.selectTarget(context);
            crash = new Crash(
                    listServingMembers(),
                    new ProcessFault(MemberFaults.injectFault(Fault.Kind.CRASH, member, context)),
                    context.startStopwatch());
        }
        return crash.action().confirmAction() != Status.PENDING
                && hold.healAction()
                && isDowntimeOver(crash)
                && crash.action().healAction();
    }

    /**
     * The close of a connection can precede its record, and the held links can cause one. After a brief pause, the records prove that
     * the closes of the crash followed the completion.
     */
    private boolean isCrashDue() {
        if (releaseAge == null) {
            releaseAge = context.startStopwatch();
        }
        return !context.workflow().isCompleted()
                || releaseAge.hasReached(context.times().getBriefHold());
    }

    private boolean isDowntimeOver(Crash crash) {
        return crash.age().hasReached(context.times().getHoldTimeout())
                && (crash.age().hasReached(failoverTimeout)
                        || !crash.servingMembers().equals(listServingMembers()));
    }

    private List<NodeId> listServingMembers() {
        return IntStream.range(0, context.cell().getHostCount())
                .mapToObj(host -> MemberFaults.getServingMember(context, host))
                .toList();
    }
}
