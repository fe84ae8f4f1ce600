package dev.effectcert.variants;

import dev.effectcert.variants.PushHost.Call;
import dev.effectcert.variants.PushStore.Entry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The leases of the steps that {@link LeasePushServer} pushes. They are in the store's memory, so a restart renews them all. */
final class PushLeases {
    /** Longer than the declared takeoverTimeout, so that a host that starts slowly keeps its step. */
    private static final Duration LEASE_DURATION = Duration.ofSeconds(5);

    private static final Duration MEMBER_TIMEOUT = Duration.ofMillis(1200);
    private static final int NO_MEMBER = -1;

    private final Supplier<List<Entry>> unfinishedEntries;
    private final Map<String, Lease> leasesByWorkflow = new HashMap<>();
    private final Map<Integer, Long> pollTimesNs = new HashMap<>();
    private final long startNs = System.nanoTime();

    /** With {@code requeuesOrphans}, the silence of the member that pushed a step ends the lease that its host still renews. */
    record Poll(int member, boolean requeuesOrphans) {}

    record Renewal(String workflowId, int stepIndex) {}

    private record Lease(int stepIndex, int member, long renewalNs) {}

    PushLeases(Supplier<List<Entry>> unfinishedEntries) {
        this.unfinishedEntries = unfinishedEntries;
        unfinishedEntries
                .get()
                .forEach(entry -> leasesByWorkflow.put(
                        entry.workflow().workflowId(), new Lease(entry.completedStepCount(), NO_MEMBER, startNs)));
    }

    /** Leases each step that has no live lease, and returns the calls that the polling member must make. */
    synchronized List<Call> grantSteps(Poll poll) {
        pollTimesNs.put(poll.member(), System.nanoTime());
        List<Call> calls = unfinishedEntries.get().stream()
                .filter(entry -> isFree(entry, poll.requeuesOrphans()))
                .map(entry -> new Call(
                        entry.workflow().workflowId(),
                        entry.completedStepCount(),
                        entry.workflow().steps().get(entry.completedStepCount())))
                .toList();
        calls.forEach(call ->
                leasesByWorkflow.put(call.workflowId(), new Lease(call.stepIndex(), poll.member(), System.nanoTime())));
        return calls;
    }

    synchronized boolean renewLease(Renewal renewal) {
        Lease lease = leasesByWorkflow.get(renewal.workflowId());
        if (lease == null || lease.stepIndex() != renewal.stepIndex()) {
            return false;
        }
        leasesByWorkflow.put(renewal.workflowId(), new Lease(lease.stepIndex(), lease.member(), System.nanoTime()));
        return true;
    }

    private boolean isFree(Entry entry, boolean requeuesOrphans) {
        Lease lease = leasesByWorkflow.get(entry.workflow().workflowId());
        if (lease == null || lease.stepIndex() != entry.completedStepCount()) {
            return true;
        }
        return hasElapsed(lease.renewalNs(), LEASE_DURATION)
                || (requeuesOrphans && hasElapsed(pollTimesNs.getOrDefault(lease.member(), startNs), MEMBER_TIMEOUT));
    }

    private static boolean hasElapsed(long sinceNs, Duration duration) {
        return System.nanoTime() - sinceNs > duration.toNanos();
    }
}
