package dev.effectcert.lab.receipt;

import dev.effectcert.transport.Address;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * The sets of nodes whose receipts allow a publication or a signature. Any two such sets share a node, so the nodes that
 * are asked before a verdict include one that has the receipt of any earlier verdict of the run.
 *
 * @param holders every node outside the registry, the coordinators included
 */
public record ReceiptQuorum(List<Address> holders, List<Address> coordinators) {
    /**
     * Requires no quorum if this coordinator has been running since the run was queued: it was then sent the receipt of any
     * earlier verdict itself. The loss of other nodes therefore delays only the runs that are older than this process.
     */
    public void checkNodes(Set<Address> confirmedNodes, Instant queuedAt) throws IOException {
        Instant startedAt =
                Instant.ofEpochMilli(ManagementFactory.getRuntimeMXBean().getStartTime());
        if (queuedAt.isBefore(startedAt) || Collections.disjoint(confirmedNodes, coordinators)) {
            checkNodes(confirmedNodes);
        }
    }

    /** Requires all coordinators, or one of them in a majority of the holders. The first holder decides a tie. */
    public void checkNodes(Set<Address> confirmedNodes) throws IOException {
        int weight = 2 * confirmedNodes.size() + (confirmedNodes.contains(holders.getFirst()) ? 1 : 0);
        boolean hasMajority = weight > holders.size() && !Collections.disjoint(confirmedNodes, coordinators);
        if (!hasMajority && !confirmedNodes.containsAll(coordinators)) {
            throw new IOException(
                    "a run that is older than this coordinator's process needs receipts on every coordinator, or on a majority of the nodes outside the first shard; these stored none: "
                            + holders.stream()
                                    .filter(node -> !confirmedNodes.contains(node))
                                    .toList());
        }
    }
}
