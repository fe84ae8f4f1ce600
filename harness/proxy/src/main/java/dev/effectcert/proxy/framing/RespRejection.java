package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Rejects an EXEC, for which the server gets a DISCARD. Any other command gets a {@link LocalRejection}. */
final class RespRejection extends Rejection {
    /** Unlike READONLY or OOM, it answers reads too. Unlike LOADING, no driver takes it for a failed connection. */
    private static final String ERROR =
            "BUSY Redis is busy running a script. You can only call SCRIPT KILL or SHUTDOWN NOSAVE.\r\n";

    /** These set up, check or reset a connection, and touch no data. */
    private static final Set<String> CONNECTION_COMMANDS =
            Set.of("AUTH", "CLIENT", "DISCARD", "HELLO", "INFO", "PING", "QUIT", "RESET", "SELECT", "UNWATCH");

    /** A busy server still runs these, with the subcommand if one is named. A Sentinel runs no scripts. */
    private static final Set<String> COMMANDS_OF_BUSY_SERVER =
            Set.of("FUNCTION KILL", "FUNCTION STATS", "REPLCONF", "SCRIPT KILL", "SENTINEL", "SHUTDOWN", "WATCH");

    private final Supplier<Turn> turnFinder;
    private final RespReader replies = new RespReader(0, 0, this::readValue);

    private RespRejection(Supplier<Turn> turnFinder) {
        this.turnFinder = turnFinder;
    }

    /** Returns null if {@code command} is never rejected. {@code followsMulti} says whether a transaction is open. */
    static @Nullable Rejection createForCommand(
            RespReader.Value command, boolean followsMulti, Supplier<Turn> turnFinder) {
        String name = command.getKeyword(0);
        if (CONNECTION_COMMANDS.contains(name)
                || name.endsWith(RespFramer.SUBSCRIPTION_SUFFIX)
                || COMMANDS_OF_BUSY_SERVER.contains(name)
                || COMMANDS_OF_BUSY_SERVER.contains(name + " " + command.getKeyword(1))
                // An aborted EXEC ends every WATCH, which a DISCARD without a transaction does not.
                || (name.equals("EXEC") && !followsMulti)) {
            return null;
        }
        return name.equals("EXEC")
                ? new RespRejection(turnFinder)
                : new LocalRejection(turnFinder, () -> encodeText("-" + ERROR));
    }

    @Override
    public Turn findTurn() {
        return turnFinder.get();
    }

    @Override
    public ByteBuf createSubstitute(ByteBuf request) {
        return encodeText("*1\r\n$7\r\nDISCARD\r\n");
    }

    @Override
    void readReply(ByteBuf data) {
        replies.readData(data);
    }

    private void readValue(RespReader.Value value) {
        if (isComplete() || value.type() == RespReader.PUSH) {
            forwardMessage(value.unreadBytes());
        } else {
            replaceMessage(value.unreadBytes(), encodeText("-EXECABORT Transaction discarded because of: " + ERROR));
            completeRejection();
        }
    }

    private static ByteBuf encodeText(String text) {
        return Unpooled.copiedBuffer(text, StandardCharsets.US_ASCII);
    }
}
