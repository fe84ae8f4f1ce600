package dev.effectcert.verdict.simulation;

import dev.effectcert.evidence.event.MemberEvent.MemberServed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowNamed;
import dev.effectcert.plan.topology.NodeId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Records the workflow ids on one process's links when they reach the proxy, each with the age of its request. */
final class TrafficIds {
    private final Context context;
    private final Sender sender;
    private final Map<Integer, Long> boundsNs = new HashMap<>();
    private final Map<Integer, Long> lastMessageTimesNs = new HashMap<>();
    private final Set<MemberServed> servedRecords = new HashSet<>();

    TrafficIds(Context context, Sender sender) {
        this.context = context;
        this.sender = sender;
    }

    /** Notes a message about the workflow of {@code step} that can report a grant from {@code boundNs} on. */
    void noteMessage(int step, long boundNs, Member member, boolean isPush) {
        if (!context.design().showsWorkflowIds() || context.design().architecture() == Architecture.PLAIN) {
            return;
        }
        int workflow = context.plan().getWorkflowOfStep(step).index();
        long nowNs = context.getTimeNs();
        Long previousNs = lastMessageTimesNs.put(workflow, nowNs);
        if (previousNs == null
                || boundNs < boundsNs.get(workflow)
                || Math.max(boundNs - previousNs, nowNs - boundNs) >= context.getStallThresholdNs()) {
            context.recordHostEvent(sender, new WorkflowNamed(workflow, sender, nowNs - boundNs));
        }
        boundsNs.merge(workflow, boundNs, Math::min);
        servedRecords.removeIf(record -> isPush && record.workflow() == workflow && record.pushed() == null);
        var served = new MemberServed(NodeId.ofHost(sender.host()), member.id, workflow, isPush ? true : null);
        if (context.design().architecture().countMembers() > 1 && servedRecords.add(served)) {
            context.recordHostEvent(sender, served);
        }
    }
}
