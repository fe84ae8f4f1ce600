package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Remembers the prepared statements of one connection, because a Bind has only the name of its statement. */
final class PostgresStatements {
    static final byte[] UNKNOWN = "unknown statement".getBytes(StandardCharsets.US_ASCII);

    private static final int MAX_COUNT = 1024;

    private final SequencedMap<String, byte[]> statementsByName =
            new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

    static byte[] readString(ByteBuf body) {
        int length = body.bytesBefore((byte) 0);
        byte[] bytes = ByteBufUtil.getBytes(body, body.readerIndex(), length < 0 ? body.readableBytes() : length);
        body.skipBytes(length < 0 ? bytes.length : length + 1);
        return bytes;
    }

    byte[] readParse(ByteBuf body) {
        String name = readName(body);
        byte[] statement = readString(body);
        statementsByName.put(name, statement);
        if (statementsByName.size() > MAX_COUNT) {
            statementsByName.pollFirstEntry();
        }
        return statement;
    }

    /** A Bind has the name of a portal, and then that of a statement. */
    byte[] readBind(ByteBuf body) {
        readString(body);
        return statementsByName.getOrDefault(readName(body), UNKNOWN);
    }

    private static String readName(ByteBuf body) {
        return new String(readString(body), StandardCharsets.ISO_8859_1);
    }
}
