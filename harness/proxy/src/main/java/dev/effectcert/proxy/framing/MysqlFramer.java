package dev.effectcert.proxy.framing;

import dev.effectcert.proxy.message.Message.Outcome;
import dev.effectcert.proxy.message.Protocol;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Frames the MySQL protocol. Replies answer commands in order, and a shape is that of the statement. */
final class MysqlFramer implements Framer {
    private static final int HEADER_BYTES = 4;
    /** A packet of this length continues in the next one. */
    private static final int MAX_PACKET_BYTES = 0xFFFFFF;
    /** Most drivers put the parameters into the text. */
    private static final int MAX_STATEMENT_BYTES = 16 * 1024;

    private static final int MAX_REPLY_PREFIX_BYTES = 32;
    private static final int MAX_PREPARED_STATEMENTS = 16 * 1024;
    /** Those of zlib and zstd. */
    private static final int COMPRESSION_CAPABILITIES = 1 << 5 | 1 << 26;

    private static final int TLS_CAPABILITY = 1 << 11;
    private static final int DEPRECATE_EOF_CAPABILITY = 1 << 24;
    private static final int OPTIONAL_METADATA_CAPABILITY = 1 << 25;

    /** In MariaDB it names the statement that was prepared last, so a client need not wait for its id. */
    private static final int LAST_STATEMENT_ID = -1;

    private static final Pattern ESCAPE_SEQUENCE = Pattern.compile("(?s)\\\\.");

    private final PendingRequests pending;
    private final @Nullable MessageSplitter splitter;
    private final @Nullable SqlTransactions transactions;
    private final Deque<Call> calls = new ArrayDeque<>();
    private final Map<Integer, String> statementsById = new HashMap<>();
    private final Packets clientPackets = new Packets(MAX_STATEMENT_BYTES, this::readClientPacket);
    private final Packets serverPackets = new Packets(MAX_REPLY_PREFIX_BYTES, (_, packet) -> readServerPacket(packet));
    private String lastPreparedStatement = "";
    private boolean hasHandshake;
    private boolean omitsEof;
    private boolean hasCommit;
    private CloseNotice closeNotice = CloseNotice.NONE;

    /** {@code statement} is empty unless the command runs or prepares one. */
    private record Call(Request request, String statement, MysqlReply reply) {}

    MysqlFramer(PendingRequests pending, @Nullable MessageSplitter splitter) {
        this.pending = pending;
        this.splitter = splitter;
        transactions = splitter == null ? null : new SqlTransactions(splitter, Protocol.MYSQL);
    }

    /** Returns whether {@code greeting} is one first packet that announces version 10 of the protocol. */
    static boolean isGreeting(ByteBuf greeting) {
        return greeting.readableBytes() > HEADER_BYTES
                && greeting.getIntLE(0) == greeting.readableBytes() - HEADER_BYTES
                && greeting.getByte(HEADER_BYTES) == 10;
    }

    @Override
    public boolean readClientData(ByteBuf data) {
        clientPackets.readData(data);
        return !calls.isEmpty();
    }

    @Override
    public boolean readServerData(ByteBuf data) {
        hasCommit = false;
        serverPackets.readData(data);
        return true;
    }

    @Override
    public boolean mayConfirmCommit() {
        return hasCommit;
    }

    @Override
    public CloseNotice getCloseNotice() {
        return closeNotice;
    }

    private void readClientPacket(int sequence, ByteBuf packet) {
        if (!hasHandshake) {
            readHandshake(packet);
        }
        // Later packets of an exchange belong to the authentication.
        Request request = sequence == 0 ? readCommand(packet) : null;
        if (splitter != null && transactions != null && request != null) {
            splitter.endRequest(
                    clientPackets.getUnreadBytes(), request, transactions.createExchange(request.computeShape()));
        } else if (splitter != null) {
            splitter.endClientControl(clientPackets.getUnreadBytes());
        }
    }

    private void readHandshake(ByteBuf packet) {
        int capabilities = packet.getIntLE(0);
        FramingException.require((capabilities & TLS_CAPABILITY) == 0, "the client has turned to TLS");
        FramingException.refuseFeature((capabilities & COMPRESSION_CAPABILITIES) != 0, "MySQL's compression");
        FramingException.refuseFeature(
                (capabilities & OPTIONAL_METADATA_CAPABILITY) != 0, "MySQL's optional result set metadata");
        hasHandshake = true;
        omitsEof = (capabilities & DEPRECATE_EOF_CAPABILITY) != 0;
        startCall("startup", "", MysqlReply.State.AUTHENTICATION);
    }

    /** Returns null for a command without a reply. */
    private @Nullable Request readCommand(ByteBuf packet) {
        int command = packet.readUnsignedByte();
        closeNotice = command == 0x01 ? closeNotice.combineWith(CloseNotice.BY_CLIENT) : closeNotice;
        return switch (command) {
            case 0x01, 0x18 -> null; // Quit, part of a long parameter
            case 0x03 -> startCall("", packet.toString(StandardCharsets.ISO_8859_1), MysqlReply.State.RESULT);
            case 0x0E -> startCall("ping", "", MysqlReply.State.RESULT);
            case 0x02, 0x1A, 0x1B, 0x1F -> startCall("session command", "", MysqlReply.State.RESULT);
            case 0x11 -> startCall("session command", "", MysqlReply.State.AUTHENTICATION); // Change the user
            case 0x16 -> {
                lastPreparedStatement = packet.toString(StandardCharsets.ISO_8859_1);
                yield startCall("PREPARE ", lastPreparedStatement, MysqlReply.State.PREPARATION);
            }
            // Execute, and MariaDB's bulk execute
            case 0x17, 0xFA -> startCall("", findStatement(packet), MysqlReply.State.RESULT);
            case 0x1C -> startCall("FETCH ", findStatement(packet), MysqlReply.State.ROWS);
            case 0x19 -> { // Close a statement
                statementsById.remove(packet.readIntLE());
                yield null;
            }
            default -> throw new FramingException("the command " + command + " is unknown");
        };
    }

    private String findStatement(ByteBuf packet) {
        int id = packet.readIntLE();
        return id == LAST_STATEMENT_ID ? lastPreparedStatement : statementsById.getOrDefault(id, "unknown statement");
    }

    private Request startCall(String prefix, String statement, MysqlReply.State firstState) {
        Request request = new Request(
                text -> Shapes.computeSqlShape(ESCAPE_SEQUENCE.matcher(text).replaceAll("")),
                (prefix + statement).getBytes(StandardCharsets.ISO_8859_1));
        calls.add(new Call(pending.startRequest(request), statement, new MysqlReply(firstState, omitsEof)));
        return request;
    }

    private void readServerPacket(ByteBuf packet) {
        if (MysqlReply.isProgressReport(packet)) {
            return;
        }
        Call call = calls.peek();
        Exchange exchange = call == null ? null : call.request().getExchange();
        if (call == null) {
            closeNotice = closeNotice.combineWith(CloseNotice.ERROR); // A server sends nothing else unasked.
        } else if (FatalErrors.matchesMysql(packet) || call.reply().isLoginRefusal(packet)) {
            closeNotice = CloseNotice.ERROR_REPLY;
        } else if (closeNotice == CloseNotice.ERROR_REPLY) {
            closeNotice = CloseNotice.NONE;
        }
        if (call != null) {
            TransientError.findInMysql(packet).ifPresent(error -> pending.reportError(call.request(), error));
        }
        if (call != null && call.reply().readPacket(packet)) {
            endCall(calls.remove(), exchange);
        } else if (splitter != null && exchange == null) {
            splitter.endServerControl(serverPackets.getUnreadBytes());
        }
    }

    private void endCall(Call call, @Nullable Exchange exchange) {
        MysqlReply reply = call.reply();
        call.request().setLeavesTransactionOpen(reply.isInTransaction());
        pending.endRequest(call.request());
        if (reply.getStatementId() != 0) {
            FramingException.require(statementsById.size() < MAX_PREPARED_STATEMENTS, "too many prepared statements");
            statementsById.put(reply.getStatementId(), call.statement());
        } else if (reply.getOutcome() != Outcome.ERROR) {
            hasCommit |= !call.statement().isEmpty() && !reply.isInTransaction();
            if (transactions != null && exchange != null && calls.isEmpty()) {
                transactions.setOpen(exchange, reply.isInTransaction());
            }
        }
        if (splitter != null) {
            splitter.endReply(serverPackets.getUnreadBytes(), exchange, reply.getOutcome());
        }
    }

    /** A header is a 24-bit length and the packet's sequence number within its exchange. */
    private static final class Packets extends FrameReader {
        private final int copyLimit;
        private final BiConsumer<Integer, ByteBuf> consumer;

        Packets(int copyLimit, BiConsumer<Integer, ByteBuf> consumer) {
            super(HEADER_BYTES);
            this.copyLimit = copyLimit;
            this.consumer = consumer;
        }

        @Override
        int readHeader(ByteBuf header) {
            FramingException.require(header.getUnsignedMediumLE(0) < MAX_PACKET_BYTES, "a message spans packets");
            return header.getUnsignedMediumLE(0);
        }

        @Override
        int getCopyLimit(ByteBuf header) {
            return copyLimit;
        }

        @Override
        void readFrame(ByteBuf header, ByteBuf body) {
            consumer.accept((int) header.getUnsignedByte(3), body);
        }
    }
}
