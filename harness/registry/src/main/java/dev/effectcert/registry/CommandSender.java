package dev.effectcert.registry;

import dev.effectcert.transport.Address;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonClient;
import io.vertx.core.AsyncResult;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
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
    private static final Duration INITIAL_ATTEMPT_TIMEOUT = RaftSettings.REQUEST_TIMEOUT.plusSeconds(1);

    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(10);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(250);

    private final Semaphore permits = new Semaphore(MAX_CONCURRENT_COMMANDS, true);
    private final JsonClient client;
    private final List<Address> members;
    private final Duration timeout;
    private volatile int leaderIndex;

    CommandSender(JsonClient client, List<Address> members, Duration timeout) {
        this.client = client;
        this.members = List.copyOf(members);
        this.timeout = timeout;
    }

    Reply sendCommand(Command command) {
        try {
            Call call = new Call(command);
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

    private record Attempt(int memberIndex, long startOffsetNs, AsyncResult<Reply> result) {}

    /** The retry state of one command, owned by the calling thread. */
    private final class Call {
        private final Command command;
        private final long startNs = System.nanoTime();
        private final Set<Integer> pendingIndexes = new HashSet<>();
        private final BlockingQueue<Attempt> endedAttempts = new LinkedBlockingQueue<>();
        private final Map<Address, String> failures = new HashMap<>();
        private long attemptTimeoutNs = INITIAL_ATTEMPT_TIMEOUT.toNanos();
        private boolean hasUnknownAttempt;

        Call(Command command) {
            this.command = command;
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
            for (int index = leaderIndex; getRemainingNs() > 0; index = (index + 1) % members.size()) {
                Reply reply = null;
                if (pendingIndexes.add(index)) {
                    startAttempt(index);
                    reply = awaitAttempt(RESPONSE_WAIT.toNanos());
                }
                if (reply == null) {
                    // Fast retries would take the processors that starved members need for their election.
                    reply = awaitAttempt(
                            Math.clamp(getElapsedNs() / 32, MIN_RETRY_DELAY.toNanos(), MAX_RETRY_DELAY.toNanos()));
                }
                if (reply != null) {
                    return checkReply(reply);
                }
            }
            pendingIndexes.forEach(index -> failures.put(members.get(index), "no response"));
            throw new RegistryUnavailableException(
                    "outcome unknown: no registry leader responded within " + timeout.toMillis() + " ms: " + failures);
        }

        private void startAttempt(int index) {
            long startOffsetNs = getElapsedNs();
            client.callEndpointAsync(
                            members.get(index),
                            Command.ENDPOINT,
                            command,
                            Duration.ofNanos(Math.min(attemptTimeoutNs, getRemainingNs())))
                    .onComplete(result -> endedAttempts.add(new Attempt(index, startOffsetNs, result)));
        }

        /** Returns null if no attempt ends within {@code waitNs}, or the first that does has failed. */
        private @Nullable Reply awaitAttempt(long waitNs) throws InterruptedException {
            Attempt attempt = endedAttempts.poll(Math.min(waitNs, getRemainingNs()), TimeUnit.NANOSECONDS);
            if (attempt == null) {
                return null;
            }
            pendingIndexes.remove(attempt.memberIndex());
            if (attempt.result().succeeded()) {
                leaderIndex = attempt.memberIndex();
                return attempt.result().result();
            }
            Throwable failure = attempt.result().cause();
            hasUnknownAttempt |= !(failure instanceof HttpStatusException refusal) || refusal.getStatus() >= 500;
            failures.put(members.get(attempt.memberIndex()), String.valueOf(failure.getMessage()));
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
