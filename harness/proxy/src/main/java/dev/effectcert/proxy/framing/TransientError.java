package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An error by which a store says that the same request may succeed later. Any other error is an answer, such as that to
 * a lost claim.
 *
 * @param isConflict whether another transaction caused it, and not an unavailable store
 */
public record TransientError(String code, boolean isConflict) {
    private static final Pattern POSTGRES_CODE_FIELD = Pattern.compile("(?:\\A|\\x00)C(\\w{5})\\x00");

    /** A transaction rollback, or a lock that is not available. */
    private static final Pattern POSTGRES_CONFLICT = Pattern.compile("40...|55P03");

    /** Insufficient resources, a system error, a cancelled statement or a read-only server. */
    private static final Pattern POSTGRES_UNAVAILABLE = Pattern.compile("53...|58...|57014|25006");

    /** A lock wait timeout, a deadlock, a changed row, a rollback by group replication, and a lock that is not available. */
    private static final Set<Integer> MYSQL_CONFLICTS = Set.of(1205, 1213, 1020, 3101, 3572);

    /** A full disk or table, a read-only server, a Galera node that is not ready, and an interrupted or timed out statement. */
    private static final Set<Integer> MYSQL_UNAVAILABLE = Set.of(1021, 1047, 1114, 1290, 1836, 1317, 1969, 3024);

    private static final Pattern RESP_ERROR = Pattern.compile(
            "-(BUSY|CLUSTERDOWN|EXECABORT|LOADING|MASTERDOWN|MISCONF|NOREPLICAS|OOM|READONLY|TRYAGAIN)\\b");

    private static final Set<Integer> HTTP_CLIENT_ERRORS = Set.of(408, 429);
    private static final int MIN_HTTP_SERVER_ERROR = 500;

    /** DEADLINE_EXCEEDED, RESOURCE_EXHAUSTED, INTERNAL and UNAVAILABLE. */
    private static final Set<Integer> GRPC_STATUSES = Set.of(4, 8, 13, 14);

    /** gRPC's equivalent of a serialization failure. */
    private static final int GRPC_ABORTED = 10;

    private static final Pattern MONGO_CODE_FIELD = Pattern.compile("(?s)\\x10code\\x00(.{4})");

    /** LockTimeout, WriteConflict and NoSuchTransaction. */
    private static final Set<Integer> MONGO_CONFLICTS = Set.of(24, 112, 251);

    /** An exceeded time limit, an unconfirmed write, an unreachable member, and a member that is not, or no longer, the primary. */
    private static final Set<Integer> MONGO_UNAVAILABLE =
            Set.of(50, 262, 64, 6, 7, 89, 9001, 189, 10107, 11602, 13435, 13436);

    static Optional<TransientError> findInPostgres(ByteBuf errorFields) {
        Matcher field = POSTGRES_CODE_FIELD.matcher(errorFields.toString(StandardCharsets.ISO_8859_1));
        String code = field.find() ? field.group(1) : "";
        boolean isConflict = POSTGRES_CONFLICT.matcher(code).matches();
        return createIf(isConflict || POSTGRES_UNAVAILABLE.matcher(code).matches(), code, isConflict);
    }

    static Optional<TransientError> findInMysql(ByteBuf packet) {
        int code = FatalErrors.isMysqlError(packet) ? packet.getUnsignedShortLE(1) : 0;
        boolean isConflict = MYSQL_CONFLICTS.contains(code);
        return createIf(isConflict || MYSQL_UNAVAILABLE.contains(code), "MySQL " + code, isConflict);
    }

    static Optional<TransientError> findInResp(CharSequence line) {
        Matcher error = RESP_ERROR.matcher(line);
        return error.lookingAt() ? Optional.of(new TransientError(error.group(1), false)) : Optional.empty();
    }

    static Optional<TransientError> findInHttp(int status) {
        return createIf(
                status >= MIN_HTTP_SERVER_ERROR || HTTP_CLIENT_ERRORS.contains(status), "HTTP " + status, false);
    }

    static Optional<TransientError> findInGrpc(int status) {
        boolean isConflict = status == GRPC_ABORTED;
        return createIf(isConflict || GRPC_STATUSES.contains(status), "gRPC " + status, isConflict);
    }

    /** A reply with a cursor or a value has the engine's own documents, whose fields may have any name. */
    static Optional<TransientError> findInMongo(String replyPrefix) {
        Matcher field = MONGO_CODE_FIELD.matcher(replyPrefix);
        if (!replyPrefix.contains("\2errmsg\0")
                || replyPrefix.contains("Batch\0")
                || replyPrefix.contains("\3value\0")
                || !field.find()) {
            return Optional.empty();
        }
        int code = Unpooled.copiedBuffer(field.group(1), StandardCharsets.ISO_8859_1)
                .getIntLE(0);
        boolean isConflict = MONGO_CONFLICTS.contains(code);
        return createIf(isConflict || MONGO_UNAVAILABLE.contains(code), "MongoDB " + code, isConflict);
    }

    private static Optional<TransientError> createIf(boolean isTransient, String code, boolean isConflict) {
        return isTransient ? Optional.of(new TransientError(code, isConflict)) : Optional.empty();
    }
}
