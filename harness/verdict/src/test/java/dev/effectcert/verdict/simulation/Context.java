package dev.effectcert.verdict.simulation;

import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Plan;
import java.util.List;
import java.util.function.Function;

/**
 * What the parts of one simulation share.
 *
 * @param agentStalls for each agent, holds what its gateway and its link proxy would do
 */
record Context(
        EventLoop loop,
        RandomSource random,
        EngineDesign design,
        Plan plan,
        EvidenceLog log,
        Truth truth,
        LossGuard guard,
        List<HoldQueue> agentStalls) {

    long getTimeNs() {
        return loop.getTimeNs();
    }

    long getStallThresholdNs() {
        return plan.getStallThreshold().toNanos();
    }

    void recordHostEvent(Sender sender, Event event) {
        log.recordEvent(Workload.getAgent(sender.host()), event);
    }

    /** Records an event for each member of the store, given its name. */
    void recordServiceEvents(Function<String, Event> factory) {
        int memberCount = design.architecture().countMembers();
        for (int index = 0; index < memberCount; index++) {
            log.recordEvent(0, factory.apply(memberCount == 1 ? "store" : "store-" + index));
        }
    }

    /** Runs {@code action} after the latency of one network hop. */
    void sendMessage(Runnable action) {
        loop.scheduleAction(random.drawNs(50_000, 2_000_000), action);
    }

    /** Runs {@code action} on the agent of {@code sender}, once that agent is not stalled. */
    void runOnAgent(Sender sender, Runnable action) {
        agentStalls.get(Workload.getAgent(sender.host())).runAction(action);
    }
}
