package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Set;

/** Frames RESP2 and RESP3, the protocols of Redis. Replies answer commands in order, and a shape is a command's name. */
final class RespFramer implements Framer {
    private static final Set<String> MESSAGE_KINDS = Set.of("MESSAGE", "PMESSAGE", "SMESSAGE");
    private static final String SUBSCRIPTION_SUFFIX = "SUBSCRIBE";

    private final PendingRequests pending;
    private final RespReader commands = new RespReader(this::readCommand);
    private final RespReader replies = new RespReader(this::readReply);
    private boolean hasSubscribed;

    RespFramer(PendingRequests pending) {
        this.pending = pending;
    }

    @Override
    public boolean readClientData(ByteBuf data) {
        commands.readData(data);
        return true;
    }

    @Override
    public boolean readServerData(ByteBuf data) {
        replies.readData(data);
        return true;
    }

    private void readCommand(byte type, String firstString) {
        FramingException.require(type == RespReader.ARRAY, "a command is not an array");
        String name = firstString.toUpperCase(Locale.ROOT);
        hasSubscribed |= name.endsWith(SUBSCRIPTION_SUFFIX);
        pending.startRequest(new Request(Shapes::removeIds, name.getBytes(StandardCharsets.ISO_8859_1)));
    }

    private void readReply(byte type, String firstString) {
        Request oldest = pending.getOldest();
        // RESP2 sends its pushes as arrays.
        if (oldest != null && (type == RespReader.PUSH || (type == RespReader.ARRAY && hasSubscribed))) {
            String kind = firstString.toUpperCase(Locale.ROOT);
            boolean isPush =
                    type == RespReader.PUSH || MESSAGE_KINDS.contains(kind) || kind.endsWith(SUBSCRIPTION_SUFFIX);
            // A subscription command gets one push of its own name for each channel. The first answers it.
            if (isPush && !kind.equals(new String(oldest.getText(), StandardCharsets.ISO_8859_1))) {
                return;
            }
        }
        pending.endRequest(oldest);
    }
}
