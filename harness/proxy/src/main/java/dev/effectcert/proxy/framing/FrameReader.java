package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** Splits one direction into frames, each a header of fixed length that gives the length of a body. */
abstract class FrameReader {
    private final ByteBuf header;
    private final ByteBuf body = Unpooled.buffer(0);
    private int remainingBodyBytes;
    private int remainingCopyBytes;
    private int unreadBytes;
    private boolean hasMessage;

    FrameReader(int headerBytes) {
        header = Unpooled.buffer(headerBytes, headerBytes);
    }

    /** Returns the length of the body that follows {@code header}. */
    abstract int readHeader(ByteBuf header);

    /** Returns how many bytes of the body {@link #readFrame} needs. */
    abstract int getCopyLimit(ByteBuf header);

    /** Called at the end of each frame. Both buffers are reused. */
    abstract void readFrame(ByteBuf header, ByteBuf bodyPrefix);

    boolean isMessageFrame(ByteBuf header) {
        return true;
    }

    /** Returns, during {@link #readFrame}, how many bytes of the data follow the frame. */
    final int getUnreadBytes() {
        return unreadBytes;
    }

    /** Reads {@code data}, and returns whether {@link #isMessageFrame} holds for a frame that overlaps it. */
    final boolean containsMessage(ByteBuf data) {
        hasMessage = isInBody() && isMessageFrame(header);
        readData(data);
        return hasMessage;
    }

    private boolean isInBody() {
        return !header.isWritable();
    }

    final void readData(ByteBuf data) {
        int index = data.readerIndex();
        while (index < data.writerIndex()) {
            int availableBytes = data.writerIndex() - index;
            if (isInBody()) {
                int length = Math.min(remainingBodyBytes, availableBytes);
                int copyLength = Math.min(remainingCopyBytes, length);
                body.writeBytes(data, index, copyLength);
                remainingCopyBytes -= copyLength;
                remainingBodyBytes -= length;
                index += length;
            } else {
                int length = Math.min(header.writableBytes(), availableBytes);
                header.writeBytes(data, index, length);
                index += length;
                if (isInBody()) {
                    remainingBodyBytes = readHeader(header);
                    FramingException.require(remainingBodyBytes >= 0, "a frame has a negative length");
                    remainingCopyBytes = getCopyLimit(header);
                    hasMessage |= isMessageFrame(header);
                }
            }
            if (isInBody() && remainingBodyBytes == 0) {
                unreadBytes = data.writerIndex() - index;
                readFrame(header, body);
                header.clear();
                body.clear();
            }
        }
    }
}
