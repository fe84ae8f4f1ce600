package dev.effectcert.proxy;

import dev.effectcert.proxy.ConnectionEnd.Cause;
import dev.effectcert.proxy.framing.Framer;
import dev.effectcert.proxy.framing.MessageSplitter;
import dev.effectcert.proxy.framing.Request;
import dev.effectcert.proxy.message.Message;
import io.netty.buffer.ByteBuf;

/** A client's socket joined to a server's. One event loop owns it, with both of its sockets and its policy. */
final class Connection {
    /** Observes, holds and discards traffic. The defaults forward everything. */
    interface Policy {
        default boolean isHeld(Connection connection, boolean fromClient) {
            return false;
        }

        /** Called when data or the end of the connection has to wait because {@link #isHeld}. */
        default void onHeld(boolean fromClient) {}

        default void onRequest(Connection connection, ByteBuf data) {}

        /** Returns false to discard {@code data} and all later data from the server. */
        default boolean acceptReply(Connection connection, ByteBuf data) {
            return true;
        }

        default void onClosed(Connection connection) {}
    }

    private final Policy policy;
    private final Framer framer;
    private final ConnectionObserver observer;
    private final Pipe requests = new Pipe(new Direction(/* fromClient= */ true));
    private final Pipe replies = new Pipe(new Direction(/* fromClient= */ false));
    private ConnectionObserver dataObserver = ConnectionObserver.NONE;
    private int openPipeCount = 2;
    private boolean isOpen = true;
    private boolean hasDroppedMessage;
    /** Whether nothing but the server's end of file, without an error, has begun to close the connection. */
    private boolean isOnlyServerFinished;

    Connection(Policy policy, Framer framer, ConnectionObserver observer) {
        this.observer = observer;
        this.policy = policy;
        this.framer = framer;
    }

    /** Must be called before a socket is attached, with the {@code splitter} of this connection's framer. */
    void interceptMessages(MessageHolds holds, MessageHolds.Origin origin, MessageSplitter splitter) {
        RequestRejector rejector = new RequestRejector(splitter, requests, replies);
        requests.setQueue(new MessageQueue(
                holds, origin, splitter.getSegmenter(/* fromClient= */ true), this, requests, rejector));
        replies.setQueue(
                new MessageQueue(holds, origin, splitter.getSegmenter(/* fromClient= */ false), this, replies, null));
        replies.setRejector(rejector);
    }

    /** Passes all data that is read from now on to {@code dataObserver} too. */
    void setDataObserver(ConnectionObserver dataObserver) {
        this.dataObserver = dataObserver;
    }

    void attachClient(LinkSocket client) {
        attachSocket(client, requests, replies);
    }

    void attachServer(LinkSocket server) {
        attachSocket(server, replies, requests);
    }

    /** Resets the client's connection, because the server cannot be reached. */
    void refuseClient() {
        reportClose(Cause.REFUSED);
        framer.endRequests();
        requests.resetSource();
        policy.onClosed(this);
    }

    /** Discards all held data and resets both ends, as a fault. */
    void resetSockets() {
        reportClose(Cause.FAULT);
        requests.discardData();
        replies.discardData();
        requests.resetSource();
        replies.resetSource();
        flushUnlessHeld();
    }

    /** Notes that a fault has discarded a message, and will reset the connection for it. */
    void noteDroppedMessage() {
        hasDroppedMessage = true;
    }

    /** Returns false once either end has begun to close. */
    boolean isOpen() {
        return isOpen;
    }

    /** Returns whether a held message can still be received as usual. The server's end of file waits behind its data. */
    boolean isUsable(Message.Kind kind) {
        return isOpen || (isOnlyServerFinished && kind != Message.Kind.REQUEST);
    }

    /** Keeps the closing of the proxy from being reported as that of the client or the server. */
    void suppressCloseReport() {
        isOpen = false;
    }

    ConnectionObserver getObserver() {
        return observer;
    }

    String computeLastRequestShape() {
        Request request = framer.getLastRequest();
        return request == null ? "" : request.computeShape();
    }

    boolean mayConfirmCommit() {
        return framer.mayConfirmCommit();
    }

    void flushUnlessHeld() {
        requests.flushUnlessHeld();
        replies.flushUnlessHeld();
    }

    private void reportClose(Cause cause) {
        isOnlyServerFinished = false;
        if (isOpen) {
            isOpen = false;
            boolean hasLostMessage = hasDroppedMessage
                    || (cause != Cause.SERVER && replies.hasWaitingData())
                    || (cause != Cause.CLIENT && requests.hasWaitingData());
            observer.onEnded(new ConnectionEnd(
                    cause, framer.getCloseNotice(), framer.isFramed(), hasLostMessage, framer.hasOpenCall()));
        }
    }

    private static void attachSocket(LinkSocket socket, Pipe input, Pipe output) {
        socket.attachPipes(input, output);
        input.setSource(socket);
        output.setDestination(socket);
    }

    private boolean filterRequest(ByteBuf data) {
        if (framer.readClientData(data)) {
            policy.onRequest(this, data);
        }
        return true;
    }

    private boolean filterReply(ByteBuf data) {
        return !framer.readServerData(data) || policy.acceptReply(this, data);
    }

    private final class Direction implements Pipe.Owner {
        private final boolean fromClient;

        Direction(boolean fromClient) {
            this.fromClient = fromClient;
        }

        @Override
        public boolean isHeld() {
            return policy.isHeld(Connection.this, fromClient);
        }

        @Override
        public void onHeld() {
            policy.onHeld(fromClient);
        }

        @Override
        public void onInputEnded(boolean isClosed) {
            boolean isError = isClosed || framer.getCloseNotice().isError();
            boolean isFirstEnd = isOpen;
            reportClose(fromClient ? Cause.CLIENT : Cause.SERVER);
            isOnlyServerFinished = isFirstEnd && !fromClient && !isError;
            // A client that has only shut down its output may still wait for a reply.
            if (isClosed || !fromClient) {
                framer.endRequests();
            }
        }

        @Override
        public void onFinished() {
            if (--openPipeCount == 0) {
                policy.onClosed(Connection.this);
            }
        }

        @Override
        public boolean acceptData(ByteBuf data) {
            if (fromClient && !framer.hasOpenCall() && !hasDroppedMessage && !replies.hasWaitingData()) {
                observer.onCallsFinished();
            }
            observer.onData(fromClient, data);
            dataObserver.onData(fromClient, data);
            return fromClient ? filterRequest(data) : filterReply(data);
        }
    }
}
