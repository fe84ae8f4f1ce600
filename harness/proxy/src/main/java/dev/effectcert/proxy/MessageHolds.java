package dev.effectcert.proxy;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.proxy.framing.Exchange;
import dev.effectcert.proxy.framing.Segment;
import dev.effectcert.proxy.message.Interception;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.MessageInterceptor;
import dev.effectcert.proxy.message.MessageInterceptor.Decision;
import dev.effectcert.proxy.message.Rejectability;
import dev.effectcert.proxy.message.ReleasedMessage;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Presents the messages of one cell to its interceptor, and tracks the held ones. One event loop owns the state. */
final class MessageHolds implements Interception {
    private static final Logger LOG = LoggerFactory.getLogger(MessageHolds.class);

    private final EventLoop eventLoop;
    private final Recorder recorder;
    private final Map<Long, Hold> holdsByMessageId = new LinkedHashMap<>();
    private volatile MessageInterceptor interceptor = MessageInterceptor.PASS_ALL;
    private long messageCount;
    private long connectionCount;

    /** Identifies the connection of a message. */
    record Origin(int host, String target, OptionalInt peer, long connectionId, boolean isCall) {}

    private record Hold(Connection connection, Supplier<ReleasedMessage> releaser) {}

    MessageHolds(EventLoop eventLoop, Recorder recorder) {
        this.eventLoop = eventLoop;
        this.recorder = recorder;
    }

    @Override
    public void setInterceptor(MessageInterceptor interceptor) {
        this.interceptor = interceptor;
    }

    @Override
    public CompletableFuture<List<ReleasedMessage>> releaseMessages(Collection<Message> messages) {
        List<Long> messageIds = messages.stream().map(Message::id).toList();
        return CompletableFuture.supplyAsync(() -> releaseHolds(messageIds), eventLoop);
    }

    @Override
    public CompletableFuture<List<ReleasedMessage>> releaseAllMessages() {
        return CompletableFuture.supplyAsync(() -> releaseHolds(List.copyOf(holdsByMessageId.keySet())), eventLoop);
    }

    @Override
    public CompletableFuture<Integer> dropMessages(Collection<Message> messages) {
        List<Long> messageIds = messages.stream().map(Message::id).toList();
        return CompletableFuture.supplyAsync(() -> resetConnections(messageIds), eventLoop);
    }

    private int resetConnections(List<Long> messageIds) {
        List<Connection> connections = messageIds.stream()
                .flatMap(messageId -> Stream.ofNullable(holdsByMessageId.get(messageId)))
                .map(Hold::connection)
                .filter(Connection::isOpen)
                .distinct()
                .toList();
        for (Connection connection : connections) {
            connection.noteDroppedMessage();
            connection.resetSockets();
        }
        return connections.size();
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    Origin createOrigin(int host, LinkTarget target, boolean isCall) {
        return new Origin(
                host,
                target instanceof LinkTarget.Service(String name, int _) ? name : Message.PEER_TARGET,
                target instanceof LinkTarget.Host(int peer) ? OptionalInt.of(peer) : OptionalInt.empty(),
                ++connectionCount,
                isCall);
    }

    Message createMessage(Origin origin, Segment.Label label, boolean isBlocked, Rejectability rejectability) {
        Exchange exchange = label.exchange();
        long firstExchangeId = origin.connectionId() << Integer.SIZE;
        return new Message(
                ++messageCount,
                origin.host(),
                origin.target(),
                origin.peer(),
                origin.connectionId(),
                firstExchangeId + exchange.index(),
                firstExchangeId + exchange.transactionIndex(),
                exchange.protocol(),
                origin.isCall() ? reverseKind(label.kind()) : label.kind(),
                exchange.shape(),
                label.outcome(),
                recorder.getTimeNs(),
                isBlocked,
                label.content(),
                origin.peer().isPresent() || origin.isCall() ? Rejectability.NEVER : rejectability,
                origin.isCall());
    }

    /** A {@link Message.Kind} describes a message as the host sees it, which is the server of a call. */
    private static Message.Kind reverseKind(Message.Kind kind) {
        return kind == Message.Kind.REQUEST ? Message.Kind.PUSH : Message.Kind.REQUEST;
    }

    Decision interceptMessage(Message message) {
        try {
            return interceptor.interceptMessage(message);
        } catch (RuntimeException e) {
            // Netty would close the connection, which would be a fault without a record.
            LOG.error("The message interceptor failed", e);
            recorder.recordEvent(new HarnessFailed("the message interceptor failed: " + e));
            interceptor = MessageInterceptor.PASS_ALL;
            return Decision.PASS;
        }
    }

    void addHold(Message message, Connection connection, Supplier<ReleasedMessage> releaser) {
        holdsByMessageId.put(message.id(), new Hold(connection, releaser));
    }

    private List<ReleasedMessage> releaseHolds(List<Long> messageIds) {
        List<ReleasedMessage> released = new ArrayList<>();
        for (long messageId : messageIds) {
            Hold hold = holdsByMessageId.remove(messageId);
            if (hold != null) {
                released.add(hold.releaser().get());
            }
        }
        return released;
    }
}
