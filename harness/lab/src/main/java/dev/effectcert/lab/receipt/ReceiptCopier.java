package dev.effectcert.lab.receipt;

import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.node.PeriodicTask;
import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.lab.queue.RunStore;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.NoResponseException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Copies receipts and start counts to the nodes outside the registry, for one epoch. Thread-safe. */
final class ReceiptCopier implements AutoCloseable {
    private static final Duration COPY_INTERVAL = Duration.ofMillis(200);
    private static final Duration COMPARISON_INTERVAL = Duration.ofSeconds(30);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    private final JsonClient client;
    private final RunStore store;
    private final ReceiptComparer comparer;
    private final Map<String, Integer> startCounts = new ConcurrentHashMap<>();
    private final List<PeriodicTask> tasks;

    /** Starts to copy each change of {@code store} to {@code nodes}. */
    ReceiptCopier(JsonClient client, List<Address> nodes, RunStore store, ReceiptComparer comparer) {
        this.client = client;
        this.store = store;
        this.comparer = comparer;
        List<NodeCopier> copiers = nodes.stream().map(NodeCopier::new).toList();
        store.setWriteListener(runId -> copiers.forEach(copier -> copier.changedRunIds.add(runId)));
        tasks = copiers.stream()
                .map(copier -> new PeriodicTask("receipts-" + copier.node, COPY_INTERVAL, copier::copyChanges))
                .toList();
    }

    /** Makes the periodic copies include {@code starts}. */
    void addStarts(ReceiptDirectory.Starts starts) {
        startCounts.merge(starts.runId(), starts.count(), Math::max);
    }

    @Override
    public void close() {
        tasks.forEach(PeriodicTask::close);
    }

    void copyRun(Address node, String runId) {
        copyReceipts(node, Receipt.getNamePrefix(runId), Stream.of(store.getRun(runId)));
    }

    private void copyReceipts(Address node, String namePrefix, Stream<RunRecord> runs) {
        Set<String> storedNames = comparer.compareReceipts(node, namePrefix, NodeCalls.CALL_TIMEOUT);
        if (!comparer.hasLostReceipts()) {
            runs.flatMap(Receipt::listReceipts)
                    .filter(receipt -> !storedNames.contains(receipt.getName()))
                    .map(Receipt::encodeReceipt)
                    .gather(Gatherers.windowFixed(NodeCalls.RECEIPTS_PER_CALL))
                    .forEach(batch -> client.callEndpoint(
                            node,
                            ReceiptDirectory.STORE_RECEIPTS,
                            batch.toArray(Receipt.Encoded[]::new),
                            NodeCalls.CALL_TIMEOUT));
        }
    }

    /** Keeps one node up to date, on a thread of its own, so that a silent node delays no other. */
    private final class NodeCopier {
        private final Address node;
        private final Set<String> changedRunIds = ConcurrentHashMap.newKeySet();
        private long nextComparisonNs = System.nanoTime();

        NodeCopier(Address node) {
            this.node = node;
        }

        /** The node may have been down at a run's start, or may have lost its disk since. */
        private void copyStarts() {
            for (String runId :
                    store.listRuns(RunState.RUNNING).map(RunRecord::getId).toList()) {
                int storedCount =
                        client.callEndpoint(node, ReceiptDirectory.COUNT_STARTS, runId, NodeCalls.CALL_TIMEOUT);
                int count = startCounts.merge(runId, storedCount, Math::max);
                if (storedCount < count) {
                    client.callEndpoint(
                            node,
                            ReceiptDirectory.STORE_STARTS,
                            new ReceiptDirectory.Starts(runId, count),
                            NodeCalls.CALL_TIMEOUT);
                }
            }
        }

        void copyChanges() {
            try {
                if (System.nanoTime() - nextComparisonNs >= 0) {
                    changedRunIds.clear();
                    copyReceipts(node, "", store.listRuns());
                    copyStarts();
                    nextComparisonNs = System.nanoTime() + COMPARISON_INTERVAL.toNanos();
                }
                for (String runId : List.copyOf(changedRunIds)) {
                    changedRunIds.remove(runId);
                    copyRun(node, runId);
                }
            } catch (NoResponseException | HttpStatusException _) {
                // The node's health shows the cause. It may return with another disk.
                changedRunIds.clear();
                nextComparisonNs = System.nanoTime() + RETRY_INTERVAL.toNanos();
            }
        }
    }
}
