package dev.effectcert.lab.receipt;

import dev.effectcert.lab.api.LostWrite;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.node.PeriodicTask;
import dev.effectcert.lab.queue.ReceiptChecks;
import dev.effectcert.lab.queue.RegistrySession;
import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.lab.queue.RunStore;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Empty;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.NoResponseException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the receipts of an epoch's runs to the nodes outside the registry, and compares theirs with the registry. A receipt
 * is written only after the registry has committed its fact, so one that the registry lacks proves a rollback. Thread-safe.
 */
public final class RollbackDetector implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RollbackDetector.class);
    private static final String PROBLEM =
            "the lab has stopped, because its registry was rolled back and lacks writes that other nodes have seen; its operator must run \"effectcert lab recover\"";
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration COPY_INTERVAL = Duration.ofMillis(200);
    private static final Duration COMPARISON_INTERVAL = Duration.ofSeconds(30);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
    private static final Duration NEW_RUN_CALL_TIMEOUT = Duration.ofMillis(500);
    private static final int RECEIPTS_PER_CALL = 16;

    private final JsonClient client;
    private final List<Address> nodes;
    private final RegistrySession session;
    private final RunStore store;
    private final ReceiptChecks checks;
    private final Map<String, Receipt> lostReceipts = new ConcurrentSkipListMap<>();
    private final List<PeriodicTask> tasks;
    private final Set<String> lostNames = ConcurrentHashMap.newKeySet();
    private final Set<Address> comparedNodes = ConcurrentHashMap.newKeySet();
    private final Map<String, Integer> startCounts = new ConcurrentHashMap<>();
    private final Set<String> confirmedFinishedNames = ConcurrentHashMap.newKeySet();
    private final Set<String> confirmedInstanceIds = ConcurrentHashMap.newKeySet();
    private volatile Set<String> lastMemberInstanceIds = Set.of();
    private final long startNs = System.nanoTime();

    /** Takes ownership of {@code client}, and returns once each of {@code nodes} has been compared or has failed to answer within {@code startTimeout}. */
    public RollbackDetector(
            JsonClient client, List<Address> nodes, RegistrySession session, RunStore store, Duration startTimeout) {
        this.client = client;
        this.nodes = nodes;
        this.session = session;
        this.store = store;
        checks = new ReceiptChecks(session);
        callNodes(
                nodes,
                node -> compareReceipts(node, "", startTimeout).stream()
                        .filter(name -> name.endsWith(LostWrite.Kind.FINISHED.getCode()))
                        .forEach(confirmedFinishedNames::add));
        List<NodeCopier> copiers = nodes.stream().map(NodeCopier::new).toList();
        store.setWriteListener(runId -> copiers.forEach(copier -> copier.changedRunIds.add(runId)));
        tasks = copiers.stream()
                .map(copier -> new PeriodicTask("receipts-" + copier.node, COPY_INTERVAL, copier::copyChanges))
                .toList();
    }

    /** Once present, it stays so for the rest of the epoch. */
    public Optional<String> findProblem() {
        return lostNames.isEmpty() ? Optional.empty() : Optional.of(PROBLEM);
    }

    /** True while some node's receipts have not been compared in this epoch, for at most {@code timeout}. */
    public boolean isComparisonPending(Duration timeout) {
        return !comparedNodes.containsAll(nodes)
                && Duration.ofNanos(System.nanoTime() - startNs).compareTo(timeout) < 0;
    }

    /**
     * Compares and copies the receipts of one run, on the nodes that {@code nodeFilter} accepts.
     *
     * @return the nodes that hold them
     * @throws IOException if the registry was rolled back, the epoch has ended, or no node holds the receipts
     */
    public Set<Address> confirmRun(String runId, Predicate<Address> nodeFilter) throws IOException {
        Set<Address> holders = callNodes(nodes.stream().filter(nodeFilter).toList(), node -> copyRun(node, runId));
        checkHolders(runId, holders);
        return holders;
    }

    /** Like {@link #confirmRun}, but also throws unless the nodes satisfy {@code quorum}. */
    public void confirmQuorum(String runId, Predicate<Address> nodeFilter, ReceiptQuorum quorum) throws IOException {
        quorum.checkNodes(confirmRun(runId, nodeFilter), checks.getCheck(runId).memberInstanceIds());
    }

    /** Precedes the queuing of {@code runId}, which has nothing to lose before. Has no effect on a run that exists. */
    public void checkNewRun(String runId, List<Address> members) {
        if (store.findRun(runId).isEmpty()) {
            Set<String> instanceIds = new HashSet<>(listInstanceIds(members, NEW_RUN_CALL_TIMEOUT));
            if (instanceIds.size() <= members.size() / 2) {
                instanceIds.addAll(listInstanceIds(members));
            }
            // An earlier response is as valid, so one slow member is not awaited.
            instanceIds.addAll(lastMemberInstanceIds);
            checks.storeCheck(new ReceiptChecks.Check(runId, instanceIds, false));
        }
    }

    /**
     * Records, for each run without a verdict, that the first shard's last restart was no restore that it lost anything in. The run
     * then needs no more nodes than one that was queued later.
     */
    public void checkEarlierRuns(Predicate<Address> nodeFilter, ReceiptQuorum quorum) throws IOException {
        Set<String> instanceIds = quorum.memberInstanceIds().get();
        if (!confirmedInstanceIds.containsAll(instanceIds)) {
            // A member that has restarted may have brought another registry.
            store.confirmRecords();
            confirmedInstanceIds.addAll(instanceIds);
        }
        lastMemberInstanceIds = instanceIds;
        List<String> runIds = store.listUnfinishedRuns()
                .filter(run -> run.completion() == null)
                .map(RunRecord::getId)
                .toList();
        extendChecks(runIds, instanceIds, quorum);
        // After a restore, a write would keep a newer disk from replacing the older ones, so every node is heard first.
        if (runIds.isEmpty()
                || !comparedNodes.containsAll(nodes)
                || !nodes.stream().allMatch(nodeFilter)
                || !lostNames.isEmpty()) {
            return;
        }

        for (String runId : runIds) {
            if (!checks.getCheck(runId).memberInstanceIds().containsAll(instanceIds)) {
                confirmQuorum(runId, nodeFilter, quorum);
                checks.storeCheck(
                        new ReceiptChecks.Check(runId, instanceIds, countStarts(runId, nodeFilter, quorum) > 0));
            }
        }
    }

    /** A member that started while a checked one was still running has seen no restore either, so a rolling restart delays no run. */
    private void extendChecks(List<String> runIds, Set<String> instanceIds, ReceiptQuorum quorum) {
        List<ReceiptChecks.Check> outdatedChecks = runIds.stream()
                .map(checks::getCheck)
                .filter(check -> !check.memberInstanceIds().containsAll(instanceIds))
                .toList();
        Set<String> survivingIds =
                outdatedChecks.isEmpty() ? Set.of() : quorum.memberInstanceIds().get();
        for (ReceiptChecks.Check check : outdatedChecks) {
            if (!Collections.disjoint(survivingIds, check.memberInstanceIds())) {
                Set<String> extendedIds = new HashSet<>(check.memberInstanceIds());
                extendedIds.addAll(instanceIds);
                checks.storeCheck(new ReceiptChecks.Check(check.runId(), extendedIds, check.hasStarted()));
            }
        }
    }

    /** Like {@link #confirmRun}, but waits for no further node once a quorum holds the receipts, so that a slow one delays no client. */
    public void awaitReceipts(String runId, Predicate<Address> nodeFilter, ReceiptQuorum quorum) throws IOException {
        Set<Address> holders = ConcurrentHashMap.newKeySet();
        CompletableFuture<Boolean> quorumReached = new CompletableFuture<>();
        CompletableFuture<?>[] copies = nodes.stream()
                .filter(nodeFilter)
                .map(node -> CompletableFuture.runAsync(
                        () -> {
                            copyRun(node, runId);
                            holders.add(node);
                            if (quorum.isWriteQuorum(holders)) {
                                quorumReached.complete(true);
                            }
                        },
                        Thread::startVirtualThread))
                .toArray(CompletableFuture<?>[]::new);
        CompletableFuture.anyOf(quorumReached, CompletableFuture.allOf(copies))
                .exceptionally(_ -> false)
                .join();
        checkHolders(runId, holders);
    }

    /** Like {@link #awaitReceipts}, but only for a finished run, and only until that has succeeded once. */
    public void awaitFinishedReceipt(RunRecord run, Predicate<Address> nodeFilter, ReceiptQuorum quorum)
            throws IOException {
        String name = new Receipt(LostWrite.Kind.FINISHED, run).getName();
        if (run.getState() == RunState.FINISHED && !confirmedFinishedNames.contains(name)) {
            awaitReceipts(run.getId(), nodeFilter, quorum);
            confirmedFinishedNames.add(name);
        }
    }

    private void checkHolders(String runId, Set<Address> holders) throws IOException {
        if (!lostNames.isEmpty()) {
            throw new IOException(PROBLEM);
        }
        if (!session.isOpen()) {
            throw new IOException("the epoch has ended");
        }
        if (holders.isEmpty()) {
            throw new IOException("no node outside the registry stored the receipts of run " + runId);
        }
    }

    /** Records that an execution of the run is about to start tasks, on the nodes that {@code nodeFilter} accepts. */
    public void recordStart(String runId, int executionIndex, Predicate<Address> nodeFilter, ReceiptQuorum quorum)
            throws IOException {
        ReceiptDirectory.Starts starts = new ReceiptDirectory.Starts(runId, executionIndex + 1);
        startCounts.merge(runId, starts.count(), Math::max);
        callForStart(
                runId,
                nodeFilter,
                quorum,
                node -> client.callEndpoint(node, ReceiptDirectory.STORE_STARTS, starts, CALL_TIMEOUT));
    }

    /** Counts the executions that a node remembers from {@link #recordStart}, which a registry that was rolled back may not. */
    public int countStarts(String runId, Predicate<Address> nodeFilter, ReceiptQuorum quorum) throws IOException {
        AtomicInteger count = new AtomicInteger(checks.getCheck(runId).hasStarted() ? 1 : 0);
        callForStart(
                runId,
                nodeFilter,
                quorum,
                node -> count.accumulateAndGet(
                        client.callEndpoint(node, ReceiptDirectory.COUNT_STARTS, runId, CALL_TIMEOUT), Math::max));
        return count.get();
    }

    /** Identifies the process of each of {@code targets} that responds. */
    public Set<String> listInstanceIds(List<Address> targets) {
        return listInstanceIds(targets, CALL_TIMEOUT);
    }

    private Set<String> listInstanceIds(List<Address> targets, Duration timeout) {
        Set<String> instanceIds = ConcurrentHashMap.newKeySet();
        callNodes(
                targets,
                node -> instanceIds.add(
                        client.callEndpoint(node, ReceiptDirectory.GET_INSTANCE_ID, Empty.INSTANCE, timeout)));
        return instanceIds;
    }

    public List<LostWrite> listLostWrites() {
        store.confirmRecords();
        callNodes(nodes, node -> compareReceipts(node, "", CALL_TIMEOUT));
        List<String> unreadNames = lostNames.stream()
                .filter(name -> !lostReceipts.containsKey(name))
                .toList();
        if (!unreadNames.isEmpty()) {
            throw new HttpStatusException(
                    500,
                    "no node supplied an intact copy of the receipts " + unreadNames
                            + "; start every node, or else delete those files from receipts/ and restart the coordinators");
        }
        // A lost publication implies the loss of the run's files.
        return sortLostReceipts()
                .filter(receipt -> receipt.kind() != LostWrite.Kind.FINISHED
                        || !lostNames.contains(new Receipt(LostWrite.Kind.PUBLISHED, receipt.run()).getName()))
                .map(Receipt::describeLoss)
                .toList();
    }

    /**
     * Writes the lost facts to the registry, returns them, and ends the epoch if there were any. Safe to repeat.
     * {@code purger} deletes the files of a run whose purge was lost.
     */
    public List<LostWrite> acceptRollback(Consumer<RunRecord> purger) {
        List<LostWrite> lostWrites = listLostWrites();
        // A publication undoes the cancellation of a lost submission, and so must precede the team's own.
        sortLostReceipts()
                .sorted(Comparator.comparing(receipt -> receipt.kind() == LostWrite.Kind.CANCELLED))
                .forEach(receipt -> {
                    String rerunId = store.findRun(receipt.run().spec().getRerunId())
                            .map(RunRecord::getId)
                            .orElse(null);
                    if (!isKnown(receipt.getName())) {
                        store.restoreRun(receipt.run().getId(), stored -> receipt.restoreRecord(stored, rerunId));
                    }
                });
        lostWrites.stream()
                .filter(write -> write.kind() == LostWrite.Kind.PURGED)
                .forEach(write -> purger.accept(store.getRun(write.runId())));
        if (!lostWrites.isEmpty()) {
            LOG.warn("The operator accepted the rollback, and {} receipts were restored", lostWrites.size());
            session.closeSession();
        }
        return lostWrites;
    }

    /** By kind, so that a rerun exists before the run that names it is restored. */
    private Stream<Receipt> sortLostReceipts() {
        return lostReceipts.values().stream().sorted(Comparator.comparing(Receipt::kind));
    }

    @Override
    public void close() {
        tasks.forEach(PeriodicTask::close);
        client.close();
    }

    private void callForStart(String runId, Predicate<Address> nodeFilter, ReceiptQuorum quorum, Consumer<Address> call)
            throws IOException {
        quorum.checkNodes(
                callNodes(nodes.stream().filter(nodeFilter).toList(), call),
                checks.getCheck(runId).memberInstanceIds());
    }

    /** Returns the nodes for which {@code call} succeeded. */
    private static Set<Address> callNodes(List<Address> targets, Consumer<Address> call) {
        Set<Address> succeeded = ConcurrentHashMap.newKeySet();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Address node : targets) {
                var _ = executor.submit(() -> {
                    call.accept(node);
                    succeeded.add(node);
                });
            }
        }
        return succeeded;
    }

    private void copyRun(Address node, String runId) {
        copyReceipts(node, Receipt.getNamePrefix(runId), Stream.of(store.getRun(runId)));
    }

    private void copyReceipts(Address node, String namePrefix, Stream<RunRecord> runs) {
        Set<String> storedNames = compareReceipts(node, namePrefix, CALL_TIMEOUT);
        if (lostNames.isEmpty()) {
            runs.flatMap(Receipt::listReceipts)
                    .filter(receipt -> !storedNames.contains(receipt.getName()))
                    .map(Receipt::encodeReceipt)
                    .gather(Gatherers.windowFixed(RECEIPTS_PER_CALL))
                    .forEach(batch -> client.callEndpoint(
                            node,
                            ReceiptDirectory.STORE_RECEIPTS,
                            batch.toArray(Receipt.Encoded[]::new),
                            CALL_TIMEOUT));
        }
    }

    /** Records the node's receipts that the registry lacks, and returns the names of all that start with {@code namePrefix}. */
    private Set<String> compareReceipts(Address node, String namePrefix, Duration timeout) {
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
                    .gather(Gatherers.windowFixed(RECEIPTS_PER_CALL))
                    .flatMap(batch -> Stream.of(client.callEndpoint(
                            node, ReceiptDirectory.READ_RECEIPTS, batch.toArray(String[]::new), CALL_TIMEOUT)))
                    .forEach(encoded -> lostReceipts.putIfAbsent(encoded.name(), Receipt.decodeReceipt(encoded)));
        }
        if (namePrefix.isEmpty()) {
            comparedNodes.add(node);
        }
        return names;
    }

    private boolean isKnown(String name) {
        return store.findRun(Receipt.parseRunId(name))
                .filter(run -> Receipt.isRecorded(name, run))
                .isPresent();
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
                int storedCount = client.callEndpoint(node, ReceiptDirectory.COUNT_STARTS, runId, CALL_TIMEOUT);
                int count = startCounts.merge(runId, storedCount, Math::max);
                if (storedCount < count) {
                    client.callEndpoint(
                            node,
                            ReceiptDirectory.STORE_STARTS,
                            new ReceiptDirectory.Starts(runId, count),
                            CALL_TIMEOUT);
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
