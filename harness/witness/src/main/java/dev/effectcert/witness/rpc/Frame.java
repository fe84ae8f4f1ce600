package dev.effectcert.witness.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.internal.buffer.BufferInternal;
import io.vertx.core.net.NetSocket;
import io.vertx.core.parsetools.RecordParser;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;

/**
 * A request or a response on a replica connection, preceded on the wire by its length.
 *
 * @param subject the stream key or run id of a request, or the message of a failure
 */
record Frame(long callId, Type type, String subject, long offset, Buffer body) {
    private static final int HEADER_BYTES = 21;
    private static final int MAX_BYTES = 64 << 20;
    private static final List<Type> TYPES = List.of(Type.values());

    /** The position of a constant is its code on the wire. */
    enum Type {
        SUCCESS,
        FAILURE,
        APPEND,
        READ,
        DESCRIBE,
        FENCE,
        LIST_INVENTORY,
        DELETE_RUN,
        DESCRIBE_STREAMS,
        LIST_LOSSES
    }

    /** The path names the protocol version and the node, so two addresses of one node cannot form a majority. */
    static String getSocketPath(int nodeIndex) {
        return "/witness/v2/nodes/" + nodeIndex;
    }

    /** Returns a view of {@code bytes}, which the caller must not modify afterwards. */
    static Buffer wrapBody(byte[] bytes) {
        return BufferInternal.buffer(Unpooled.wrappedBuffer(bytes));
    }

    /** Returns a handler for the data of {@code socket} that passes each frame to {@code consumer}. */
    static RecordParser createParser(NetSocket socket, Consumer<Frame> consumer) {
        RecordParser parser = RecordParser.newFixed(Integer.BYTES);
        return parser.handler(data -> {
            if (data.length() > Integer.BYTES) {
                parser.fixedSizeMode(Integer.BYTES);
                consumer.accept(decode(data));
            } else if (data.getInt(0) >= HEADER_BYTES && data.getInt(0) <= MAX_BYTES) {
                parser.fixedSizeMode(data.getInt(0));
            } else {
                parser.pause();
                socket.close();
            }
        });
    }

    Buffer encode() {
        byte[] subjectBytes = subject.getBytes(StandardCharsets.UTF_8);
        int length = HEADER_BYTES + subjectBytes.length + body.length();
        ByteBuf header = Unpooled.buffer(Integer.BYTES + HEADER_BYTES + subjectBytes.length)
                .writeInt(length)
                .writeLong(callId)
                .writeByte(TYPES.indexOf(type))
                .writeLong(offset)
                .writeInt(subjectBytes.length)
                .writeBytes(subjectBytes);
        return BufferInternal.buffer(Unpooled.wrappedBuffer(header, ((BufferInternal) body).getByteBuf()));
    }

    private static Frame decode(Buffer data) {
        ByteBuffer header = ByteBuffer.wrap(data.getBytes(0, HEADER_BYTES));
        long callId = header.getLong();
        Type type = TYPES.get(header.get());
        long offset = header.getLong();
        int bodyIndex = HEADER_BYTES + header.getInt();
        return new Frame(
                callId, type, data.getString(HEADER_BYTES, bodyIndex), offset, data.slice(bodyIndex, data.length()));
    }
}
