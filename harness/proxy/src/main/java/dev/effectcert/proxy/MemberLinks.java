package dev.effectcert.proxy;

import dev.effectcert.plan.topology.Link;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.proxy.framing.Framer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The connections that the members of a deployment's services have opened, and the faults on them. Thread-safe. */
public final class MemberLinks {
    private final Map<Connection, LinkPolicy> policies = new ConcurrentHashMap<>();
    private final Set<Hold> holds = ConcurrentHashMap.newKeySet();
    private volatile boolean hasLinkedMembers;
    private volatile @Nullable WorkflowLockstep lockstep;
    private volatile Function<Link, ConnectionObserver> observerFactory = _ -> ConnectionObserver.NONE;

    /** Keeps back the data and the ends of some connections between members, in both directions. */
    public final class Hold {
        private final @Nullable NodeId member;
        private final Predicate<Link> isSelected;
        private final Runnable onHeld;

        private Hold(@Nullable NodeId member, Predicate<Link> isSelected, Runnable onHeld) {
            this.isSelected = isSelected;
            this.member = member;
            this.onHeld = onHeld;
        }

        /** Forwards what was held. */
        public CompletableFuture<Void> releaseHold() {
            holds.remove(this);
            return visitConnections(this::coversLink, Connection::flushUnlessHeld);
        }

        private boolean coversLink(Link link) {
            return connectsMembers(link) && (member == null || hasEnd(link, member)) && isSelected.test(link);
        }
    }

    /** The observers get only the data, of each connection that is opened from now on and has a member at either end. */
    public void setObserverFactory(Function<Link, ConnectionObserver> observerFactory) {
        this.observerFactory = observerFactory;
    }

    /**
     * Holds the selected links between {@code member} and the other members or, if it is null, between any two.
     *
     * @param onHeld runs on an event loop whenever data or the end of a connection has to wait
     */
    public Hold startHold(@Nullable NodeId member, Predicate<Link> isSelected, Runnable onHeld) {
        Hold hold = new Hold(member, isSelected, onHeld);
        holds.add(hold);
        return hold;
    }

    /** Starts to hold the traffic that names {@code workflowId}. Any earlier lockstep must have stopped. */
    public MemberLockstep startLockstep(String workflowId) {
        WorkflowLockstep started = new WorkflowLockstep(
                workflowId, () -> visitConnections(MemberLinks::connectsMembers, Connection::flushUnlessHeld));
        lockstep = started;
        return started;
    }

    /** Resets the connections between {@code member} and the other members, and discards the data that they hold. */
    public CompletableFuture<Void> resetConnections(NodeId member) {
        return visitConnections(link -> connectsMembers(link) && hasEnd(link, member), Connection::resetSockets);
    }

    /** Returns the links between members that have an open connection. */
    public Set<Link> listOpenLinks() {
        return policies.values().stream()
                .map(policy -> policy.link)
                .filter(MemberLinks::connectsMembers)
                .collect(Collectors.toSet());
    }

    /** Returns whether any member has ever connected to another. */
    public boolean hasLinkedMembers() {
        return hasLinkedMembers;
    }

    /** The source of {@code link} is a member. */
    Connection addConnection(SocketChannel client, Link link) {
        LinkPolicy policy = new LinkPolicy(link, client.eventLoop());
        // The links of a host observe the connections to it.
        ConnectionObserver observer = connectsMembers(link) ? createObserver(link) : ConnectionObserver.NONE;
        Connection connection = new Connection(policy, Framer.NONE, observer);
        policies.put(connection, policy);
        if (connectsMembers(link)) {
            hasLinkedMembers = true;
        }
        connection.attachClient(new ChannelSocket(client));
        return connection;
    }

    ConnectionObserver createObserver(Link link) {
        return link.source().namesHost() && link.target().namesHost()
                ? ConnectionObserver.NONE
                : observerFactory.apply(link);
    }

    private CompletableFuture<Void> visitConnections(Predicate<Link> isSelected, Consumer<Connection> action) {
        return CompletableFuture.allOf(policies.entrySet().stream()
                .filter(entry -> isSelected.test(entry.getValue().link))
                .map(entry ->
                        CompletableFuture.runAsync(() -> action.accept(entry.getKey()), entry.getValue().eventLoop))
                .toArray(CompletableFuture<?>[]::new));
    }

    private static boolean connectsMembers(Link link) {
        return !link.target().namesHost() && !link.target().equals(link.source());
    }

    private static boolean hasEnd(Link link, NodeId member) {
        return link.source().equals(member) || link.target().equals(member);
    }

    private final class LinkPolicy implements Connection.Policy {
        private final Link link;
        private final EventLoop eventLoop;

        LinkPolicy(Link link, EventLoop eventLoop) {
            this.link = link;
            this.eventLoop = eventLoop;
        }

        @Override
        public boolean isHeld(Connection connection, boolean fromClient) {
            WorkflowLockstep current = lockstep;
            return (current != null && current.isHolding(connection, fromClient))
                    || (!holds.isEmpty() && holds.stream().anyMatch(hold -> hold.coversLink(link)));
        }

        @Override
        public void onRequest(Connection connection, ByteBuf data) {
            offerToLockstep(connection, /* fromClient= */ true, data);
        }

        @Override
        public boolean acceptReply(Connection connection, ByteBuf data) {
            offerToLockstep(connection, /* fromClient= */ false, data);
            return true;
        }

        private void offerToLockstep(Connection connection, boolean fromClient, ByteBuf data) {
            WorkflowLockstep current = lockstep;
            if (current != null && connectsMembers(link)) {
                current.onData(connection, link, fromClient, data);
            }
        }

        @Override
        public void onHeld(boolean fromClient) {
            holds.stream().filter(hold -> hold.coversLink(link)).forEach(hold -> hold.onHeld.run());
        }

        @Override
        public void onClosed(Connection connection) {
            policies.remove(connection);
        }
    }
}
