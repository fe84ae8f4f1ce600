package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.function.Supplier;

/**
 * Inserts a statement that fails, so the server itself runs what precedes it, aborts the transaction and skips the rest of the
 * request. The client gets that error as a deadlock or, at a COMMIT, as a serialization failure. A COMMIT that fails ends its
 * transaction, so there a ROLLBACK precedes the failure, and the client does not see its results.
 */
final class PostgresRejection extends Rejection {
    /** Names a column or a portal that does not exist. The server's error quotes it, in any language. */
    private static final String MARKER = "effectcert_rejected_request";

    /** The types of the last result of a Parse, a Bind, a Close, a Describe and an Execute. */
    private static final String RESULT_TYPES = "123TnCsI";

    private final PostgresFailurePoint point;
    private final Supplier<Turn> turnFinder;
    private final ServerMessages replies = new ServerMessages();

    /** The number of extended-query messages that precede the point, and whose results are still to come. */
    private int remainingMessageCount;

    /** The same for the statements of a simple query. */
    private int remainingStatementCount;

    /** Otherwise the request ends in a Flush, and its reply with the error. */
    private boolean awaitsReadyForQuery;

    PostgresRejection(PostgresFailurePoint point, Supplier<Turn> turnFinder) {
        this.point = point;
        this.turnFinder = turnFinder;
        remainingStatementCount = point.statementIndex();
    }

    @Override
    public Turn findTurn() {
        return turnFinder.get();
    }

    @Override
    public ByteBuf createSubstitute(ByteBuf request) {
        ByteBuf substitute = Unpooled.buffer();
        int queryCount = 0;
        for (ByteBuf messages = request.slice(); messages.isReadable(); ) {
            ByteBuf message = messages.readSlice(1 + messages.getInt(messages.readerIndex() + 1));
            byte type = message.getByte(0);
            awaitsReadyForQuery |= type == 'Q' || type == 'S';
            if ((type == 'Q' || type == 'E') && queryCount++ == point.queryIndex()) {
                substitute.writeBytes(type == 'Q' ? encodeFailingQuery(message) : encodeFailingExecute());
            } else {
                remainingMessageCount += queryCount <= point.queryIndex() ? 1 : 0;
                substitute.writeBytes(message);
            }
        }
        return substitute;
    }

    private ByteBuf encodeFailingQuery(ByteBuf message) {
        String text = message.skipBytes(1 + Integer.BYTES).toString(StandardCharsets.ISO_8859_1);
        String failure = (point.isCommit() ? "ROLLBACK; " : "") + "SELECT " + MARKER + "; ";
        return encodeMessage('Q', text.substring(0, point.offset()) + failure + text.substring(point.offset()));
    }

    private ByteBuf encodeFailingExecute() {
        // The name of a portal, and no limit on its rows.
        ByteBuf failure = encodeMessage('E', MARKER + "\0\0\0\0\0");
        // The statement has a name, since the client may use its unnamed one again.
        return point.isCommit()
                ? Unpooled.wrappedBuffer(
                        encodeMessage('P', MARKER + "\0ROLLBACK\0\0\0"),
                        encodeMessage('B', "\0" + MARKER + "\0".repeat(7)),
                        encodeMessage('E', "\0\0\0\0\0"),
                        encodeMessage('C', "S" + MARKER + "\0"),
                        failure)
                : failure;
    }

    @Override
    void readReply(ByteBuf data) {
        replies.readData(data);
    }

    private ByteBuf encodeError() {
        String fields = point.isCommit()
                ? "C40001\0Mcould not serialize access due to read/write dependencies among transactions"
                : "C40P01\0Mdeadlock detected";
        return encodeMessage('E', "SERROR\0VERROR\0" + fields + "\0\0");
    }

    private static ByteBuf encodeMessage(char type, String body) {
        return Unpooled.buffer()
                .writeByte(type)
                .writeInt(Integer.BYTES + body.length())
                .writeBytes(body.getBytes(StandardCharsets.ISO_8859_1));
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
            if (type == 'E' && body.toString(StandardCharsets.ISO_8859_1).contains(MARKER)) {
                replaceMessage(getUnreadBytes(), encodeError());
            } else if (RESULT_TYPES.indexOf(type) >= 0 && !countClientResult(type)) {
                replaceMessage(getUnreadBytes(), Unpooled.EMPTY_BUFFER);
            } else {
                forwardMessage(getUnreadBytes());
            }
            if (type == (awaitsReadyForQuery ? 'Z' : 'E')) {
                completeRejection();
            }
        }

        /** Returns false if the result is one of an inserted statement. */
        private boolean countClientResult(byte type) {
            if (remainingMessageCount > 0) {
                remainingMessageCount--;
            } else if (remainingStatementCount > 0) {
                remainingStatementCount -= type == 'C' ? 1 : 0;
            } else {
                return false;
            }
            return true;
        }
    }
}
