package dev.effectcert.lab.receipt;

import dev.effectcert.transport.Address;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The sets of nodes whose receipts allow a run to start, or to get a verdict. Every coordinator together always suffices. A coordinator
 * and one more node suffice only if the registry cannot have been restored: any other disk may have been restored with it, which leaves the signer as the only holder.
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
        if (Collections.disjoint(memberInstanceIds.get(), checkedInstanceIds)) {
            throw new IOException(
                    "a run that is older than the first shard's last restart needs receipts on every coordinator; start these, or remove them from the config: "
                            + missing.stream().filter(coordinators::contains).toList());
        }
    }

    /** Returns whether a receipt on {@code nodes} is found after a restore, and survives the loss of one disk. */
    boolean isWriteQuorum(Set<Address> nodes) {
        return nodes.size() >= 2 && !Collections.disjoint(nodes, coordinators);
    }
}
