package dev.effectcert.verdict.facts;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowNamed;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.timeline.TimeRange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * For each workflow and host incarnation, the start of the first request or reply that named the workflow. A run can
 * have one for each step, so each takes three longs. All scanning threads add records; queries follow the last of them.
 */
public final class ClaimBounds {
    /** Each list holds triples of an encoded sender, its bound and the time of its record. */
    private final LongArrayList[] boundsByWorkflow;

    public ClaimBounds(Plan plan) {
        boundsByWorkflow = Stream.generate(LongArrayList::new)
                .limit(plan.getWorkflows().size())
                .toArray(LongArrayList[]::new);
    }

    /** Ignores text of the engine that only looks like a workflow id. */
    public void addRecord(WorkflowNamed naming, long timeNs) {
        if (naming.workflow() >= boundsByWorkflow.length) {
            return;
        }
        LongArrayList bounds = boundsByWorkflow[naming.workflow()];
        synchronized (bounds) {
            bounds.add(encodeSender(naming.sender()));
            bounds.add(timeNs - naming.requestAgeNs());
            bounds.add(timeNs);
        }
    }

    /** Returns the earliest bound, on the clock of the agent of {@code sender}, or infinity. */
    public long findBoundNs(PlannedWorkflow workflow, Sender sender) {
        return findEarliestNs(workflow, sender, 1);
    }

    /** Returns when the first such message reached the proxy, or infinity. */
    public long findArrivalNs(PlannedWorkflow workflow, Sender sender) {
        return findEarliestNs(workflow, sender, 2);
    }

    /** Streams the times at which the recorded messages reached the proxy. */
    public LongStream streamArrivalsNs(PlannedWorkflow workflow, Sender sender) {
        LongArrayList bounds = boundsByWorkflow[workflow.index()];
        return streamIndexes(bounds, sender).mapToLong(index -> bounds.getLong(index + 2));
    }

    /** Lists, for each message that came at least {@code minAgeNs} after its request, the period between the two. */
    public List<TimeRange> listSlowReplies(PlannedWorkflow workflow, Sender sender, long minAgeNs) {
        LongArrayList bounds = boundsByWorkflow[workflow.index()];
        return streamIndexes(bounds, sender)
                .mapToObj(index -> new TimeRange(bounds.getLong(index + 1), bounds.getLong(index + 2)))
                .filter(wait -> wait.getLengthNs() >= minAgeNs)
                .toList();
    }

    private static IntStream streamIndexes(LongArrayList bounds, Sender sender) {
        return IntStream.iterate(0, index -> index < bounds.size(), index -> index + 3)
                .filter(index -> bounds.getLong(index) == encodeSender(sender));
    }

    private long findEarliestNs(PlannedWorkflow workflow, Sender sender, int offset) {
        LongArrayList bounds = boundsByWorkflow[workflow.index()];
        long earliestNs = TimeRange.INFINITY_NS;
        for (int index = 0; index < bounds.size(); index += 3) {
            if (bounds.getLong(index) == encodeSender(sender)) {
                earliestNs = Math.min(earliestNs, bounds.getLong(index + offset));
            }
        }
        return earliestNs;
    }

    private static long encodeSender(Sender sender) {
        return ((long) sender.host() << Integer.SIZE) + sender.incarnation();
    }
}
