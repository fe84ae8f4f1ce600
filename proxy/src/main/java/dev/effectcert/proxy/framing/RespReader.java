package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;

/** Splits one direction into top-level RESP values, without keeping their contents. Netty's codec lacks RESP3. */
final class RespReader {
    static final byte ARRAY = '*';
    static final byte PUSH = '>';

    private static final int MAX_COPY_BYTES = 32;
    private static final int LINE_END_BYTES = 2;

    interface Listener {
        /** {@code firstString} is a prefix of the first bulk string in the value, or is empty. */
        void onValue(byte type, String firstString);
    }

    private final Listener listener;
    private final StringBuilder line = new StringBuilder();
    private final StringBuilder firstString = new StringBuilder();
    private byte topLevelType;
    /** Counts the elements that the current top-level value still needs, at any depth. */
    private long remainingElementCount;

    private long remainingBulkBytes;
    private int remainingCopyBytes;

    RespReader(Listener listener) {
        this.listener = listener;
    }

    void readData(ByteBuf data) {
        int index = data.readerIndex();
        while (index < data.writerIndex()) {
            if (remainingBulkBytes > 0) {
                index += readBulkBytes(data, index);
                continue;
            }
            char character = (char) data.getUnsignedByte(index++);
            if (character == '\n') {
                readLine();
                line.setLength(0);
            } else if (character != '\r' && line.length() < MAX_COPY_BYTES) {
                line.append(character);
            }
        }
    }

    private int readBulkBytes(ByteBuf data, int index) {
        int length = (int) Math.min(remainingBulkBytes, data.writerIndex() - index);
        int copyLength = Math.min(remainingCopyBytes, length);
        firstString.append(data.toString(index, copyLength, StandardCharsets.ISO_8859_1));
        remainingCopyBytes -= copyLength;
        remainingBulkBytes -= length;
        if (remainingBulkBytes == 0) {
            endElement();
        }
        return length;
    }

    private void readLine() {
        FramingException.require(!line.isEmpty(), "a line is empty");
        byte type = (byte) line.charAt(0);
        if (remainingElementCount == 0) {
            remainingElementCount = 1;
            topLevelType = type;
            firstString.setLength(0);
        }
        switch (type) {
            case '$', '=', '!' -> {
                int length = parseLength();
                if (length >= 0) {
                    remainingBulkBytes = (long) length + LINE_END_BYTES;
                    remainingCopyBytes = firstString.isEmpty() ? Math.min(length, MAX_COPY_BYTES) : 0;
                    return;
                }
            }
            case ARRAY, PUSH, '~' -> remainingElementCount += Math.max(0, parseLength());
            case '%' -> remainingElementCount += 2L * parseLength();
            // An attribute is a map that precedes the value which it describes.
            case '|' -> remainingElementCount += 2L * parseLength() + 1;
            case '+', '-', ':', '_', '#', ',', '(' -> {}
            default -> throw new FramingException("a value has the unknown type " + type);
        }
        endElement();
    }

    private int parseLength() {
        return Integer.parseInt(line, 1, line.length(), 10);
    }

    private void endElement() {
        if (--remainingElementCount == 0) {
            listener.onValue(topLevelType, firstString.toString());
        }
    }
}
