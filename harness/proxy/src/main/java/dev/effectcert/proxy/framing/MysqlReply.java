package dev.effectcert.proxy.framing;

import dev.effectcert.proxy.message.Message.Outcome;
import io.netty.buffer.ByteBuf;

/** Finds the end of the reply to one MySQL command. Only the sequence of its packets shows that end. */
final class MysqlReply {
    private static final int OK = 0x00;
    private static final int LOCAL_FILE_REQUEST = 0xFB;
    private static final int EOF = 0xFE;
    static final int ERROR = 0xFF;
    private static final int PROGRESS_CODE = 0xFFFF;
    private static final int IN_TRANSACTION_STATUS = 0x01;
    private static final int MORE_RESULTS_STATUS = 0x08;
    private static final int CURSOR_STATUS = 0x40;

    enum State {
        AUTHENTICATION,
        /** The reply to a prepare command is next. */
        PREPARATION,
        /** The definitions of a prepared statement's parameters and columns are next. */
        DEFINITIONS,
        /** An OK packet or the column count of a result set is next. */
        RESULT,
        COLUMNS,
        ROWS,
        COMPLETE
    }

    /** Whether the client has {@code CLIENT_DEPRECATE_EOF}, so that no EOF follows a list of definitions. */
    private final boolean omitsEof;

    private State state;
    private long remainingPacketCount;
    private int status;
    private int statementId;
    private Outcome outcome = Outcome.NONE;

    MysqlReply(State state, boolean omitsEof) {
        this.state = state;
        this.omitsEof = omitsEof;
    }

    /** MariaDB reports the progress of a statement in the form of an error. */
    static boolean isProgressReport(ByteBuf packet) {
        return FatalErrors.isMysqlError(packet) && packet.getUnsignedShortLE(1) == PROGRESS_CODE;
    }

    /** Returns whether {@code packet} completes the reply. */
    boolean readPacket(ByteBuf packet) {
        int type = packet.getUnsignedByte(0);
        if (type == ERROR) {
            outcome = Outcome.ERROR;
            return true;
        }
        state = switch (state) {
            case AUTHENTICATION -> type == OK ? State.COMPLETE : state;
            case PREPARATION -> readPreparation(packet);
            case DEFINITIONS -> --remainingPacketCount == 0 ? State.COMPLETE : state;
            case RESULT -> type == OK ? readEnd(packet, /* isEof= */ false) : readColumnCount(packet);
            case COLUMNS -> readColumn(packet);
            case ROWS -> type == EOF ? readEnd(packet, !omitsEof) : readRow();
            case COMPLETE -> state;
        };
        return state == State.COMPLETE;
    }

    boolean isLoginRefusal(ByteBuf packet) {
        return state == State.AUTHENTICATION && packet.getUnsignedByte(0) == ERROR;
    }

    Outcome getOutcome() {
        return outcome;
    }

    boolean isInTransaction() {
        return (status & IN_TRANSACTION_STATUS) != 0;
    }

    /** Returns 0 unless a statement was prepared. */
    int getStatementId() {
        return statementId;
    }

    private State readPreparation(ByteBuf packet) {
        statementId = packet.skipBytes(1).readIntLE();
        remainingPacketCount = countPackets(packet.readUnsignedShortLE()) + countPackets(packet.readUnsignedShortLE());
        return remainingPacketCount == 0 ? State.COMPLETE : State.DEFINITIONS;
    }

    private State readColumnCount(ByteBuf packet) {
        FramingException.require(packet.getUnsignedByte(0) != LOCAL_FILE_REQUEST, "the server requested a file");
        remainingPacketCount = countPackets(readInteger(packet));
        // For a client that caches the definitions, MariaDB adds whether they follow. Their EOF packet always does.
        if (packet.isReadable() && packet.readByte() == 0) {
            remainingPacketCount = 1;
            return omitsEof ? State.ROWS : State.COLUMNS;
        }
        return State.COLUMNS;
    }

    private State readColumn(ByteBuf packet) {
        if (--remainingPacketCount > 0) {
            return State.COLUMNS;
        }
        // The rows of a cursor are the reply to a later command.
        State next = omitsEof ? State.ROWS : readEnd(packet, /* isEof= */ true);
        return (status & CURSOR_STATUS) == 0 ? State.ROWS : next;
    }

    private State readRow() {
        outcome = Outcome.ROWS;
        return State.ROWS;
    }

    private State readEnd(ByteBuf packet, boolean isEof) {
        packet.skipBytes(1);
        if (isEof) {
            packet.skipBytes(Short.BYTES); // The number of warnings
        } else {
            outcome = readInteger(packet) > 0 ? Outcome.ROWS : outcome;
            readInteger(packet); // The last generated id
        }
        status = packet.readUnsignedShortLE();
        return (status & MORE_RESULTS_STATUS) == 0 ? State.COMPLETE : State.RESULT;
    }

    private long countPackets(long definitionCount) {
        return definitionCount == 0 || omitsEof ? definitionCount : definitionCount + 1;
    }

    private static long readInteger(ByteBuf packet) {
        int first = packet.readUnsignedByte();
        return switch (first) {
            case 0xFC -> packet.readUnsignedShortLE();
            case 0xFD -> packet.readUnsignedMediumLE();
            case 0xFE -> packet.readLongLE();
            default -> first;
        };
    }
}
