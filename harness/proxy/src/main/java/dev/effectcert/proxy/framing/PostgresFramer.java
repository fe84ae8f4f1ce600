package dev.effectcert.proxy.framing;

import static dev.effectcert.proxy.framing.PostgresStatements.MAX_NAMES_BYTES;
import static dev.effectcert.proxy.framing.PostgresStatements.MAX_STATEMENT_BYTES;

import dev.effectcert.proxy.message.Message.Outcome;
import dev.effectcert.proxy.message.Protocol;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Frames the PostgreSQL protocol. A request is the start-up, a simple query, or the extended-query messages up to a
 * Sync or a Flush. Its shape is that of its last statement.
 */
final class PostgresFramer implements Framer {
    private static final byte STARTUP_TYPE = 0;

    private static final byte[] STARTUP = "startup".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] END_OF_COPY = "end of COPY".getBytes(StandardCharsets.US_ASCII);
    /** The protocol version, and pairs of a name and a value. Every client names its user. */
    private static final Pattern STARTUP_MESSAGE =
            Pattern.compile("(?s).{4}(?=(?:.*\\x00)?user\\x00)(?:[\\w.]++\\x00[^\\x00]*+\\x00)++\\x00");

    private static final Pattern TAG_WITH_ROWS = Pattern.compile(".* [1-9]\\d*\0");

    private static final Set<String> BEGIN_TAGS = Set.of("BEGIN\0", "START TRANSACTION\0");
    private static final Set<String> END_TAGS = Set.of("COMMIT\0", "ROLLBACK\0", "PREPARE TRANSACTION\0");

    private final PendingRequests pending;
    private final @Nullable MessageSplitter splitter;
    private final @Nullable SqlTransactions transactions;
    private final ClientMessages clientMessages = new ClientMessages();
    private final ServerMessages serverMessages = new ServerMessages();
    private final Deque<Batch> batches = new ArrayDeque<>();
    /** After an error, the server ignores every message up to the next Sync. */
    private boolean isSkippingToSync;

    /** Whether the replies so far show a transaction block that has not failed. */
    private boolean isInTransactionBlock;

    private boolean hasReadyForQuery;
    private boolean hasCommit;
    private CloseNotice closeNotice = CloseNotice.NONE;

    PostgresFramer(PendingRequests pending, @Nullable MessageSplitter splitter) {
        this.pending = pending;
        this.splitter = splitter;
        transactions = splitter == null ? null : new SqlTransactions(splitter, Protocol.POSTGRES);
        // The start-up message is the only one without a type byte.
        clientMessages.readData(Unpooled.wrappedBuffer(new byte[] {STARTUP_TYPE}));
    }

    @Override
    public boolean readClientData(ByteBuf data) {
        clientMessages.readData(data);
        return true;
    }

    @Override
    public CloseNotice getCloseNotice() {
        return closeNotice;
    }

    /** The JDBC driver pipelines BEGIN, which is answered at once even if the next statement waits for a lock. */
    @Override
    public boolean readServerData(ByteBuf data) {
        hasReadyForQuery = false;
        hasCommit = false;
        serverMessages.readData(data);
        return !hasReadyForQuery || batches.isEmpty();
    }

    /** Returns false if the latest server data belongs to a start-up, an empty query or an open transaction. */
    @Override
    public boolean mayConfirmCommit() {
        return hasCommit;
    }

    private Batch startBatch(byte[] statement, int resultCount) {
        Batch batch = new Batch(pending.startRequest(new Request(Shapes::computeSqlShape, statement)), resultCount);
        batches.add(batch);
        return batch;
    }

    /** A COMMIT cannot fail outside a transaction block, or in one that has failed. */
    private @Nullable Rejection createRejection(Request request, @Nullable PostgresFailurePoint point) {
        if (point == null) {
            return null;
        }
        BooleanSupplier canFail = () -> isInTransactionBlock || !point.needsOpenTransaction();
        // An unanswered request may still begin the block.
        if (batches.size() == 1 && !canFail.getAsBoolean()) {
            return null;
        }
        return new PostgresRejection(point, () -> {
            Rejection.Turn turn = pending.findTurn(request);
            return turn == Rejection.Turn.NOW && !canFail.getAsBoolean() ? Rejection.Turn.NEVER : turn;
        });
    }

    /** A request whose reply is incomplete. */
    private static final class Batch {
        /** ReadyForQuery ends the reply, whatever precedes it. */
        static final int UNTIL_READY = -1;

        final Request request;
        /** The reply to a Flush ends once each Parse, Bind, Describe, Execute and Close has its result. */
        int remainingResultCount;

        Batch(Request request, int resultCount) {
            this.request = request;
            remainingResultCount = resultCount;
            request.setLeavesTransactionOpen(isFlushed());
        }

        boolean isFlushed() {
            return remainingResultCount != UNTIL_READY;
        }
    }

    /** A message is a type byte, a 32-bit length that includes itself, and a body. */
    abstract static class Messages extends FrameReader {
        Messages() {
            super(1 + Integer.BYTES);
        }

        @Override
        int readHeader(ByteBuf header) {
            return header.getInt(1) - Integer.BYTES;
        }
    }

    private final class ClientMessages extends Messages {
        private final PostgresStatements statements = new PostgresStatements();

        /** The simple query of the current request, or the statement of each Execute. Empty without interception. */
        private final List<byte[]> queries = new ArrayList<>();

        private byte[] statement = PostgresStatements.UNKNOWN;
        private int messageCount;
        private boolean isSimpleQuery;
        /** The latest batch that is more than a Sync. */
        private @Nullable Batch executingBatch;

        @Override
        int getCopyLimit(ByteBuf header) {
            return switch (header.getByte(0)) {
                case STARTUP_TYPE, 'Q', 'P' -> MAX_STATEMENT_BYTES;
                case 'B' -> MAX_NAMES_BYTES;
                case 'E' -> splitter == null ? 0 : MAX_NAMES_BYTES;
                default -> 0;
            };
        }

        @Override
        void readFrame(ByteBuf header, ByteBuf body) {
            byte type = header.getByte(0);
            switch (type) {
                case STARTUP_TYPE -> readStartup(body);
                case 'X' -> { // Terminate
                    closeNotice = closeNotice.combineWith(CloseNotice.BY_CLIENT);
                    endControl();
                }
                case 'Q', 'F' -> { // Query, FunctionCall
                    addMessage(type == 'Q' ? PostgresStatements.readString(body) : PostgresStatements.UNKNOWN);
                    isSimpleQuery = true;
                    addQuery(statement);
                    endBatch(Batch.UNTIL_READY);
                }
                case 'P' -> addMessage(statements.readParse(body));
                case 'B' -> addMessage(statements.readBind(body));
                case 'D', 'C' -> addMessage(statement); // Describe, Close
                case 'E' -> { // Execute
                    addMessage(statement);
                    addQuery(statements.readExecute(body));
                }
                case 'S' -> endBatch(Batch.UNTIL_READY); // Sync
                case 'H' -> readFlush();
                case 'c', 'f' -> readEndOfCopy(); // CopyDone, CopyFail
                default -> endControl();
            }
        }

        private void readStartup(ByteBuf body) {
            FramingException.require(
                    STARTUP_MESSAGE
                            .matcher(body.toString(StandardCharsets.ISO_8859_1))
                            .matches(),
                    "the first message is no start-up message");
            startBatch(STARTUP, Batch.UNTIL_READY);
            endControl();
        }

        private void addMessage(byte[] statement) {
            this.statement = statement;
            messageCount++;
            isSimpleQuery = false;
        }

        private void addQuery(byte[] query) {
            if (splitter != null) {
                queries.add(query);
            }
        }

        private void readFlush() {
            if (messageCount > 0 && !isSkippingToSync) {
                endBatch(messageCount);
            } else {
                endControl();
            }
        }

        private void readEndOfCopy() {
            if (executingBatch == null || !batches.contains(executingBatch)) {
                endControl();
                return;
            }
            // The end of the data replaces the COPY as the request. The server has ignored every Sync since the COPY.
            while (batches.contains(executingBatch)) {
                pending.endRequest(batches.removeLast().request);
            }
            boolean needsSync = !isSimpleQuery;
            addMessage(END_OF_COPY);
            if (!needsSync) {
                endBatch(Batch.UNTIL_READY);
            }
        }

        private void endBatch(int resultCount) {
            Batch batch = startBatch(statement, resultCount);
            if (splitter != null && transactions != null) {
                Exchange exchange =
                        transactions.createExchange(messageCount > 0 ? batch.request.computeShape() : "SYNC");
                if (batch.isFlushed()) {
                    transactions.setOpen(exchange, /* isOpen= */ true);
                }
                splitter.endRequest(
                        getUnreadBytes(),
                        batch.request,
                        exchange,
                        // After an error in an Execute, the server would ignore a simple query, and not answer it.
                        createRejection(
                                batch.request,
                                isSimpleQuery && queries.size() > 1
                                        ? null
                                        : PostgresFailurePoint.findPoint(queries, isSimpleQuery)));
            }
            executingBatch = messageCount > 0 ? batch : executingBatch;
            isSkippingToSync = false;
            messageCount = 0;
            queries.clear();
        }

        private void endControl() {
            queries.clear();
            if (splitter != null) {
                splitter.endClientControl(getUnreadBytes());
            }
        }
    }

    private final class ServerMessages extends Messages {
        private boolean hasExecuted;
        private boolean isInReply;
        private Outcome outcome = Outcome.NONE;

        @Override
        int getCopyLimit(ByteBuf header) {
            byte type = header.getByte(0);
            return type == 'Z' || type == 'E' || (type == 'C' && splitter != null) ? MAX_NAMES_BYTES : 0;
        }

        @Override
        void readFrame(ByteBuf header, ByteBuf body) {
            byte type = header.getByte(0);
            if (type == 'E' && FatalErrors.matchesPostgres(body)) {
                closeNotice = closeNotice.combineWith(batches.isEmpty() ? CloseNotice.ERROR : CloseNotice.ERROR_REPLY);
            }
            // A notification, a notice or a ParameterStatus may come at any time, and answers nothing.
            if (type == 'A' || type == 'N' || type == 'S' || batches.isEmpty()) {
                readUnsolicitedMessage(type);
                return;
            }
            isInReply = true;
            switch (type) {
                case 'Z' -> readReadyForQuery(body.readByte());
                case 'E' -> readError(body);
                case 'D' -> outcome = Outcome.ROWS; // DataRow
                case 'C', 's' -> { // CommandComplete, PortalSuspended
                    hasExecuted = true;
                    if (body.isReadable()) {
                        readTag(body.toString(StandardCharsets.ISO_8859_1));
                    }
                    countResult();
                }
                // ParseComplete, BindComplete, CloseComplete, RowDescription, NoData, EmptyQueryResponse
                case '1', '2', '3', 'T', 'n', 'I' -> countResult();
                case 'G', 'W' -> { // CopyInResponse, CopyBothResponse: the server now waits for the client
                    if (!Arrays.equals(batches.getFirst().request.getText(), END_OF_COPY)) {
                        pending.endAllRequests();
                    }
                    endControl();
                }
                case 'R' -> endControl(); // Authentication
                default -> {}
            }
        }

        private void readUnsolicitedMessage(byte type) {
            if (!isInReply && type == 'A' && splitter != null) {
                splitter.endPush(getUnreadBytes(), Protocol.POSTGRES, "notification");
            } else if (!isInReply) {
                endControl();
            }
        }

        private void readTag(String tag) {
            if (TAG_WITH_ROWS.matcher(tag).matches()) {
                outcome = Outcome.ROWS;
            }
            // The reply to a Flush has no ReadyForQuery.
            isInTransactionBlock = BEGIN_TAGS.contains(tag) || (isInTransactionBlock && !END_TAGS.contains(tag));
        }

        private void readReadyForQuery(byte status) {
            boolean isIdle = status == 'I';
            isInTransactionBlock = status == 'T';
            hasReadyForQuery = true;
            // The server goes on after an error about another connection, as that of a foreign table.
            closeNotice = closeNotice == CloseNotice.ERROR_REPLY ? CloseNotice.NONE : closeNotice;
            hasCommit |= hasExecuted && isIdle;
            hasExecuted = false;
            batches.getFirst().request.setLeavesTransactionOpen(!isIdle);
            Exchange exchange = batches.getFirst().request.getExchange();
            if (transactions != null && exchange != null && batches.size() == 1) {
                transactions.setOpen(exchange, !isIdle);
            }
            endReply();
        }

        private void readError(ByteBuf fields) {
            // An error that ends the connection has the record of that end.
            if (!FatalErrors.matchesPostgres(fields)) {
                TransientError.findInPostgres(fields)
                        .ifPresent(error -> pending.reportError(batches.getFirst().request, error));
            }
            hasExecuted = false;
            isInTransactionBlock = false;
            outcome = Outcome.ERROR;
            while (!batches.isEmpty() && batches.getFirst().isFlushed()) {
                endReply();
            }
            isSkippingToSync = batches.isEmpty();
        }

        private void countResult() {
            if (batches.getFirst().isFlushed() && --batches.getFirst().remainingResultCount == 0) {
                endReply();
            }
        }

        private void endReply() {
            Request request = batches.remove().request;
            pending.endRequest(request);
            if (splitter != null) {
                splitter.endReply(getUnreadBytes(), request.getExchange(), outcome);
            }
            isInReply = false;
            outcome = Outcome.NONE;
        }

        private void endControl() {
            if (splitter != null) {
                splitter.endServerControl(getUnreadBytes());
            }
        }
    }
}
