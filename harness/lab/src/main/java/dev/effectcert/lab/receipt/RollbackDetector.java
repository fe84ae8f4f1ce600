package dev.effectcert.lab.receipt;

import dev.effectcert.lab.api.LostWrite;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.queue.ReceiptChecks;
import dev.effectcert.lab.queue.RegistrySession;
import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.lab.queue.RunStore;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Empty;
import dev.effectcert.transport.JsonClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Copies the receipts of an epoch's runs to the nodes outside the registry, and compares theirs with the registry. A receipt
 * is written only after the registry has committed its fact, so one that the registry lacks proves a rollback. Thread-safe.
 */
public final class RollbackDetector implements AutoCloseable {
    private static final Duration NEW_RUN_CALL_TIMEOUT = Duration.ofMillis(500);

    private final JsonClient client;
    private final List<Address> nodes;
    private final RegistrySession session;
    private final RunStore store;
    private final ReceiptChecks checks;
    private final ReceiptComparer comparer;
    private final ReceiptCopier copier;
    private final RollbackRecovery recovery;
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
        comparer = new ReceiptComparer(client, session, store);
        recovery = new RollbackRecovery(nodes, session, store, comparer);
        NodeCalls.callNodes(
                nodes,
                node -> comparer.compareReceipts(node, "", startTimeout).stream()
                        .filter(name -> name.endsWith(LostWrite.Kind.FINISHED.getCode()))
                        .forEach(confirmedFinishedNames::add));
        copier = new ReceiptCopier(client, nodes, store, comparer);
    }

    public RollbackRecovery getRecovery() {
        return recovery;
    }

    /** Once present, it stays so for the rest of the epoch. */
    public Optional<String> findProblem() {
        return comparer.hasLostReceipts() ? Optional.of(ReceiptComparer.PROBLEM) : Optional.empty();
    }

    /** True while some node's receipts have not been compared in this epoch, for at most {@code timeout}. */
    public boolean isComparisonPending(Duration timeout) {
        return !comparer.hasCompared(nodes)
                && Duration.ofNanos(System.nanoTime() - startNs).compareTo(timeout) < 0;
    }

    /**
     * Compares and copies the receipts of one run, on the nodes that {@code nodeFilter} accepts.
     *
     * @return the nodes that hold them
     * @throws IOException if the registry was rolled back, the epoch has ended, or no node holds the receipts
     */
    public Set<Address> confirmRun(String runId, Predicate<Address> nodeFilter) throws IOException {
        Set<Address> holders =
                NodeCalls.callNodes(nodes.stream().filter(nodeFilter).toList(), node -> copier.copyRun(node, runId));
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
                || !comparer.hasCompared(nodes)
                || !nodes.stream().allMatch(nodeFilter)
                || comparer.hasLostReceipts()) {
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
                            copier.copyRun(node, runId);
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
        if (comparer.hasLostReceipts()) {
            throw new IOException(ReceiptComparer.PROBLEM);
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
        copier.addStarts(starts);
        callForStart(
                runId,
                nodeFilter,
                quorum,
                node -> client.callEndpoint(node, ReceiptDirectory.STORE_STARTS, starts, NodeCalls.CALL_TIMEOUT));
    }

    /** Counts the executions that a node remembers from {@link #recordStart}, which a registry that was rolled back may not. */
    public int countStarts(String runId, Predicate<Address> nodeFilter, ReceiptQuorum quorum) throws IOException {
        AtomicInteger count = new AtomicInteger(checks.getCheck(runId).hasStarted() ? 1 : 0);
        callForStart(
                runId,
                nodeFilter,
                quorum,
                node -> count.accumulateAndGet(
                        client.callEndpoint(node, ReceiptDirectory.COUNT_STARTS, runId, NodeCalls.CALL_TIMEOUT),
                        Math::max));
        return count.get();
    }

    /** Identifies the process of each of {@code targets} that responds. */
    public Set<String> listInstanceIds(List<Address> targets) {
        return listInstanceIds(targets, NodeCalls.CALL_TIMEOUT);
    }

    private Set<String> listInstanceIds(List<Address> targets, Duration timeout) {
        Set<String> instanceIds = ConcurrentHashMap.newKeySet();
        NodeCalls.callNodes(
                targets,
                node -> instanceIds.add(
                        client.callEndpoint(node, ReceiptDirectory.GET_INSTANCE_ID, Empty.INSTANCE, timeout)));
        return instanceIds;
    }

    @Override
    public void close() {
        copier.close();
        client.close();
    }

    private void callForStart(String runId, Predicate<Address> nodeFilter, ReceiptQuorum quorum, Consumer<Address> call)
            throws IOException {
        quorum.checkNodes(
                NodeCalls.callNodes(nodes.stream().filter(nodeFilter).toList(), call),
                checks.getCheck(runId).memberInstanceIds());
    }
}
