package dev.effectcert.proxy.framing;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The first statement of a request that a server can fail with a transient error. Only the statements before it are read, since the
 * server skips the rest. Those only control the session, and if one is not plainly such a statement, the request has no such point.
 *
 * @param queryIndex counts the request's Execute messages. A simple query is the only one of its request
 * @param statementIndex counts the statements within that query
 * @param offset that of the statement in the text of the query
 * @param needsOpenTransaction whether it is a COMMIT of a transaction that an earlier request must have begun
 */
record PostgresFailurePoint(
        int queryIndex, int statementIndex, int offset, boolean isCommit, boolean needsOpenTransaction) {
    /** It matches no nested comment. */
    private static final String COMMENT = "--[^\\r\\n]*+|/\\*(?:[^*/]++|\\*(?!/)|/(?!\\*))*+\\*/";

    private static final String GAP = "(?:\\s++|" + COMMENT + ")*+";
    private static final Pattern SEPARATOR = Pattern.compile("(?:[\\s;]++|" + COMMENT + ")*+");

    /** The meaning of a backslash depends on the session's settings, so it matches none, and no dollar quote. */
    private static final Pattern PLAIN_STATEMENT =
            Pattern.compile("(?:[^;'\"$/\\\\-]++|'[^'\\\\]*+'|\"[^\"]*+\"|" + COMMENT + "|-|/(?!\\*))*+(?=;|\\z)");

    /** A server has no transient error for these. */
    private static final Pattern SESSION_STATEMENT = compileKeywords(
            "BEGIN|START|ROLLBACK|ABORT|SAVEPOINT|RELEASE|SET|RESET|SHOW|DISCARD|DEALLOCATE|CLOSE|LISTEN|UNLISTEN");

    /** These change the protocol, belong to a two-phase commit, or are not known. */
    private static final Pattern OPAQUE_STATEMENT = compileKeywords(
            "COPY|PREPARE" + GAP + "TRANSACTION|(?:COMMIT|ROLLBACK)" + GAP + "PREPARED|unknown statement");

    private static final Pattern STATEMENT_START = Pattern.compile("[A-Za-z(]");
    private static final Pattern BEGIN = compileKeywords("BEGIN|START");
    private static final Pattern ROLLBACK = compileKeywords("ROLLBACK|ABORT");
    private static final Pattern COMMIT = compileKeywords("COMMIT|END");

    /** {@code queries} has the text of a simple query, or that of each Execute message. */
    static @Nullable PostgresFailurePoint findPoint(List<byte[]> queries, boolean isSimpleQuery) {
        boolean hasBegun = false;
        boolean hasRolledBack = false;
        for (int queryIndex = 0; queryIndex < queries.size(); queryIndex++) {
            String text = new String(queries.get(queryIndex), StandardCharsets.ISO_8859_1);
            int offset = findEnd(SEPARATOR, text, 0);
            for (int statementIndex = 0; offset < text.length(); statementIndex++) {
                if (!matchesAt(STATEMENT_START, text, offset) || matchesAt(OPAQUE_STATEMENT, text, offset)) {
                    return null;
                }
                if (!matchesAt(SESSION_STATEMENT, text, offset)) {
                    boolean isCommit = matchesAt(COMMIT, text, offset);
                    return isCommit && hasRolledBack
                            ? null
                            : new PostgresFailurePoint(
                                    queryIndex, statementIndex, offset, isCommit, isCommit && !hasBegun);
                }
                hasBegun |= matchesAt(BEGIN, text, offset);
                hasRolledBack |= matchesAt(ROLLBACK, text, offset);
                // A prepared statement is a single one.
                int end = isSimpleQuery ? findEnd(PLAIN_STATEMENT, text, offset) : text.length();
                if (end < 0) {
                    return null;
                }
                offset = findEnd(SEPARATOR, text, end);
            }
            if (PostgresStatements.mayBeTruncated(queries.get(queryIndex))) {
                return null;
            }
        }
        return null;
    }

    private static Pattern compileKeywords(String alternatives) {
        return Pattern.compile("(?i)(?:" + alternatives + ")\\b");
    }

    private static boolean matchesAt(Pattern pattern, String text, int offset) {
        return findEnd(pattern, text, offset) >= 0;
    }

    /** Returns -1 unless {@code pattern} matches at {@code offset}. */
    private static int findEnd(Pattern pattern, String text, int offset) {
        Matcher matcher = pattern.matcher(text).region(offset, text.length());
        return matcher.lookingAt() ? matcher.end() : -1;
    }
}
