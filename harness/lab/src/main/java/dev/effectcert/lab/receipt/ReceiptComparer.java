package dev.effectcert.lab.receipt;

import dev.effectcert.lab.queue.RegistrySession;
import dev.effectcert.lab.queue.RunStore;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.JsonClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the receipts that other nodes hold and the registry lacks, for one epoch. Thread-safe. */
final class ReceiptComparer {
    static final String PROBLEM =
            "the lab has stopped, because its registry was rolled back and lacks writes that other nodes have seen; its operator must run \"effectcert lab recover\"";

    private static final Logger LOG = LoggerFactory.getLogger(ReceiptComparer.class);

    private final JsonClient client;
    private final RegistrySession session;
    private final RunStore store;
    private final Set<String> lostNames = ConcurrentHashMap.newKeySet();
    private final Map<String, Receipt> lostReceipts = new ConcurrentSkipListMap<>();
    private final Set<Address> comparedNodes = ConcurrentHashMap.newKeySet();

    ReceiptComparer(JsonClient client, RegistrySession session, RunStore store) {
        this.client = client;
        this.session = session;
        this.store = store;
    }

    boolean hasLostReceipts() {
        return !lostNames.isEmpty();
    }

    boolean isLost(String name) {
        return lostNames.contains(name);
    }

    boolean hasCompared(List<Address> nodes) {
        return comparedNodes.containsAll(nodes);
    }

    Stream<Receipt> streamLostReceipts() {
        return lostReceipts.values().stream();
    }

    /** Lists the lost receipts of which no node has supplied an intact copy. */
    List<String> listUnreadNames() {
        return lostNames.stream()
                .filter(name -> !lostReceipts.containsKey(name))
                .toList();
    }

    /** Records the node's receipts that the registry lacks, and returns the names of all that start with {@code namePrefix}. */
    Set<String> compareReceipts(Address node, String namePrefix, Duration timeout) {
        Set<String> names = Set.of(client.callEndpoint(node, ReceiptDirectory.LIST_NAMES, namePrefix, timeout));
        List<String> unknownNames = names.stream()
                .filter(name -> !isKnown(name) && !lostReceipts.containsKey(name))
                .toList();
        if (!unknownNames.isEmpty()) {
            // A successor's receipts are unknown to a deposed coordinator too.
            session.confirmEpoch();
            lostNames.addAll(unknownNames);
            LOG.error(
                    "{} holds {} receipts that the registry lacks, such as {}: {}",
                    node,
                    unknownNames.size(),
                    unknownNames.getFirst(),
                    PROBLEM);
            unknownNames.stream()
                    .gather(Gatherers.windowFixed(NodeCalls.RECEIPTS_PER_CALL))
                    .flatMap(batch -> Stream.of(client.callEndpoint(
                            node,
                            ReceiptDirectory.READ_RECEIPTS,
                            batch.toArray(String[]::new),
                            NodeCalls.CALL_TIMEOUT)))
                    .forEach(encoded -> lostReceipts.putIfAbsent(encoded.name(), Receipt.decodeReceipt(encoded)));
        }
        if (namePrefix.isEmpty()) {
            comparedNodes.add(node);
        }
        return names;
    }

    boolean isKnown(String name) {
        return store.findRun(Receipt.parseRunId(name))
                .filter(run -> Receipt.isRecorded(name, run))
                .isPresent();
    }
}
