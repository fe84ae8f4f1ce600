package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Frames the PostgreSQL protocol. A request is the start-up, a simple query, or the extended-query messages up to a
 * Sync, and one ReadyForQuery answers it. Its shape is that of its last statement.
 */
final class PostgresFramer implements Framer {
    private static final int MAX_STATEMENT_BYTES = 2048;
    private static final int MAX_NAMES_BYTES = 256;
    private static final int MAX_PREPARED_STATEMENTS = 1024;
    private static final byte[] STARTUP = "startup".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] UNKNOWN_STATEMENT = "unknown statement".getBytes(StandardCharsets.US_ASCII);
    private static final Pattern STRING_LITERAL = Pattern.compile("'[^']*+'?");

    private final PendingRequests pending;
    private final ClientMessages clientMessages = new ClientMessages();
    private final ServerMessages serverMessages = new ServerMessages();
    private final SequencedMap<String, byte[]> statementsByName = new LinkedHashMap<>();
    private byte[] lastStatement = UNKNOWN_STATEMENT;
    /** The extended-query request whose Sync has not been sent. */
    private @Nullable Request openRequest;
    /** The request of the last Execute, unless a simple query has followed it. */
    private @Nullable Request executingRequest;

    private boolean isFlushed;
    private boolean hasReadyForQuery;
    private boolean hasCommit;

    PostgresFramer(PendingRequests pending) {
        this.pending = pending;
        startRequest(STARTUP);
        // The start-up message is the only one without a type byte.
        clientMessages.readData(Unpooled.wrappedBuffer(new byte[1]));
    }

    @Override
    public boolean readClientData(ByteBuf data) {
        clientMessages.readData(data);
        return true;
    }

    /** The JDBC driver pipelines BEGIN, which is answered at once even if the next statement waits for a lock. */
    @Override
    public boolean readServerData(ByteBuf data) {
        hasReadyForQuery = false;
        hasCommit = false;
        serverMessages.readData(data);
        return !hasReadyForQuery || pending.isEmpty();
    }

    /** Returns false if the latest server data belongs to a start-up, an empty query or an open transaction. */
    @Override
    public boolean mayConfirmCommit() {
        return hasCommit;
    }

    private Request startRequest(byte[] statement) {
        return pending.startRequest(new Request(PostgresFramer::computeShape, statement));
    }

    private static String computeShape(String statement) {
        return statement.isBlank()
                ? "empty statement"
                : Shapes.removeIds(STRING_LITERAL.matcher(statement).replaceAll("?"));
    }

    private Request continueRequest(byte[] statement) {
        lastStatement = statement;
        if (openRequest == null) {
            openRequest = startRequest(statement);
        }
        openRequest.setText(statement);
        return openRequest;
    }

    private static byte[] readString(ByteBuf body) {
        int length = body.bytesBefore((byte) 0);
        byte[] bytes = ByteBufUtil.getBytes(body, body.readerIndex(), length < 0 ? body.readableBytes() : length);
        body.skipBytes(length < 0 ? bytes.length : length + 1);
        return bytes;
    }

    private static String readName(ByteBuf body) {
        return new String(readString(body), StandardCharsets.ISO_8859_1);
    }

    /** A message is a type byte, a 32-bit length that includes itself, and a body. */
    private abstract static class Messages extends FrameReader {
        Messages() {
            super(1 + Integer.BYTES);
        }

        @Override
        int readHeader(ByteBuf header) {
            return header.getInt(1) - Integer.BYTES;
        }
    }

    private final class ClientMessages extends Messages {
        @Override
        int getCopyLimit(ByteBuf header) {
            return switch (header.getByte(0)) {
                case 'Q', 'P' -> MAX_STATEMENT_BYTES;
                case 'B' -> MAX_NAMES_BYTES;
                default -> 0;
            };
        }

        @Override
        void readFrame(ByteBuf header, ByteBuf body) {
            byte type = header.getByte(0);
            isFlushed = type == 'H';
            switch (type) {
                case 'Q', 'F' -> { // Query, FunctionCall
                    executingRequest = null;
                    continueRequest(type == 'Q' ? readString(body) : UNKNOWN_STATEMENT);
                    openRequest = null;
                }
                case 'P' -> { // Parse
                    String name = readName(body);
                    statementsByName.putLast(
                            name, continueRequest(readString(body)).getText());
                    if (statementsByName.size() > MAX_PREPARED_STATEMENTS) {
                        statementsByName.pollFirstEntry();
                    }
                }
                case 'B' -> { // Bind: a portal's name, then a statement's
                    readString(body);
                    continueRequest(statementsByName.getOrDefault(readName(body), UNKNOWN_STATEMENT));
                }
                case 'E' -> executingRequest = continueRequest(lastStatement); // Execute
                case 'S' -> { // Sync
                    continueRequest(lastStatement);
                    openRequest = null;
                }
                case 'c', 'f' -> { // CopyDone, CopyFail
                    // The server has ignored every Sync since the Execute of the COPY, and waits for another.
                    if (executingRequest != null && pending.endRequestsAfter(executingRequest)) {
                        openRequest = executingRequest;
                    }
                }
                default -> {}
            }
        }
    }

    private final class ServerMessages extends Messages {
        private boolean isCommandComplete;

        @Override
        int getCopyLimit(ByteBuf header) {
            return header.getByte(0) == 'Z' ? 1 : 0;
        }

        @Override
        void readFrame(ByteBuf header, ByteBuf body) {
            byte type = header.getByte(0);
            // A notification, a notice or a ParameterStatus may come at any time, and answers nothing.
            if (type == 'A' || type == 'N' || type == 'S') {
                return;
            }
            if (type == 'Z') { // ReadyForQuery, whose status I means that no transaction is open
                hasReadyForQuery = true;
                hasCommit |= isCommandComplete && body.readByte() == 'I';
                pending.endRequest(pending.getOldest());
            } else if (isFlushed && openRequest != null && openRequest.equals(pending.getOldest())) {
                // The reply to a Flush has no ReadyForQuery.
                pending.endRequest(openRequest);
                openRequest = null;
            }
            isCommandComplete = type == 'C';
        }
    }
}
