package dev.effectcert.proxy.monitor;

import dev.effectcert.proxy.framing.Request;
import io.netty.buffer.ByteBuf;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What the traffic of one connection shows of the state that its service keeps for it. Confined to its event loop. */
final class SessionState {
    private static final Pattern LOCK = Pattern.compile("(?i)\\b(pg_(try_)?advisory_lock(_shared)?|get_lock)\\s*\\(");
    private static final Pattern UNLOCK =
            Pattern.compile("(?i)\\b(pg_advisory_unlock\\w*|release_lock|release_all_locks)\\s*\\(");

    private static final Pattern QUERY = Pattern.compile("(?is)\\A\\s*SELECT\\b(?!.*\\bINTO\\b)");

    /** A query whose first column is the result of its only lock, which can be refused. */
    private static final Pattern TRY_LOCK_QUERY = Pattern.compile(
            "(?is)\\A\\s*SELECT\\s+(pg_catalog\\.)?(pg_try_advisory_lock(_shared)?|get_lock)\\s*\\((?!.*_lock\\w*\\s*\\()");

    /** Bounds the cost of shapes. A pooled connection shows its usual requests early. */
    private static final int MAX_SAMPLED_REQUEST_COUNT = 64;

    private final Handshakes handshakes;
    private final SessionIdScanner outgoingScanner = new SessionIdScanner();
    private final Set<Long> firstIds = new HashSet<>();
    private @Nullable String firstShape;
    private int sampledRequestCount;
    private int lockCount;

    /** Null unless the protocol is one of SQL. */
    private @Nullable Boolean isInTransaction;

    SessionState(Handshakes handshakes) {
        this.handshakes = handshakes;
    }

    void readOutgoingData(ByteBuf data) {
        data.forEachByte(outgoingScanner);
    }

    /** Returns the ids that the host has sent since the previous incoming data. */
    Set<Long> readIncomingData(ByteBuf data) {
        Set<Long> sentIds = outgoingScanner.takeIds();
        if (firstShape == null && firstIds.size() < SessionIdScanner.MAX_ID_COUNT) {
            SessionIdScanner scanner = new SessionIdScanner();
            data.forEachByte(scanner);
            firstIds.addAll(scanner.takeIds());
            firstIds.addAll(sentIds);
        }
        return sentIds;
    }

    /** The ids of a first exchange that {@code hasNamedWorkflow} may be those of that workflow or of its claim. */
    void endRequest(Request request, boolean hasNamedWorkflow) {
        if (request.isInTransaction() != null) {
            isInTransaction = request.isInTransaction();
            if (request.containsPattern(LOCK)) {
                lockCount += isLockRefused(request) ? 0 : 1;
            } else if (lockCount > 0 && request.containsPattern(UNLOCK)) {
                lockCount--;
            }
        }
        if (firstShape == null) {
            firstShape = request.computeShape();
            if (hasNamedWorkflow) {
                firstIds.clear();
            }
            handshakes.addFirstExchange(firstShape, firstIds);
        } else if (!isSql() && sampledRequestCount < MAX_SAMPLED_REQUEST_COUNT) {
            sampledRequestCount++;
            handshakes.addLaterRequest(request.computeShape());
        }
    }

    private static boolean isLockRefused(Request request) {
        return switch (request.getSqlResult()) {
            case NO_ROW -> request.containsPattern(QUERY);
            case FALSE -> request.containsPattern(TRY_LOCK_QUERY);
            case OTHER -> false;
        };
    }

    boolean isSql() {
        return isInTransaction != null;
    }

    /** Returns whether it may have obtained more locks of an SQL session than it has released. */
    boolean hasSessionLock() {
        return lockCount > 0;
    }

    boolean mayHoldSqlLock() {
        return hasSessionLock() || Boolean.TRUE.equals(isInTransaction);
    }

    /** Returns the shape of the first request, if no connection has carried it as a later one. Every SQL connection has such a request. */
    @Nullable
    String findHandshake() {
        return !isSql() && firstShape != null && handshakes.isHandshake(firstShape) ? firstShape : null;
    }

    boolean isIdentifiedBy(long id) {
        return !isSql()
                && firstShape != null
                && firstIds.contains(id)
                && handshakes.identifiesConnection(firstShape, id);
    }

    boolean mayHoldState() {
        return mayHoldSqlLock() || findHandshake() != null;
    }
}
