package dev.effectcert.lab.receipt;

import dev.effectcert.transport.Address;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The sets of nodes whose receipts allow a run to start, or to get a verdict. Every coordinator together always suffices. Otherwise it takes a coordinator
 * and one more node or, if the registry can have been restored, all nodes but one. So a restore hides no receipt, whichever nodes were down.
 *
 * @param holders every node outside the registry, the coordinators included
 * @param memberInstanceIds identifies the process of each registry member that responds
 */
public record ReceiptQuorum(
        List<Address> holders, List<Address> coordinators, Supplier<Set<String>> memberInstanceIds) {
    /** After the start of the members {@code checkedInstanceIds}, the registry was known to lack nothing of the run. */
    public void checkNodes(Set<Address> confirmedNodes, Set<String> checkedInstanceIds) throws IOException {
        if (confirmedNodes.containsAll(coordinators)) {
            return;
        }
        List<Address> missing =
                holders.stream().filter(node -> !confirmedNodes.contains(node)).toList();
        if (!isWriteQuorum(confirmedNodes)) {
            throw new IOException(
                    "a run needs receipts on a coordinator and one more node, but these stored none: " + missing);
        }
        // A restore of the shard stops every member.
        if (missing.size() > 1 && Collections.disjoint(memberInstanceIds.get(), checkedInstanceIds)) {
            throw new IOException(
                    "a run that is older than the first shard's last restart needs receipts on every coordinator, or on all nodes but one; start these, or remove them from the config: "
                            + missing);
        }
    }

    /** Returns whether every set of nodes that suffices after a restore includes one of {@code nodes}. */
    boolean isWriteQuorum(Set<Address> nodes) {
        return nodes.size() >= 2 && !Collections.disjoint(nodes, coordinators);
    }
}
