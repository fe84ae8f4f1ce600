package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * Answers one request with a transient error. The server gets a substitute, which leaves it in the state that this error
 * would, and no later request until the rejection is complete. The framer sees only the traffic of the client.
 */
public abstract class Rejection {
    /** The position of a request among the unanswered ones of its connection. */
    public enum Turn {
        /** An earlier request must be answered first. */
        LATER,
        NOW,
        /** The request has ended without a reply of its own, and is forwarded as it is. */
        NEVER
    }

    private final ByteBuf serverData = Unpooled.buffer(0);
    private final ByteBuf clientData = Unpooled.buffer(0);
    private boolean isSelected;
    private boolean isComplete;

    /** Makes this rejection take place. Must be called before the first segment of its request is forwarded. */
    public void selectRequest() {
        isSelected = true;
    }

    final boolean isSelected() {
        return isSelected;
    }

    public abstract Turn findTurn();

    /** Begins the rejection between two messages of the server, and returns what the server gets in place of {@code request}. */
    public abstract ByteBuf createSubstitute(ByteBuf request);

    /** Returns what the client gets in place of {@code data}. Called once without data, and then until completion. */
    public final ByteBuf translateReply(ByteBuf data) {
        serverData.writeBytes(data, data.readerIndex(), data.readableBytes());
        readReply(data);
        if (isComplete) {
            clientData.writeBytes(serverData);
        }
        return Unpooled.copiedBuffer(clientData.readSlice(clientData.readableBytes()));
    }

    public final boolean isComplete() {
        return isComplete;
    }

    /** Returns whether the server would close the connection after this error, and ignore any later request. */
    public boolean endsConnection() {
        return false;
    }

    /** Calls {@link #forwardMessage} or {@link #replaceMessage} at the end of each message in {@code data}. */
    abstract void readReply(ByteBuf data);

    /** {@code unreadBytes} is the number of bytes that follow the message in the latest read. */
    final void forwardMessage(int unreadBytes) {
        clientData.writeBytes(serverData, serverData.readableBytes() - unreadBytes);
    }

    final void replaceMessage(int unreadBytes, ByteBuf replacement) {
        serverData.skipBytes(serverData.readableBytes() - unreadBytes);
        clientData.writeBytes(replacement);
    }

    final void completeRejection() {
        isComplete = true;
    }
}
