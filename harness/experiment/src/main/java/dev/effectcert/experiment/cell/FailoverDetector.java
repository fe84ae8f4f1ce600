package dev.effectcert.experiment.cell;

import dev.effectcert.experiment.run.Members;
import dev.effectcert.plan.topology.Link;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.supervisor.task.Deadline;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.Set;

/** Compares the roles of a cell's members, as far as their traffic shows them, with those before a fault. */
record FailoverDetector(Members members, Set<NodeId> servingMembers, Set<Link> openLinks) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    FailoverDetector(Members members) {
        this(members, members.monitor().listServingMembers(), members.links().listOpenLinks());
    }

    /** Returns whether a further member has begun to serve, or a link between members has not come back by {@code deadline}. */
    boolean detectFailover(Deadline deadline) {
        while (servingMembers.containsAll(members.monitor().listServingMembers()) && !deadline.hasPassed()) {
            if (members.links().listOpenLinks().containsAll(openLinks)) {
                return false;
            }
            Waits.sleepFor(POLL_INTERVAL);
        }
        return true;
    }
}
