package dev.effectcert.proxy.framing;

import dev.effectcert.proxy.message.Protocol;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Frames an unknown protocol: a request is pending from the first client byte after the last server byte. */
final class BurstFramer implements Framer {
    /** A shorter first read may be only a length field, so the next read is added to it. */
    private static final int MIN_PREFIX_BYTES = 16;

    private final PendingRequests pending;
    private final @Nullable MessageSplitter splitter;
    private final @Nullable UnframedExchanges exchanges;
    /** The values of {@code fromClient} whose latest read ended within a line. */
    private final Set<Boolean> directionsInLine = new HashSet<>();

    private boolean hasJsonLines;

    BurstFramer(PendingRequests pending, @Nullable MessageSplitter splitter) {
        this.pending = pending;
        this.splitter = splitter;
        exchanges = splitter == null ? null : new UnframedExchanges(splitter, Protocol.UNKNOWN);
    }

    @Override
    public boolean isFramed() {
        return false;
    }

    @Override
    public boolean readClientData(ByteBuf data) {
        Request request = pending.getOldest();
        if (request == null) {
            pending.startRequest(UnframedShapes.createRequest(copyPrefix(data)));
        } else if (request.getText().length < MIN_PREFIX_BYTES) {
            request.setText(copyPrefix(Unpooled.copiedBuffer(request.getText(), copyPrefix(data))));
        }
        splitMessages(/* fromClient= */ true, data);
        return true;
    }

    @Override
    public boolean readServerData(ByteBuf data) {
        pending.endAllRequests();
        splitMessages(/* fromClient= */ false, data);
        return true;
    }

    private static byte[] copyPrefix(ByteBuf data) {
        return ByteBufUtil.getBytes(
                data, data.readerIndex(), Math.min(data.readableBytes(), UnframedShapes.MAX_PREFIX_BYTES));
    }

    /** A message is a line of JSON, or else the rest of the read. */
    private void splitMessages(boolean fromClient, ByteBuf data) {
        if (splitter == null || exchanges == null) {
            return;
        }
        ByteBuf remaining = data.slice();
        while (remaining.isReadable()) {
            boolean isJson = directionsInLine.remove(fromClient) || remaining.getByte(remaining.readerIndex()) == '{';
            int lineBytes = isJson ? remaining.bytesBefore((byte) '\n') : -1;
            if (isJson && lineBytes < 0 && hasJsonLines) {
                directionsInLine.add(fromClient);
                return;
            }
            // Binary data can begin with a brace and contain a newline, but rarely has a closing brace before it.
            hasJsonLines |= lineBytes > 0 && remaining.getByte(remaining.readerIndex() + lineBytes - 1) == '}';
            remaining.skipBytes(lineBytes < 0 ? remaining.readableBytes() : lineBytes + 1);
            splitter.getSegmenter(fromClient)
                    .endMessage(remaining.readableBytes(), content -> exchanges.labelMessage(fromClient, content));
        }
    }
}
