package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a statement with one that fails, so the server itself aborts the transaction and skips the rest of a pipeline.
 * The client gets that error as a deadlock or, at a COMMIT, as a serialization failure.
 */
final class PostgresRejection extends Rejection {
    /** Names a column or a portal that does not exist. The server's error quotes it, in any language. */
    private static final String MARKER = "effectcert_rejected_request";

    private static final Pattern COMMENT_OR_STRING = Pattern.compile("(?s)--[^\\n]*+|/\\*.*?\\*/|'[^']*+'");

    /** A server has no transient error for these. If a BEGIN failed, the statements pipelined behind it would commit. */
    private static final Pattern SESSION_STATEMENT =
            Pattern.compile("(?i)(?:BEGIN|START|ROLLBACK|ABORT|SAVEPOINT|RELEASE"
                    + "|SET|RESET|SHOW|DISCARD|DEALLOCATE|CLOSE|LISTEN|UNLISTEN|COPY|unknown statement)\\b");

    private static final Pattern BEGIN = Pattern.compile("(?i)(?:BEGIN|START)\\b");
    private static final Pattern COMMIT = Pattern.compile("(?i)(?:COMMIT|END)\\b");

    private final Supplier<Turn> turnFinder;

    /** Counts the Execute messages of the request. A simple query has none. */
    private final int executeIndex;

    private final boolean beginsTransaction;
    private final boolean isCommit;
    private final ServerMessages replies = new ServerMessages();

    /** It is 0 for a request that ends in a Flush, whose reply ends with the error. */
    private int remainingReadyCount;

    private PostgresRejection(Supplier<Turn> turnFinder, int executeIndex, List<String> statements) {
        this.turnFinder = turnFinder;
        this.executeIndex = executeIndex;
        isCommit = COMMIT.matcher(statements.getLast()).lookingAt();
        beginsTransaction = !isCommit && BEGIN.matcher(statements.getFirst()).lookingAt();
    }

    /**
     * Returns the rejection of the first of {@code queries} that can fail, or null if there is none.
     *
     * @param queries the text of a simple query, or that of each Execute message
     * @param isFlushed whether the request ends in a Flush, after which no ROLLBACK could end the transaction
     */
    static @Nullable Rejection createForQueries(List<byte[]> queries, boolean isFlushed, Supplier<Turn> turnFinder) {
        for (int index = 0; index < queries.size(); index++) {
            List<String> statements = splitStatements(queries.get(index));
            if (statements.stream()
                    .anyMatch(statement -> !SESSION_STATEMENT.matcher(statement).lookingAt())) {
                PostgresRejection rejection = new PostgresRejection(turnFinder, index, statements);
                return isFlushed && rejection.isCommit ? null : rejection;
            }
        }
        return null;
    }

    private static List<String> splitStatements(byte[] query) {
        String text = COMMENT_OR_STRING
                .matcher(new String(query, StandardCharsets.ISO_8859_1))
                .replaceAll(" ");
        return Stream.of(text.split(";"))
                .map(String::strip)
                .filter(statement -> !statement.isEmpty())
                .toList();
    }

    @Override
    public Turn findTurn() {
        return turnFinder.get();
    }

    @Override
    public ByteBuf createSubstitute(ByteBuf request) {
        ByteBuf substitute = Unpooled.buffer();
        int executeCount = 0;
        for (ByteBuf messages = request.slice(); messages.isReadable(); ) {
            ByteBuf message = messages.readSlice(1 + messages.getInt(messages.readerIndex() + 1));
            byte type = message.getByte(0);
            remainingReadyCount += type == 'Q' || type == 'S' ? 1 : 0;
            if (type == 'Q') {
                substitute.writeBytes(
                        encodeMessage('Q', (beginsTransaction ? "BEGIN; " : "") + "SELECT " + MARKER + "\0"));
            } else if (type == 'E' && executeCount++ == executeIndex) {
                // The name of a portal, and no limit on its rows.
                substitute.writeBytes(encodeMessage('E', MARKER + "\0\0\0\0\0"));
            } else {
                substitute.writeBytes(message);
            }
        }
        // A COMMIT that fails ends its transaction.
        if (isCommit) {
            remainingReadyCount++;
            substitute.writeBytes(encodeMessage('Q', "ROLLBACK\0"));
        }
        return substitute;
    }

    @Override
    void readReply(ByteBuf data) {
        replies.readData(data);
    }

    private ByteBuf encodeError() {
        String fields = isCommit
                ? "C40001\0Mcould not serialize access due to read/write dependencies among transactions"
                : "C40P01\0Mdeadlock detected";
        return encodeMessage('E', "SERROR\0VERROR\0" + fields + "\0\0");
    }

    private static ByteBuf encodeMessage(char type, String body) {
        return Unpooled.buffer()
                .writeByte(type)
                .writeInt(Integer.BYTES + body.length())
                .writeBytes(body.getBytes(StandardCharsets.US_ASCII));
    }

    private final class ServerMessages extends PostgresFramer.Messages {
        @Override
        int getCopyLimit(ByteBuf header) {
            return header.getByte(0) == 'E' ? Integer.MAX_VALUE : 0;
        }

        @Override
        void readFrame(ByteBuf header, ByteBuf body) {
            if (isComplete()) {
                return;
            }
            byte type = header.getByte(0);
            remainingReadyCount -= type == 'Z' ? 1 : 0;
            // The client gets the ReadyForQuery of the ROLLBACK, and neither its tag nor a warning about it.
            boolean isHidden = isCommit && remainingReadyCount == 1 && (type == 'Z' || type == 'C' || type == 'N');
            if (type == 'E' && body.toString(StandardCharsets.ISO_8859_1).contains(MARKER)) {
                replaceMessage(getUnreadBytes(), encodeError());
            } else if (isHidden) {
                replaceMessage(getUnreadBytes(), Unpooled.EMPTY_BUFFER);
            } else {
                forwardMessage(getUnreadBytes());
            }
            if (remainingReadyCount == 0 && (type == 'Z' || type == 'E')) {
                completeRejection();
            }
        }
    }
}
