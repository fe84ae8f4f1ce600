package dev.effectcert.proxy.framing;

import dev.effectcert.proxy.message.Message.Outcome;
import dev.effectcert.proxy.message.Protocol;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Frames AMQP 0-9-1, channel by channel. Only a synchronous method, or a publication in confirm mode, waits for a reply.
 * The frames of channel 0, which are the handshake and the heartbeats, are not messages.
 */
final class AmqpFramer implements Framer {
    private static final int HEADER_BYTES = 7;
    private static final int MAX_ARGUMENT_BYTES = 1024;
    private static final byte METHOD_FRAME = 1;
    private static final byte CONTENT_HEADER_FRAME = 2;
    private static final byte BODY_FRAME = 3;
    private static final byte HEARTBEAT_FRAME = 8;
    private static final int CONNECTION_CLOSE = 10 << Short.SIZE | 50;
    private static final int CHANNEL_CLOSE_OK = 20 << Short.SIZE | 41;
    private static final int BASIC_RETURN = 60 << Short.SIZE | 50;
    private static final int BASIC_DELIVER = 60 << Short.SIZE | 60;
    private static final int BASIC_GET_OK = 60 << Short.SIZE | 71;

    /** ACCESS_REFUSED and NOT_FOUND, with which a broker answers a declaration. */
    private static final Set<Integer> ANSWER_CODES = Set.of(403, 404);

    private final PendingRequests pending;
    private final @Nullable MessageSplitter splitter;
    private final Map<Integer, Channel> channelsById = new HashMap<>();
    private final Frames clientFrames = new ClientFrames();
    private final Frames serverFrames = new ServerFrames();

    /** The protocol header, which precedes the client's frames, has the length of a frame without a payload. */
    private boolean isInProtocolHeader = true;

    private CloseNotice closeNotice = CloseNotice.NONE;

    AmqpFramer(PendingRequests pending, @Nullable MessageSplitter splitter) {
        this.pending = pending;
        this.splitter = splitter;
    }

    @Override
    public boolean readClientData(ByteBuf data) {
        return clientFrames.containsMessage(data);
    }

    @Override
    public CloseNotice getCloseNotice() {
        return closeNotice;
    }

    @Override
    public boolean readServerData(ByteBuf data) {
        return serverFrames.containsMessage(data);
    }

    private static final class Channel {
        final Deque<Request> calls = new ArrayDeque<>();
        final NavigableMap<Long, Request> unconfirmedByTag = new TreeMap<>();
        boolean isConfirming;
        long lastPublicationTag;
    }

    /** A method whose content is incomplete. */
    private static final class Content {
        final Runnable onComplete;
        long remainingBytes;

        Content(Runnable onComplete) {
            this.onComplete = onComplete;
        }
    }

    /** A header is a type, a 16-bit channel and a 32-bit length. One more byte ends the frame. */
    private abstract class Frames extends FrameReader {
        final Map<Integer, Content> contentsByChannelId = new HashMap<>();
        private final boolean fromClient;

        Frames(boolean fromClient) {
            super(HEADER_BYTES);
            this.fromClient = fromClient;
        }

        abstract void readMethod(int channelId, Channel channel, int code, ByteBuf arguments);

        @Override
        int readHeader(ByteBuf header) {
            return isInProtocolHeader ? 1 : header.getInt(3) + 1;
        }

        @Override
        boolean isMessageFrame(ByteBuf header) {
            return !isInProtocolHeader && header.getUnsignedShort(1) != 0;
        }

        @Override
        int getCopyLimit(ByteBuf header) {
            return header.getByte(0) == BODY_FRAME ? 0 : MAX_ARGUMENT_BYTES;
        }

        @Override
        void readFrame(ByteBuf header, ByteBuf body) {
            byte type = header.getByte(0);
            int channelId = header.getUnsignedShort(1);
            if (!isMessageFrame(header)) {
                FramingException.require(
                        isInProtocolHeader || type == METHOD_FRAME || type == HEARTBEAT_FRAME,
                        "a frame on channel 0 has an unknown type");
                boolean isClose = !isInProtocolHeader && type == METHOD_FRAME && body.readInt() == CONNECTION_CLOSE;
                if (isClose) {
                    readClose(fromClient);
                }
                isInProtocolHeader = false;
                endControl();
            } else if (type == METHOD_FRAME) {
                readMethod(
                        channelId, channelsById.computeIfAbsent(channelId, _ -> new Channel()), body.readInt(), body);
            } else {
                Content content = Objects.requireNonNull(contentsByChannelId.get(channelId), "content has no method");
                // A content header has a class, a weight and then the size of the body.
                content.remainingBytes = type == CONTENT_HEADER_FRAME
                        ? body.getLong(2 * Short.BYTES)
                        : content.remainingBytes - header.getInt(3);
                if (content.remainingBytes <= 0) {
                    contentsByChannelId.remove(channelId);
                    content.onComplete.run();
                }
            }
        }

        final void endControl() {
            if (splitter != null) {
                splitter.getSegmenter(fromClient).endSegment(getUnreadBytes(), null);
            }
        }
    }

    private final class ClientFrames extends Frames {
        ClientFrames() {
            super(/* fromClient= */ true);
        }

        @Override
        void readMethod(int channelId, Channel channel, int code, ByteBuf arguments) {
            AmqpMethod method = AmqpMethod.findMethod(code);
            if (method == null) {
                // The broker has discarded all that the client sent since the broker closed the channel.
                if (code == CHANNEL_CLOSE_OK) {
                    closeChannel(channelId, channel);
                }
                endControl();
                return;
            }
            Request request =
                    new Request(Shapes::removeIds, method.formatCall(arguments).getBytes(StandardCharsets.ISO_8859_1));
            if (method == AmqpMethod.BASIC_PUBLISH) {
                contentsByChannelId.put(channelId, new Content(() -> endPublication(channel, request)));
                return;
            }
            channel.isConfirming |= method == AmqpMethod.CONFIRM_SELECT;
            if (method.expectsReply(arguments)) {
                channel.calls.add(pending.startRequest(request));
            }
            endRequest(request);
        }

        private void endPublication(Channel channel, Request request) {
            if (channel.isConfirming) {
                channel.unconfirmedByTag.put(++channel.lastPublicationTag, pending.startRequest(request));
            }
            endRequest(request);
        }

        private void endRequest(Request request) {
            if (splitter != null) {
                splitter.endRequest(
                        getUnreadBytes(), request, splitter.createExchange(Protocol.AMQP, request.computeShape()));
            }
        }
    }

    private final class ServerFrames extends Frames {
        ServerFrames() {
            super(/* fromClient= */ false);
        }

        @Override
        void readMethod(int channelId, Channel channel, int code, ByteBuf arguments) {
            AmqpMethod method = AmqpMethod.findMethod(code);
            if (method == AmqpMethod.BASIC_NACK) {
                reportError("basic.publish", "basic.nack");
            } else if (method == AmqpMethod.CHANNEL_CLOSE) {
                // The broker requeues the channel's deliveries, as after its timeout for a consumer's ack.
                int replyCode = arguments.getUnsignedShort(arguments.readerIndex());
                if (!ANSWER_CODES.contains(replyCode)) {
                    reportError("channel", "AMQP " + replyCode);
                }
            }
            if (method == AmqpMethod.BASIC_ACK || method == AmqpMethod.BASIC_NACK) {
                readConfirmation(channel, arguments, method == AmqpMethod.BASIC_ACK ? Outcome.NONE : Outcome.ERROR);
            } else if (method != null) {
                endPush(method.formatCall(arguments));
            } else if (code == BASIC_DELIVER || code == BASIC_RETURN) {
                contentsByChannelId.put(
                        channelId,
                        new Content(() -> endPush(code == BASIC_DELIVER ? "basic.deliver" : "basic.return")));
            } else if (code == BASIC_GET_OK) {
                contentsByChannelId.put(channelId, new Content(() -> endReply(channel.calls.poll(), Outcome.ROWS)));
            } else {
                endReply(channel.calls.poll(), Outcome.NONE);
            }
            if (method == AmqpMethod.CHANNEL_CLOSE || code == CHANNEL_CLOSE_OK) {
                closeChannel(channelId, channel);
            }
        }

        private void reportError(String shape, String code) {
            pending.reportError(
                    new Request(Shapes::removeIds, shape.getBytes(StandardCharsets.US_ASCII)),
                    new TransientError(code, false));
        }

        private void readConfirmation(Channel channel, ByteBuf arguments, Outcome outcome) {
            long tag = arguments.readLong();
            boolean isMultiple = (arguments.readByte() & 1) != 0;
            endReply(channel.unconfirmedByTag.remove(tag), outcome);
            if (isMultiple) {
                // The tag 0 stands for every publication.
                Map<Long, Request> earlier = channel.unconfirmedByTag.headMap(tag == 0 ? Long.MAX_VALUE : tag);
                earlier.values().forEach(pending::endRequest);
                earlier.clear();
            }
        }

        private void endReply(@Nullable Request request, Outcome outcome) {
            pending.endRequest(request);
            if (splitter != null) {
                splitter.endReply(getUnreadBytes(), request == null ? null : request.getExchange(), outcome);
            }
        }

        private void endPush(String shape) {
            if (splitter != null) {
                splitter.endPush(getUnreadBytes(), Protocol.AMQP, shape);
            }
        }
    }

    /** A broker closes a connection only for an error or a shutdown, and answers no call after either side's close. */
    private void readClose(boolean fromClient) {
        CloseNotice error = pending.getOldest() == null ? CloseNotice.ERROR : CloseNotice.ERROR_REPLY;
        closeNotice = closeNotice.combineWith(fromClient ? CloseNotice.BY_CLIENT : error);
        pending.endAllRequests();
    }

    private void closeChannel(int channelId, Channel channel) {
        channelsById.remove(channelId);
        channel.calls.forEach(pending::endRequest);
        channel.unconfirmedByTag.values().forEach(pending::endRequest);
    }
}
