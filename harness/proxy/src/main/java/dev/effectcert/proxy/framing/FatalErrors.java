package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.regex.Pattern;

/** Recognizes the errors with which a server ends a connection. A driver may close its own end upon reading one. */
final class FatalErrors {
    /** The severity, or an SQLSTATE of a connection exception or a shutdown. A pooler may give the severity ERROR. */
    private static final Pattern POSTGRES_FIELD = Pattern.compile("(?:\\A|\\x00)(?:[SV](?:FATAL|PANIC)\\x00|C08|C57P)");

    private static final int MYSQL_HEADER_BYTES = 4;
    /** A session that was killed or timed out, in MariaDB and MySQL. Other fatal errors have the SQLSTATE class 08. */
    private static final Set<Integer> MYSQL_CODES = Set.of(1927, 3169, 4031);

    private static final Pattern RESP_ERROR =
            Pattern.compile("-(?:ERR max number of clients|ERR Protocol error|DENIED )");
    /** The field {@code code} with ShutdownInProgress (91) or InterruptedAtShutdown (11600). */
    private static final Pattern MONGO_CODE = Pattern.compile("\\x10code\\x00(?:\\x5B\\x00|\\x50\\x2D)\\x00\\x00");

    private FatalErrors() {}

    static boolean matchesPostgres(ByteBuf errorFields) {
        return POSTGRES_FIELD.matcher(decodeText(errorFields)).find();
    }

    static boolean matchesMysql(ByteBuf packet) {
        return isMysqlError(packet)
                && (MYSQL_CODES.contains(packet.getUnsignedShortLE(1))
                        || decodeText(packet).startsWith("#08", 3));
    }

    static boolean matchesResp(CharSequence line) {
        return RESP_ERROR.matcher(line).lookingAt();
    }

    static boolean matchesMongo(ByteBuf replyPrefix) {
        return MONGO_CODE.matcher(decodeText(replyPrefix)).find();
    }

    /** Returns whether a server has refused a connection by {@code greeting}, which precedes the client's data. */
    static boolean matchesGreeting(ByteBuf greeting) {
        int packetBytes = greeting.readableBytes() - MYSQL_HEADER_BYTES;
        return matchesResp(decodeText(greeting))
                || (packetBytes > 0
                        && greeting.getIntLE(0) == packetBytes
                        && isMysqlError(greeting.slice(MYSQL_HEADER_BYTES, packetBytes)));
    }

    static boolean isMysqlError(ByteBuf packet) {
        return packet.isReadable(1 + Short.BYTES) && packet.getUnsignedByte(0) == MysqlReply.ERROR;
    }

    private static String decodeText(ByteBuf data) {
        return data.toString(StandardCharsets.ISO_8859_1);
    }
}
