package dev.effectcert.proxy;

import dev.effectcert.proxy.framing.Framer;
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
    private final Pipe requests = new Pipe(new Direction(/* fromClient= */ true));
    private final Pipe replies = new Pipe(new Direction(/* fromClient= */ false));
    private int openPipeCount = 2;
    private boolean discardsReplies;

    Connection(Policy policy, Framer framer) {
        this.policy = policy;
        this.framer = framer;
    }

    void attachClient(LinkSocket client) {
        attachSocket(client, requests, replies);
    }

    void attachServer(LinkSocket server) {
        attachSocket(server, replies, requests);
    }

    /** Resets the client's connection, because the server cannot be reached. */
    void refuseClient() {
        framer.endRequests();
        requests.resetSource();
        policy.onClosed(this);
    }

    void resetSockets() {
        requests.resetSource();
        replies.resetSource();
    }

    boolean mayConfirmCommit() {
        return framer.mayConfirmCommit();
    }

    void flushUnlessHeld() {
        requests.flushUnlessHeld();
        replies.flushUnlessHeld();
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
        if (framer.readServerData(data) && !discardsReplies && !policy.acceptReply(this, data)) {
            discardsReplies = true;
        }
        return !discardsReplies;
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
            return fromClient ? filterRequest(data) : filterReply(data);
        }
    }
}
