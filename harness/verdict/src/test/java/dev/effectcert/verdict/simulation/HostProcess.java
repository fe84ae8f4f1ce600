package dev.effectcert.verdict.simulation;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowNamed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One incarnation of a host. Its actions wait while it is paused, and are discarded once it has exited. */
final class HostProcess {
    final Sender sender;
    /** Used only by an engine with host leases. */
    final Lease hostLease = new Lease();

    final TrafficIds ids;

    private final Context context;
    private final HoldQueue pauses = new HoldQueue();
    private final List<Runnable> exitListeners = new ArrayList<>();
    private final Map<Integer, Long> namingTimesNs = new HashMap<>();
    private final Map<Integer, Long> firstNamingTimesNs = new HashMap<>();
    private boolean isAlive = true;

    HostProcess(Context context, Sender sender) {
        this.context = context;
        this.sender = sender;
        ids = new TrafficIds(context, sender);
    }

    void runAction(Runnable action) {
        if (!isAlive) {
            return;
        }
        if (pauses.isHeld()) {
            // Threads resume in any order, so a timeout can fire before a reply that arrived in time is read.
            pauses.runAction(() -> scheduleAction(context.random().drawNs(0, 1_000_000), action));
        } else {
            action.run();
        }
    }

    void scheduleAction(long delayNs, Runnable action) {
        context.loop().scheduleAction(delayNs, () -> runAction(action));
    }

    /** Called when a request or a reply of this process concerns {@code workflow}. */
    void noteWorkflowId(int workflow) {
        firstNamingTimesNs.putIfAbsent(workflow, context.getTimeNs());
        Long previousNs = namingTimesNs.put(workflow, context.getTimeNs());
        if (context.design().showsWorkflowIds()
                && context.design().architecture() == Architecture.PLAIN
                && (previousNs == null || context.getTimeNs() - previousNs >= context.getStallThresholdNs())) {
            context.recordHostEvent(sender, new WorkflowNamed(workflow, sender, 0));
        }
    }

    long getFirstNamingNs(int workflow) {
        return firstNamingTimesNs.getOrDefault(workflow, Long.MAX_VALUE);
    }

    HoldQueue getPauses() {
        return pauses;
    }

    boolean isAlive() {
        return isAlive;
    }

    void addExitListener(Runnable listener) {
        exitListeners.add(listener);
    }

    void exitProcess() {
        if (isAlive) {
            isAlive = false;
            context.guard().noteDisconnection(sender.host());
            exitListeners.forEach(Runnable::run);
        }
    }
}
