package dev.effectcert.proxy;

import dev.effectcert.evidence.TimerAlignment;
import dev.effectcert.protocol.secret.ManifestSecrets;
import dev.effectcert.proxy.framing.DetectingFramer;
import dev.effectcert.proxy.framing.Framer;
import dev.effectcert.proxy.framing.MessageSplitter;
import dev.effectcert.proxy.framing.ShapeRedactor;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The proxied connections of one host, and the faults on them. One event loop owns the state. Public methods are
 * thread-safe, and their futures complete on that event loop once the change is in effect.
 */
public final class HostLinks {
    private final EventLoop eventLoop;
    private final boolean hasClaimLink;
    private final ShapeRedactor redactor;
    private final LoopbackSockets sockets;
    private final Queue<Future<?>> periodicTasks = new ConcurrentLinkedQueue<>();

    private final @Nullable Intercepted intercepted;
    private final Map<String, String> environment = new ConcurrentHashMap<>();
    private final Set<Connection> connections = new HashSet<>();
    private final Set<Connection> connectionsToReset = new HashSet<>();
    private @Nullable ActivePartition partition;
    private @Nullable LostReply lostReply;
    private @Nullable ReplyHold replyHold;
    private volatile LinkObserver observer = LinkObserver.NONE;

    /** Presents the messages on the outgoing connections of {@code host}, and on those from members, to {@code holds}. */
    record Intercepted(int host, MessageHolds holds) {}

    private record ActivePartition(Set<Flow> flows, Runnable onHeld) {}

    HostLinks(EventLoop eventLoop, LinkSettings settings, LoopbackSockets sockets, @Nullable Intercepted intercepted) {
        this.intercepted = intercepted;
        this.eventLoop = eventLoop;
        hasClaimLink = settings.hasClaimLink();
        redactor = new ShapeRedactor(
                ManifestSecrets.fromManifest(settings.manifest()).listCredentials());
        this.sockets = sockets;
    }

    /** Reports the connections that are opened from now on to {@code observer}. Open ones keep their observer. */
    public void setObserver(LinkObserver observer) {
        this.observer = observer;
    }

    /** Runs {@code task} on the host's event loop once per {@code period}, until the proxy closes. */
    public void schedulePeriodicTask(Runnable task, Duration period) {
        periodicTasks.add(TimerAlignment.schedulePeriodicTask(eventLoop, task, period));
    }

    /** Resets both ends of every connection, discards what they hold, and returns how many were open. */
    public CompletableFuture<Integer> resetConnections() {
        return CompletableFuture.supplyAsync(
                () -> {
                    int openCount = (int)
                            connections.stream().filter(Connection::isOpen).count();
                    List.copyOf(connections).forEach(Connection::resetSockets);
                    return openCount;
                },
                eventLoop);
    }

    /** Returns the environment variables that tell the host its listening ports. */
    public Map<String, String> getEnvironment() {
        return Map.copyOf(environment);
    }

    /**
     * Holds traffic until {@link #heal}. The witness is not behind this proxy, so that target holds nothing here.
     *
     * @param onHeld runs on the event loop whenever the partition holds data or the end of a connection
     */
    public CompletableFuture<Void> startPartition(Set<Flow> flows, Runnable onHeld) {
        return CompletableFuture.runAsync(() -> partition = new ActivePartition(flows, onHeld), eventLoop);
    }

    /**
     * Discards the next reply from a service and all that follow within {@code duration}, because the first may answer
     * a heartbeat or a poll. Then resets their connections.
     *
     * @param onClaimLink whether only a reply on a claim link qualifies, if the engine declares one
     */
    public CompletableFuture<LostReply> armLostReply(boolean onClaimLink, Duration duration) {
        return CompletableFuture.supplyAsync(
                () -> {
                    finishLostReply(lostReply);
                    lostReply = new LostReply(onClaimLink && hasClaimLink, duration, new CompletableFuture<>());
                    return lostReply;
                },
                eventLoop);
    }

    /** Ends the partition, forwards the traffic that it held, and disarms a lost reply. */
    public CompletableFuture<Void> heal() {
        return CompletableFuture.runAsync(
                () -> {
                    partition = null;
                    finishLostReply(lostReply);
                    flushConnections();
                },
                eventLoop);
    }

    /**
     * Holds the replies on the claim links or, if there is none, on all of the host's outgoing connections.
     *
     * @param onChange runs on the event loop after each change of {@link ReplyHold#getState}
     */
    public CompletableFuture<ReplyHold> holdReplies(RacedStep step, Runnable onChange) {
        return CompletableFuture.supplyAsync(
                () -> {
                    if (replyHold != null) {
                        throw new IllegalStateException("the replies of this host are already held for another race");
                    }
                    replyHold = new ReplyHold(eventLoop, hasClaimLink, step, onChange);
                    return replyHold;
                },
                eventLoop);
    }

    /** Forwards the held replies and stops holding. Idempotent. */
    public CompletableFuture<Void> stopHoldingReplies() {
        return CompletableFuture.runAsync(
                () -> {
                    replyHold = null;
                    flushConnections();
                },
                eventLoop);
    }

    public boolean hasClaimLink() {
        return hasClaimLink;
    }

    void openPort(String portVariable, Consumer<SocketChannel> acceptor) {
        setPort(portVariable, sockets.openListener(eventLoop, acceptor));
    }

    void setPort(String portVariable, int port) {
        environment.put(portVariable, Integer.toString(port));
    }

    /** For a connection from a member, {@code target} is that member. */
    Connection addConnection(SocketChannel client, LinkKind kind, LinkTarget target) {
        ConnectionObserver connectionObserver = observer.observeConnection(kind, target);
        // The links of a peer's connection frame it at its source.
        boolean isFramed = kind != LinkKind.INCOMING_PEER;
        boolean isCall = kind == LinkKind.INCOMING_SERVICE;
        MessageSplitter splitter =
                intercepted == null || !isFramed ? null : new MessageSplitter(redactor, /* splitsStreams= */ isCall);
        Connection connection = new Connection(
                new LinkPolicy(kind),
                isFramed ? new DetectingFramer(redactor.wrapListener(connectionObserver), splitter) : Framer.NONE,
                connectionObserver);
        if (intercepted != null && splitter != null) {
            connection.interceptMessages(
                    intercepted.holds(),
                    intercepted.holds().createOrigin(intercepted.host(), target, isCall),
                    splitter);
        }
        connections.add(connection);
        connection.attachClient(new ChannelSocket(client));
        return connection;
    }

    /** Ends the periodic tasks and the reports of closed connections. */
    void stopObserving() {
        periodicTasks.forEach(task -> task.cancel(false));
        eventLoop.execute(() -> connections.forEach(Connection::suppressCloseReport));
    }

    private void flushConnections() {
        List.copyOf(connections).forEach(Connection::flushUnlessHeld);
    }

    private void scheduleReset(Connection connection, LostReply armed) {
        connection.noteDroppedMessage();
        connectionsToReset.add(connection);
        var _ = eventLoop.schedule(
                () -> finishLostReply(armed), armed.duration().toNanos(), TimeUnit.NANOSECONDS);
    }

    private void finishLostReply(@Nullable LostReply armed) {
        if (armed != null && armed.equals(lostReply)) {
            lostReply = null;
            armed.discarded().complete(!connectionsToReset.isEmpty());
            connectionsToReset.forEach(Connection::resetSockets);
            connectionsToReset.clear();
        }
    }

    private final class LinkPolicy implements Connection.Policy {
        private final LinkKind kind;
        private final boolean carriesClaims;

        LinkPolicy(LinkKind kind) {
            this.kind = kind;
            carriesClaims = hasClaimLink ? kind == LinkKind.CLAIM : !kind.isIncoming();
        }

        @Override
        public boolean isHeld(Connection connection, boolean fromClient) {
            return (partition != null && partition.flows().contains(kind.getFlow(fromClient)))
                    || (!fromClient && replyHold != null && replyHold.isHolding(connection));
        }

        @Override
        public void onHeld(boolean fromClient) {
            if (partition != null && partition.flows().contains(kind.getFlow(fromClient))) {
                partition.onHeld().run();
            }
        }

        @Override
        public void onRequest(Connection connection, ByteBuf data) {
            if (replyHold != null && carriesClaims) {
                replyHold.onRequest(connection, data);
            }
        }

        @Override
        public boolean acceptReply(Connection connection, ByteBuf data) {
            if (lostReply != null && lostReply.coversLink(kind) && connection.mayConfirmCommit()) {
                scheduleReset(connection, lostReply);
                return false;
            }
            if (replyHold != null && carriesClaims) {
                replyHold.onReply(connection, data);
            }
            return true;
        }

        @Override
        public void onClosed(Connection connection) {
            connections.remove(connection);
            if (replyHold != null) {
                replyHold.onClosed(connection);
            }
        }
    }
}
