package dev.effectcert.proxy.framing;

import dev.effectcert.proxy.message.Message.Outcome;
import dev.effectcert.proxy.message.Protocol;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Frames RESP2 and RESP3, the protocols of Redis. Replies answer commands in order. */
final class RespFramer implements Framer {
    private static final Set<String> MESSAGE_KINDS = Set.of("MESSAGE", "PMESSAGE", "SMESSAGE");
    static final String SUBSCRIPTION_SUFFIX = "SUBSCRIBE";
    /** Beside the subscription commands, RESP2 allows a subscribed client only these. */
    private static final Set<String> SUBSCRIBER_COMMANDS = Set.of("PING", "QUIT", "RESET");

    private static final int MAX_NAME_BYTES = 32;
    /** The length of {@code CLIENT REPLY SKIP}. */
    private static final int REPLY_MODE_STRING_COUNT = 3;

    private final PendingRequests pending;
    private final @Nullable MessageSplitter splitter;
    private final RespShapes shapes = new RespShapes();
    private final RespReader commands;
    private final RespReader replies = new RespReader(1, MAX_NAME_BYTES, this::readReply);
    /** A request without an exchange is part of a transaction. */
    private final Deque<Request> unanswered = new ArrayDeque<>();

    private ReplyMode replyMode = ReplyMode.ON;
    private boolean hasSubscribed;
    private boolean isResp3;
    private CloseNotice closeNotice = CloseNotice.NONE;

    private enum ReplyMode {
        ON,
        OFF,
        SKIP
    }

    RespFramer(PendingRequests pending, @Nullable MessageSplitter splitter) {
        this.pending = pending;
        this.splitter = splitter;
        commands = splitter == null
                ? new RespReader(REPLY_MODE_STRING_COUNT, MAX_NAME_BYTES, this::readCommand)
                : new RespReader(RespShapes.MAX_STRING_COUNT, Segmenter.MAX_CONTENT_BYTES, this::readCommand);
    }

    @Override
    public boolean readClientData(ByteBuf data) {
        commands.readData(data);
        return true;
    }

    @Override
    public CloseNotice getCloseNotice() {
        return closeNotice;
    }

    @Override
    public boolean readServerData(ByteBuf data) {
        replies.readData(data);
        return true;
    }

    private void readCommand(RespReader.Value command) {
        FramingException.require(
                command.type() == RespReader.ARRAY && !command.strings().isEmpty(),
                "a command is not an array of strings");
        String name = command.getKeyword(0);
        hasSubscribed |= name.endsWith(SUBSCRIPTION_SUFFIX);
        Request request = new Request(Shapes::removeIds, name.getBytes(StandardCharsets.ISO_8859_1));
        // The server answers nothing that follows QUIT.
        boolean isAnswered = updateReplyMode(name, command) && closeNotice != CloseNotice.BY_CLIENT;
        if (isAnswered) {
            unanswered.add(pending.startRequest(request));
        }
        closeNotice = name.equals("QUIT") ? closeNotice.combineWith(CloseNotice.BY_CLIENT) : closeNotice;
        if (splitter != null) {
            boolean followsMulti = shapes.isInTransaction();
            String shape = shapes.addCommand(name, command.strings());
            if (shape == null) {
                splitter.getSegmenter(/* fromClient= */ true).endPart(command.unreadBytes());
            } else {
                splitter.endRequest(
                        command.unreadBytes(),
                        request,
                        splitter.createExchange(Protocol.RESP, shape),
                        isAnswered
                                ? RespRejection.createForCommand(command, followsMulti, () -> pending.findTurn(request))
                                : null);
            }
        }
    }

    /** Returns whether the server will answer {@code command}. */
    private boolean updateReplyMode(String name, RespReader.Value command) {
        ReplyMode previous = replyMode;
        boolean setsMode = name.equals("CLIENT") && command.getKeyword(1).equals("REPLY");
        String mode = setsMode ? command.getKeyword(2) : "";
        if (mode.equals("ON") || name.equals("RESET")) {
            replyMode = ReplyMode.ON;
            return true;
        }
        if (mode.equals("OFF") || previous == ReplyMode.OFF) {
            replyMode = ReplyMode.OFF;
        } else {
            replyMode = mode.equals("SKIP") ? ReplyMode.SKIP : ReplyMode.ON;
        }
        return previous == ReplyMode.ON && replyMode == ReplyMode.ON;
    }

    private void readReply(RespReader.Value reply) {
        isResp3 |= reply.type() == RespReader.PUSH;
        Request request = isUnsolicited(reply) ? null : unanswered.poll();
        if (reply.outcome() == Outcome.ERROR) {
            closeNotice = FatalErrors.matchesResp(reply.error()) ? CloseNotice.ERROR_REPLY : closeNotice;
            if (request != null) {
                TransientError.findInResp(reply.error()).ifPresent(error -> pending.reportError(request, error));
            }
        }
        pending.endRequest(request);
        if (splitter == null) {
            return;
        }
        if (request != null && request.getExchange() != null) {
            splitter.endReply(reply.unreadBytes(), request.getExchange(), reply.outcome());
        } else if (request != null) {
            splitter.getSegmenter(/* fromClient= */ false).endPart(reply.unreadBytes());
        } else if (reply.getKeyword(0).endsWith(SUBSCRIPTION_SUFFIX)) {
            splitter.endServerControl(reply.unreadBytes());
        } else {
            splitter.endPush(reply.unreadBytes(), Protocol.RESP, Shapes.removeIds(reply.getKeyword(0)));
        }
    }

    private boolean isUnsolicited(RespReader.Value reply) {
        // RESP2 sends its pushes as arrays.
        boolean mayBePush =
                isResp3 ? reply.type() == RespReader.PUSH : hasSubscribed && reply.type() == RespReader.ARRAY;
        if (!mayBePush || unanswered.isEmpty()) {
            return unanswered.isEmpty();
        }
        String kind = reply.getKeyword(0);
        String command = new String(unanswered.getFirst().getText(), StandardCharsets.ISO_8859_1);
        boolean mayBeSubscribed = command.endsWith(SUBSCRIPTION_SUFFIX) || SUBSCRIBER_COMMANDS.contains(command);
        // A subscription command gets one push of its own name for each channel. The first answers it.
        return !kind.equals(command)
                && (isResp3 || kind.endsWith(SUBSCRIPTION_SUFFIX) || (mayBeSubscribed && MESSAGE_KINDS.contains(kind)));
    }
}
