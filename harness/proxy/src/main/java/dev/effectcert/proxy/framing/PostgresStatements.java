package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Remembers the prepared statements of one connection, because a Bind has only the name of its statement. */
final class PostgresStatements {
    static final byte[] UNKNOWN = "unknown statement".getBytes(StandardCharsets.US_ASCII);

    static final int MAX_STATEMENT_BYTES = 16 * 1024;
    static final int MAX_NAMES_BYTES = 256;

    private static final int MAX_COUNT = 1024;

    private final SequencedMap<String, byte[]> statementsByName =
            new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

    private final SequencedMap<String, byte[]> statementsByPortal = new LinkedHashMap<>();

    /** A Parse has the name of its statement before the text. */
    static boolean mayBeTruncated(byte[] statement) {
        return statement.length >= MAX_STATEMENT_BYTES - MAX_NAMES_BYTES;
    }

    static byte[] readString(ByteBuf body) {
        int length = body.bytesBefore((byte) 0);
        byte[] bytes = ByteBufUtil.getBytes(body, body.readerIndex(), length < 0 ? body.readableBytes() : length);
        body.skipBytes(length < 0 ? bytes.length : length + 1);
        return bytes;
    }

    byte[] readParse(ByteBuf body) {
        String name = readName(body);
        byte[] statement = readString(body);
        return putStatement(statementsByName, name, statement);
    }

    /** A Bind has the name of a portal, and then that of a statement. */
    byte[] readBind(ByteBuf body) {
        String portal = readName(body);
        return putStatement(statementsByPortal, portal, statementsByName.getOrDefault(readName(body), UNKNOWN));
    }

    /** An Execute has the name of a portal, which need not be the latest one. */
    byte[] readExecute(ByteBuf body) {
        return statementsByPortal.getOrDefault(readName(body), UNKNOWN);
    }

    private static byte[] putStatement(SequencedMap<String, byte[]> statements, String name, byte[] statement) {
        statements.put(name, statement);
        if (statements.size() > MAX_COUNT) {
            statements.pollFirstEntry();
        }
        return statement;
    }

    private static String readName(ByteBuf body) {
        return new String(readString(body), StandardCharsets.ISO_8859_1);
    }
}
