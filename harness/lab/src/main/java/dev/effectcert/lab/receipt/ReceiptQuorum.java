package dev.effectcert.lab.receipt;

import dev.effectcert.transport.Address;
import java.io.IOException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The sets of nodes whose receipts allow a run to start, or to get a verdict. Each receipt is on a coordinator, and every
 * coordinator is asked if the registry can have been restored. So a restore hides no receipt, whichever nodes were down.
 *
 * @param memberStartTimes when the process of each registry member that responds was started
 */
public record ReceiptQuorum(List<Address> coordinators, Supplier<List<Instant>> memberStartTimes) {

    public void checkNodes(Set<Address> confirmedNodes, Instant queuedAt) throws IOException {
        List<Address> missing = coordinators.stream()
                .filter(node -> !confirmedNodes.contains(node))
                .toList();
        if (Collections.disjoint(confirmedNodes, coordinators)) {
            throw new IOException("a run needs receipts on a coordinator, but these stored none: " + missing);
        }
        // A restore of the shard stops every member.
        if (!missing.isEmpty() && memberStartTimes.get().stream().noneMatch(queuedAt::isAfter)) {
            throw new IOException(
                    "a run that is older than the first shard's last restart needs receipts on every coordinator; start these, or remove them from the config: "
                            + missing);
        }
    }
}
