package dev.effectcert.registry;

import dev.effectcert.transport.Address;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonClient;
import io.vertx.core.AsyncResult;
import io.vertx.core.Future;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Finds the leader and retries a command until it commits or the timeout expires. Thread-safe. */
final class CommandSender implements AutoCloseable {
    /** Each command needs its own connections, and a burst of TLS handshakes can outlast the timeout of them all. */
    static final int MAX_CONCURRENT_COMMANDS = 4;

    /** After this time a member may be paused, so the others are tried too. */
    private static final Duration RESPONSE_WAIT = Duration.ofMillis(750);

    /** Outlasts the leader's wait for a commit, because a second attempt would append the command again. */
    static final Duration INITIAL_ATTEMPT_TIMEOUT = RaftSettings.REQUEST_TIMEOUT.plusSeconds(1);

    private static final long NO_EPOCH = -1;
    private static final Comparator<CoordinatorLease> LEASE_ORDER =
            Comparator.comparingLong(CoordinatorLease::epoch).thenComparingLong(CoordinatorLease::renewalCount);

    private static final Duration PING_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(10);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(250);

    private final Semaphore permits = new Semaphore(MAX_CONCURRENT_COMMANDS, true);
    private final JsonClient client;
    private final List<Address> members;
    private final Duration timeout;
    private volatile Route lastRoute = new Route(0, Set.of());
    private volatile CoordinatorLease lastLease = new CoordinatorLease(0, "", 0);

    /** Whether every member has been unreachable since the last reply, as during a restore from backup. */
    private volatile boolean mayBeRestored;

    private volatile long rolledBackEpoch = NO_EPOCH;

    CommandSender(JsonClient client, List<Address> members, Duration timeout) {
        this.client = client;
        this.members = List.copyOf(members);
        this.timeout = timeout;
    }

    Reply sendCommand(Command command) {
        try {
            Call call = new Call(command, System.nanoTime());
            // A renewal that queued behind other commands could cost the coordinator its lease.
            return command instanceof Command.RenewEpoch ? call.awaitReply() : call.awaitPermitAndReply();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new RegistryUnavailableException("outcome unknown: the registry call was interrupted");
        }
    }

    @Override
    public void close() {
        client.close();
    }

    /** The member forwards the command unless {@code unreachableIndexes} is empty. */
    private record Route(int memberIndex, Set<Integer> unreachableIndexes) {}

    private record Attempt(Route route, long startOffsetNs, AsyncResult<Reply> result) {}

    /** The retry state of one command, owned by the calling thread. */
    private final class Call {
        private final Command command;
        private final long startNs;
        private final CoordinatorLease leaseAtStart = lastLease;
        private final Set<Integer> pendingIndexes = new HashSet<>();

        /** Pings add to this set from the event loop. */
        private final Set<Integer> unreachableIndexes = ConcurrentHashMap.newKeySet();

        /** The members whose last response, to a direct attempt, was that they do not lead. */
        private final Set<Integer> followerIndexes = new HashSet<>();

        private final BlockingQueue<Attempt> endedAttempts = new LinkedBlockingQueue<>();
        private final Map<Address, String> failures = new HashMap<>();
        private long attemptTimeoutNs = INITIAL_ATTEMPT_TIMEOUT.toNanos();
        private boolean hasUnknownAttempt;

        Call(Command command, long startNs) {
            this.command = command;
            this.startNs = startNs;
        }

        Reply awaitPermitAndReply() throws InterruptedException {
            if (!permits.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
                throw new RegistryUnavailableException(
                        "the registry did not answer earlier commands within " + timeout.toMillis() + " ms");
            }
            try {
                return awaitReply();
            } finally {
                permits.release();
            }
        }

        /** Has at most one attempt in progress for each member, and takes the first reply. */
        Reply awaitReply() throws InterruptedException {
            Route firstRoute = lastRoute;
            unreachableIndexes.addAll(firstRoute.unreachableIndexes());
            followerIndexes.add(firstRoute.memberIndex());
            for (int index = firstRoute.memberIndex(); getRemainingNs() > 0; index = (index + 1) % members.size()) {
                if (mayBeRestored && command instanceof Command.Write) {
                    var _ = new Call(new Command.GetLease(), startNs).awaitReply();
                    if (getRemainingNs() <= 0) {
                        break;
                    }
                }
                checkEpoch();
                Reply reply = null;
                if (pendingIndexes.add(index)) {
                    startAttempt(index);
                    reply = awaitAttempt(RESPONSE_WAIT.toNanos());
                    if (reply == null && pendingIndexes.contains(index)) {
                        startPing(index);
                    }
                }
                if (reply == null) {
                    // Fast retries would take the processors that starved members need for their election.
                    reply = awaitAttempt(
                            Math.clamp(getElapsedNs() / 32, MIN_RETRY_DELAY.toNanos(), MAX_RETRY_DELAY.toNanos()));
                }
                if (reply != null) {
                    recordLease(reply);
                    return checkReply(reply);
                }
            }
            pendingIndexes.forEach(index -> failures.put(members.get(index), "no response"));
            throw new RegistryUnavailableException(
                    "outcome unknown: no registry leader responded within " + timeout.toMillis() + " ms: " + failures);
        }

        /** Even a write that restored members refuse enters their log, and a newer disk could then no longer replace them. */
        private void checkEpoch() {
            long epoch = rolledBackEpoch;
            if (epoch != NO_EPOCH
                    && ((command instanceof Command.Write write && write.epoch() == epoch)
                            || (command instanceof Command.RenewEpoch renewal && renewal.epoch() == epoch))) {
                throw new RegistryUnavailableException(
                        "outcome unknown: the registry was rolled back during epoch " + epoch);
            }
        }

        /** Replies are linearizable, so only a restore makes the lease older. */
        private void recordLease(Reply reply) {
            if (command instanceof Command.AcquireEpoch
                    && reply.refusal() == null
                    && reply.lease().epoch() == rolledBackEpoch) {
                // A restored registry issues the lost epochs again.
                rolledBackEpoch = NO_EPOCH;
            } else if (LEASE_ORDER.compare(reply.lease(), leaseAtStart) < 0) {
                rolledBackEpoch = leaseAtStart.epoch();
            }
            lastLease = reply.lease();
            mayBeRestored = false;
        }

        /** A leader that is only slow to commit responds, and so gets no second copy of the command through a follower. */
        private void startPing(int index) {
            RaftRoutes.pingMember(client, members.get(index), PING_TIMEOUT).onSuccess(hasResponded -> {
                if (!hasResponded) {
                    unreachableIndexes.add(index);
                }
            });
        }

        private void startAttempt(int index) {
            long startOffsetNs = getElapsedNs();
            Route route = new Route(index, followerIndexes.remove(index) ? Set.copyOf(unreachableIndexes) : Set.of());
            Duration attemptTimeout = Duration.ofNanos(Math.min(attemptTimeoutNs, getRemainingNs()));
            Future<Reply> reply = route.unreachableIndexes().isEmpty()
                    ? client.callEndpointAsync(members.get(index), Command.ENDPOINT, command, attemptTimeout)
                    : client.callEndpointAsync(
                            members.get(index),
                            ForwardedCommand.ENDPOINT,
                            new ForwardedCommand(command, route.unreachableIndexes()),
                            attemptTimeout);
            reply.onComplete(result -> endedAttempts.add(new Attempt(route, startOffsetNs, result)));
        }

        /** Returns null if no attempt ends within {@code waitNs}, or the first that does has failed. */
        private @Nullable Reply awaitAttempt(long waitNs) throws InterruptedException {
            Attempt attempt = endedAttempts.poll(Math.min(waitNs, getRemainingNs()), TimeUnit.NANOSECONDS);
            if (attempt == null) {
                return null;
            }
            int index = attempt.route().memberIndex();
            pendingIndexes.remove(index);
            if (attempt.result().succeeded()) {
                lastRoute = attempt.route();
                return attempt.result().result();
            }
            Throwable failure = attempt.result().cause();
            hasUnknownAttempt |= !(failure instanceof HttpStatusException refusal) || refusal.getStatus() >= 500;
            if (failure instanceof HttpStatusException response) {
                unreachableIndexes.remove(index);
                if (response.getStatus() == Command.NOT_LEADER_STATUS
                        && attempt.route().unreachableIndexes().isEmpty()) {
                    followerIndexes.add(index);
                }
            } else {
                unreachableIndexes.add(index);
                if (unreachableIndexes.size() == members.size()) {
                    mayBeRestored = true;
                }
            }
            failures.put(members.get(index), String.valueOf(failure.getMessage()));
            if (getElapsedNs() - attempt.startOffsetNs() >= attemptTimeoutNs) {
                attemptTimeoutNs *= 2;
            }
            return null;
        }

        private Reply checkReply(Reply reply) {
            Reply.Refusal refusal = reply.refusal();
            if (refusal == null) {
                return reply;
            }
            if ((hasUnknownAttempt || !pendingIndexes.isEmpty()) && !refusal.conclusive()) {
                throw new RegistryUnavailableException(
                        "outcome unknown: an attempt had no response, and its retry was refused: " + refusal.message());
            }
            throw new RegistryRefusedException(refusal.reason(), refusal.message());
        }

        private long getRemainingNs() {
            return timeout.toNanos() - getElapsedNs();
        }

        private long getElapsedNs() {
            return System.nanoTime() - startNs;
        }
    }
}
