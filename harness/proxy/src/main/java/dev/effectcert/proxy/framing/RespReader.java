package dev.effectcert.proxy.framing;

import dev.effectcert.proxy.message.Message.Outcome;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Splits one direction into top-level RESP values, without keeping their contents. Netty's codec lacks RESP3. */
final class RespReader {
    static final byte ARRAY = '*';
    static final byte PUSH = '>';

    private static final int MAX_LINE_BYTES = 32;
    private static final int LINE_END_BYTES = 2;

    /**
     * A top-level value, which is valid only during the listener's call.
     *
     * @param strings prefixes of its first bulk strings
     * @param outcome {@code NONE} if all of its elements are null, empty, false or 0
     * @param error the start of its line if it is an error, and otherwise empty
     * @param unreadBytes how many bytes of the data follow it
     */
    record Value(byte type, List<String> strings, Outcome outcome, String error, int unreadBytes) {
        String getKeyword(int index) {
            return index < strings.size() ? strings.get(index).toUpperCase(Locale.ROOT) : "";
        }
    }

    private final int maxStringCount;
    private final int maxStringBytes;
    private final Consumer<Value> listener;
    private final StringBuilder line = new StringBuilder();
    private final StringBuilder string = new StringBuilder();
    private final List<String> strings = new ArrayList<>();
    private boolean hasResult;
    private int unreadBytes;
    private byte topLevelType;
    /** Counts the elements that the current top-level value still needs, at any depth. */
    private long remainingElementCount;

    private long remainingBulkBytes;
    private int remainingCopyBytes;

    RespReader(int maxStringCount, int maxStringBytes, Consumer<Value> listener) {
        this.maxStringCount = maxStringCount;
        this.maxStringBytes = maxStringBytes;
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
                unreadBytes = data.writerIndex() - index;
                readLine();
                line.setLength(0);
            } else if (character != '\r' && line.length() < MAX_LINE_BYTES) {
                line.append(character);
            }
        }
    }

    private int readBulkBytes(ByteBuf data, int index) {
        int length = (int) Math.min(remainingBulkBytes, data.writerIndex() - index);
        int copyLength = Math.min(remainingCopyBytes, length);
        string.append(data.toString(index, copyLength, StandardCharsets.ISO_8859_1));
        remainingCopyBytes -= copyLength;
        remainingBulkBytes -= length;
        if (remainingBulkBytes == 0) {
            if (strings.size() < maxStringCount) {
                strings.add(string.toString());
                string.setLength(0);
            }
            unreadBytes = data.writerIndex() - index - length;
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
            strings.clear();
            hasResult = false;
        }
        switch (type) {
            case '$', '=', '!' -> {
                int length = parseLength();
                if (length >= 0) {
                    remainingBulkBytes = (long) length + LINE_END_BYTES;
                    remainingCopyBytes = strings.size() < maxStringCount ? Math.min(length, maxStringBytes) : 0;
                    hasResult |= length > 0;
                    return;
                }
            }
            case ARRAY, PUSH, '~' -> remainingElementCount += Math.max(0, parseLength());
            case '%' -> remainingElementCount += 2L * parseLength();
            // An attribute is a map that precedes the value which it describes.
            case '|' -> remainingElementCount += 2L * parseLength() + 1;
            case '+', ':', '#', ',', '(' ->
                hasResult |= line.length() != 2 || (line.charAt(1) != '0' && line.charAt(1) != 'f');
            case '-', '_' -> {}
            default -> throw new FramingException("a value has the unknown type " + type);
        }
        endElement();
    }

    private int parseLength() {
        return Integer.parseInt(line, 1, line.length(), 10);
    }

    private void endElement() {
        if (--remainingElementCount == 0) {
            Outcome outcome = hasResult ? Outcome.ROWS : Outcome.NONE;
            boolean isError = topLevelType == '-' || topLevelType == '!';
            listener.accept(new Value(
                    topLevelType,
                    strings,
                    isError ? Outcome.ERROR : outcome,
                    isError ? line.toString() : "",
                    unreadBytes));
        }
    }
}
