package dev.effectcert.reference.store;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Pipelines the calls of many threads over one connection. Its own thread reconnects after a failure and resends every
 * unanswered request, so a lost reply, an error reply or a store restart only delays a call.
 */
final class StoreConnection implements AutoCloseable {
    private static final Duration RECONNECT_DELAY = Duration.ofMillis(100);

    private final InetSocketAddress address;
    private final AtomicLong lastRequestId = new AtomicLong();
    private final AtomicLong failureCount = new AtomicLong();
    private final AtomicLong errorReplyCount = new AtomicLong();
    private final Map<Long, Call> pendingCalls = new ConcurrentHashMap<>();
    private final Thread receiver;
    private volatile @Nullable MessageChannel channel;

    private record Call(MessageChannel.Message request, CompletableFuture<MessageChannel.Message> reply) {}

    StoreConnection(InetSocketAddress address) {
        this.address = address;
        receiver = Thread.startVirtualThread(this::maintainConnection);
    }

    @Nullable
    Object callStore(Request request) {
        Call call = new Call(
                new MessageChannel.Message(lastRequestId.incrementAndGet(), request), new CompletableFuture<>());
        // Registered before the channel is read: during a reconnect the request may go out twice, but never not at all.
        pendingCalls.put(call.request().id(), call);
        MessageChannel current = channel;
        if (current != null) {
            current.sendMessage(call.request());
        }
        return call.reply().join().body();
    }

    long getErrorReplyCount() {
        return errorReplyCount.get();
    }

    long getFailureCount() {
        return failureCount.get();
    }

    @Override
    public void close() {
        receiver.interrupt();
    }

    private void maintainConnection() {
        try {
            while (true) {
                receiveReplies();
                Thread.sleep(RECONNECT_DELAY);
            }
        } catch (InterruptedException _) {
            // The connection was closed.
        }
    }

    private void receiveReplies() {
        try (MessageChannel opened = new MessageChannel(new Socket(address.getAddress(), address.getPort()))) {
            channel = opened;
            pendingCalls.values().forEach(call -> opened.sendMessage(call.request()));
            while (true) {
                MessageChannel.Message reply = opened.receiveMessage();
                Call call = pendingCalls.remove(reply.id());
                if (call != null) {
                    call.reply().complete(reply);
                }
            }
        } catch (IOException e) {
            channel = null;
            (e instanceof MessageChannel.ErrorReplyException ? errorReplyCount : failureCount).incrementAndGet();
        }
    }
}
