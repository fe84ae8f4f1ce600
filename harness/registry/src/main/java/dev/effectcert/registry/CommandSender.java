package dev.effectcert.registry;

import dev.effectcert.transport.Address;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.NoResponseException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Finds the leader and retries a command until it commits or the timeout expires. Thread-safe. */
final class CommandSender implements AutoCloseable {
    /** Each command needs its own connections, and a burst of TLS handshakes can outlast the timeout of them all. */
    static final int MAX_CONCURRENT_COMMANDS = 4;

    private static final Duration INITIAL_ATTEMPT_TIMEOUT = Duration.ofMillis(750);
    private static final Duration RETRY_DELAY = Duration.ofMillis(10);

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
        } catch (InterruptedException | CancellationException e) {
            Thread.currentThread().interrupt();
            throw new RegistryUnavailableException("outcome unknown: the registry call was interrupted");
        }
    }

    @Override
    public void close() {
        client.close();
    }

    /** The retry state of one command, owned by the calling thread. */
    private final class Call {
        private final Command command;
        private final long startNs = System.nanoTime();
        private final long[] nextAttemptOffsetsNs = new long[members.size()];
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

        Reply awaitReply() throws InterruptedException {
            for (int index = leaderIndex; getElapsedNs() < timeout.toNanos(); index = (index + 1) % members.size()) {
                Reply reply = getElapsedNs() < nextAttemptOffsetsNs[index] ? null : callMember(index);
                if (reply != null) {
                    leaderIndex = index;
                    return checkReply(reply);
                }
                Thread.sleep(RETRY_DELAY);
            }
            throw new RegistryUnavailableException(
                    "outcome unknown: no registry leader responded within " + timeout.toMillis() + " ms: " + failures);
        }

        private @Nullable Reply callMember(int index) {
            Address member = members.get(index);
            long attemptOffsetNs = getElapsedNs();
            try {
                return client.callEndpoint(
                        member,
                        Command.ENDPOINT,
                        command,
                        Duration.ofNanos(Math.min(attemptTimeoutNs, timeout.toNanos() - attemptOffsetNs)));
            } catch (HttpStatusException e) {
                hasUnknownAttempt |= e.getStatus() >= 500;
                failures.put(member, String.valueOf(e.getMessage()));
            } catch (NoResponseException e) {
                hasUnknownAttempt = true;
                failures.put(member, String.valueOf(e.getMessage()));
                if (getElapsedNs() - attemptOffsetNs >= attemptTimeoutNs) {
                    // A paused member is skipped while the others elect; a slow one gets more time on the next attempt.
                    nextAttemptOffsetsNs[index] = getElapsedNs() + attemptTimeoutNs;
                    attemptTimeoutNs *= 2;
                }
            }
            return null;
        }

        private Reply checkReply(Reply reply) {
            Reply.Refusal refusal = reply.refusal();
            if (refusal == null) {
                return reply;
            }
            if (hasUnknownAttempt && !refusal.conclusive()) {
                throw new RegistryUnavailableException(
                        "outcome unknown: an attempt had no response, and its retry was refused: " + refusal.message());
            }
            throw new RegistryRefusedException(refusal.reason(), refusal.message());
        }

        private long getElapsedNs() {
            return System.nanoTime() - startNs;
        }
    }
}
