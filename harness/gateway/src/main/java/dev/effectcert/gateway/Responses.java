package dev.effectcert.gateway;

import dev.effectcert.protocol.Json;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/** Encodes responses. Every ack is the same bytes, so none can reveal whether its attempt was the first. */
final class Responses {
    private static final ByteBuf CONTINUE = encodeConstant("HTTP/1.1 100 Continue\r\n\r\n");
    private static final ByteBuf NO_CONTENT = encodeConstant(formatHead(HttpResponseStatus.NO_CONTENT, true) + "\r\n");
    private static final ByteBuf LAST_NO_CONTENT =
            encodeConstant(formatHead(HttpResponseStatus.NO_CONTENT, false) + "\r\n");

    private Responses() {}

    static ByteBuf encodeContinue() {
        return CONTINUE.duplicate();
    }

    static ByteBuf encodeNoContent(boolean keepAlive) {
        return (keepAlive ? NO_CONTENT : LAST_NO_CONTENT).duplicate();
    }

    static ByteBuf encodeError(HttpResponseStatus status, String problem, boolean keepAlive) {
        byte[] body = Json.encode(Map.of("error", problem));
        String head = formatHead(status, keepAlive) + "content-type: application/json\r\ncontent-length: " + body.length
                + "\r\n\r\n";
        return Unpooled.wrappedBuffer(head.getBytes(StandardCharsets.US_ASCII), body);
    }

    /** An HTTP/1.0 client keeps its connection only if the response says so. */
    private static String formatHead(HttpResponseStatus status, boolean keepAlive) {
        return "HTTP/1.1 " + status + "\r\nconnection: " + (keepAlive ? "keep-alive" : "close") + "\r\n";
    }

    private static ByteBuf encodeConstant(String text) {
        return Unpooled.unreleasableBuffer(
                Unpooled.directBuffer().writeBytes(text.getBytes(StandardCharsets.US_ASCII)));
    }
}
