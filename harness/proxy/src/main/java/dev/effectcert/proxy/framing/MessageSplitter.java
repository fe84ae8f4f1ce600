package dev.effectcert.proxy.framing;

import dev.effectcert.proxy.message.Message.Kind;
import dev.effectcert.proxy.message.Message.Outcome;
import dev.effectcert.proxy.message.Protocol;
import org.jspecify.annotations.Nullable;

/** Receives the message boundaries of an intercepted connection. A framer without one copies no payload. */
public final class MessageSplitter {
    private final Segmenter clientSegments = new Segmenter();
    private final Segmenter serverSegments = new Segmenter();
    private final Http2Rejections http2Rejections = new Http2Rejections();
    private final ShapeRedactor redactor;
    private final boolean splitsStreams;
    private int exchangeCount;

    MessageSplitter() {
        this(ShapeRedactor.NONE);
    }

    public MessageSplitter(ShapeRedactor redactor) {
        this(redactor, /* splitsStreams= */ false);
    }

    /** With {@code splitsStreams}, each data frame of an HTTP/2 call whose request has no declared length is a message. */
    public MessageSplitter(ShapeRedactor redactor, boolean splitsStreams) {
        this.redactor = redactor;
        this.splitsStreams = splitsStreams;
    }

    boolean splitsStreams() {
        return splitsStreams;
    }

    public Segmenter getSegmenter(boolean fromClient) {
        return fromClient ? clientSegments : serverSegments;
    }

    /** Returns the rejection that replaces {@code segment} of the client, or null if it is to be forwarded. */
    public @Nullable Rejection findSelectedRejection(Segment segment) {
        Rejection rejection = segment.label() == null ? null : segment.label().rejection();
        return rejection != null && rejection.isSelected() ? rejection : http2Rejections.findDiscard(segment.data());
    }

    Http2Rejections getHttp2Rejections() {
        return http2Rejections;
    }

    Exchange createExchange(Protocol protocol, String shape) {
        exchangeCount++;
        return new Exchange(protocol, exchangeCount, exchangeCount, Shapes.limitLength(redactor.redactShape(shape)));
    }

    void endRequest(int unreadBytes, Request request, Exchange exchange) {
        endRequest(unreadBytes, request, exchange, null);
    }

    void endRequest(int unreadBytes, Request request, Exchange exchange, @Nullable Rejection rejection) {
        request.setExchange(exchange);
        request.setRejection(rejection);
        boolean isPartlyForwarded = clientSegments.hasFlushedPart();
        clientSegments.endMessage(
                unreadBytes,
                content -> new Segment.Label(
                        Kind.REQUEST, exchange, Outcome.UNKNOWN, content, rejection, isPartlyForwarded));
    }

    /** Without an {@code exchange}, the reply belongs to a handshake and is no message. */
    void endReply(int unreadBytes, @Nullable Exchange exchange, Outcome outcome) {
        if (exchange == null) {
            endServerControl(unreadBytes);
        } else {
            serverSegments.endMessage(
                    unreadBytes, content -> new Segment.Label(Kind.REPLY, exchange, outcome, content));
        }
    }

    void endPush(int unreadBytes, Protocol protocol, String shape) {
        serverSegments.endMessage(
                unreadBytes,
                content -> new Segment.Label(Kind.PUSH, createExchange(protocol, shape), Outcome.UNKNOWN, content));
    }

    /** Ends bytes that are no message, such as a handshake or a heartbeat of the protocol. */
    void endClientControl(int unreadBytes) {
        clientSegments.endSegment(unreadBytes, null);
    }

    void endServerControl(int unreadBytes) {
        serverSegments.endSegment(unreadBytes, null);
    }
}
