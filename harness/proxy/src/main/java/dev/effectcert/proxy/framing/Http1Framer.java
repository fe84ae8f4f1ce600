package dev.effectcert.proxy.framing;

import dev.effectcert.proxy.message.Message.Outcome;
import dev.effectcert.proxy.message.Protocol;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Frames HTTP/1.1. A request is pending from its last byte to the last byte of its response. A response of unknown
 * length may never end, so its first data ends the wait, as do the headers of an event stream.
 */
final class Http1Framer implements Framer {
    private static final int MAX_HEADER_BYTES = 64 * 1024;
    private static final HttpDecoderConfig CONFIG =
            new HttpDecoderConfig().setMaxInitialLineLength(MAX_HEADER_BYTES).setMaxHeaderSize(MAX_HEADER_BYTES);
    private static final Pattern STREAM_TYPE = Pattern.compile("(?i)event-stream|ndjson|jsonl|json-seq|stream=watch");
    /** AWS's JSON protocols, such as those of SQS and DynamoDB, name the operation only in this header. */
    private static final String OPERATION_HEADER = "X-Amz-Target";

    private final PendingRequests pending;
    private final @Nullable MessageSplitter splitter;
    /** The calls whose final response has not ended. */
    private final Deque<Call> calls = new ArrayDeque<>();

    private final EmbeddedDecoder requests = new EmbeddedDecoder(new RequestDecoder());
    private final EmbeddedDecoder responses = new EmbeddedDecoder(new ResponseDecoder());
    private @Nullable Framer webSocket;
    private CloseNotice closeNotice = CloseNotice.NONE;

    private record Call(HttpRequest head, Request request) {}

    Http1Framer(PendingRequests pending, @Nullable MessageSplitter splitter) {
        this.pending = pending;
        this.splitter = splitter;
    }

    @Override
    public boolean readClientData(ByteBuf data) {
        if (webSocket != null) {
            return webSocket.readClientData(data);
        }
        requests.readData(data);
        return true;
    }

    @Override
    public boolean hasOpenCall() {
        return !calls.isEmpty();
    }

    @Override
    public boolean isFramed() {
        return webSocket == null;
    }

    @Override
    public CloseNotice getCloseNotice() {
        return webSocket == null ? closeNotice : webSocket.getCloseNotice();
    }

    @Override
    public boolean readServerData(ByteBuf data) {
        if (webSocket != null) {
            return webSocket.readServerData(data);
        }
        responses.readData(data);
        return true;
    }

    /** A client that waits for the server before it sends its body, or that changes the protocol, cannot be rejected. */
    private @Nullable Rejection createRejection(Call call) {
        if (HttpUtil.is100ContinueExpected(call.head())
                || call.head().headers().contains(HttpHeaderNames.UPGRADE, "websocket", /* ignoreCase= */ true)) {
            return null;
        }
        boolean closes = !HttpUtil.isKeepAlive(call.head());
        String response = "HTTP/1.1 503 Service Unavailable\r\nContent-Length: 0\r\n"
                + (closes ? "Connection: close\r\n" : "") + "\r\n";
        return new LocalRejection(
                () -> findTurn(call.request()), () -> Unpooled.copiedBuffer(response, StandardCharsets.US_ASCII)) {
            @Override
            public boolean endsConnection() {
                return closes;
            }
        };
    }

    /**
     * A response of unknown length ends its request's wait early, but the next response still follows its last byte. None follows
     * a response that announced the end of the connection.
     */
    private Rejection.Turn findTurn(Request request) {
        if (closeNotice != CloseNotice.NONE) {
            return Rejection.Turn.NEVER;
        }
        Rejection.Turn turn = pending.findTurn(request);
        return turn == Rejection.Turn.NOW && !calls.getFirst().request().equals(request) ? Rejection.Turn.LATER : turn;
    }

    private void copyBodyPrefix(HttpObject part, StringBuilder bodyPrefix) {
        FramingException.require(part.decoderResult().isSuccess(), "an HTTP message is malformed");
        if (part instanceof HttpMessage) {
            bodyPrefix.setLength(0);
        } else if (splitter != null && part instanceof HttpContent content) {
            Segmenter.appendText(bodyPrefix, content.content(), HttpShapes.MAX_BODY_PREFIX_BYTES);
        }
    }

    private final class RequestDecoder extends HttpRequestDecoder {
        private final StringBuilder bodyPrefix = new StringBuilder();
        private @Nullable Call call;

        RequestDecoder() {
            super(CONFIG);
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> parts) throws Exception {
            super.decode(context, input, parts);
            parts.forEach(part -> readPart((HttpObject) part, input.readableBytes()));
        }

        private void readPart(HttpObject part, int unreadBytes) {
            copyBodyPrefix(part, bodyPrefix);
            if (part instanceof HttpRequest head) {
                call = new Call(head, HttpShapes.createRequest(head.method().name(), head.uri(), /* isFramed= */ true));
                calls.add(call);
            } else if (part instanceof LastHttpContent && call != null) {
                // The server may have answered before the end of the body.
                if (!calls.isEmpty()) {
                    pending.startRequest(call.request());
                }
                if (splitter != null) {
                    String shape = HttpShapes.computeShape(call.request(), bodyPrefix) + " "
                            + call.head().headers().get(OPERATION_HEADER, "");
                    splitter.endRequest(
                            unreadBytes,
                            call.request(),
                            splitter.createExchange(Protocol.HTTP1, shape.strip()),
                            createRejection(call));
                }
            }
        }
    }

    private final class ResponseDecoder extends HttpResponseDecoder {
        private final StringBuilder bodyPrefix = new StringBuilder();
        private @Nullable HttpResponse head;
        /** Whether the headers were the reply, so that each part of the body is a push. */
        private boolean isStream;

        ResponseDecoder() {
            super(CONFIG);
        }

        @Override
        protected boolean isContentAlwaysEmpty(HttpMessage message) {
            return HttpMethod.HEAD.equals(calls.getFirst().head().method()) || super.isContentAlwaysEmpty(message);
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> parts) throws Exception {
            super.decode(context, input, parts);
            for (Object part : parts) {
                copyBodyPrefix((HttpObject) part, bodyPrefix);
                if (part instanceof HttpResponse response) {
                    readHead(response, calls.getFirst().request(), input.readableBytes());
                } else if (Objects.requireNonNull(head).status().codeClass() == HttpStatusClass.INFORMATIONAL) {
                    endInterimResponse(head, input);
                } else {
                    readContent(head, part instanceof LastHttpContent, input.readableBytes());
                }
            }
        }

        private void readHead(HttpResponse response, Request request, int unreadBytes) {
            head = response;
            TransientError.findInHttp(response.status().code()).ifPresent(error -> pending.reportError(request, error));
            closeNotice = findCloseNotice(response);
            isStream = false;
            if (HttpUtil.isContentLengthSet(response) || isContentAlwaysEmpty(response)) {
                return;
            }
            boolean isEventStream = STREAM_TYPE
                    .matcher(response.headers().get(HttpHeaderNames.CONTENT_TYPE, ""))
                    .find();
            if (isEventStream) {
                pending.endRequest(request);
            }
            isStream = isEventStream || !HttpUtil.isTransferEncodingChunked(response);
            if (isStream && splitter != null) {
                splitter.endReply(unreadBytes, request.getExchange(), Outcome.UNKNOWN);
            }
        }

        private CloseNotice findCloseNotice(HttpResponse response) {
            boolean isRequested = !HttpUtil.isKeepAlive(calls.getFirst().head());
            boolean hasKnownEnd = HttpUtil.isContentLengthSet(response)
                    || HttpUtil.isTransferEncodingChunked(response)
                    || isContentAlwaysEmpty(response);
            if (!isRequested && hasKnownEnd && HttpUtil.isKeepAlive(response)) {
                return CloseNotice.NONE;
            }
            if (TransientError.findInHttp(response.status().code()).isPresent()) {
                return CloseNotice.ERROR_REPLY;
            }
            // The server decides when a body without a known end ends.
            return isRequested && hasKnownEnd ? CloseNotice.BY_CLIENT : CloseNotice.BY_SERVER;
        }

        private void endInterimResponse(HttpResponse response, ByteBuf input) {
            if (splitter != null) {
                splitter.endServerControl(input.readableBytes());
            }
            if (response.status().equals(HttpResponseStatus.SWITCHING_PROTOCOLS)) {
                FramingException.require(
                        response.headers().contains(HttpHeaderNames.UPGRADE, "websocket", /* ignoreCase= */ true),
                        "the connection was upgraded to an unknown protocol");
                pending.endAllRequests();
                webSocket = new WebSocketFramer(pending, splitter);
                webSocket.readServerData(input.readSlice(input.readableBytes()));
            }
        }

        private void readContent(HttpResponse response, boolean isLast, int unreadBytes) {
            Request request = (isLast ? calls.remove() : calls.getFirst()).request();
            if (isLast || !HttpUtil.isContentLengthSet(response)) {
                pending.endRequest(request);
            }
            if (splitter == null) {
                return;
            }
            if (isStream && isLast) {
                splitter.endServerControl(unreadBytes);
            } else if (isStream) {
                splitter.endPush(unreadBytes, Protocol.HTTP1, request.computeShape());
            } else if (isLast) {
                boolean isError = response.status().code() >= HttpResponseStatus.BAD_REQUEST.code();
                splitter.endReply(
                        unreadBytes,
                        request.getExchange(),
                        isError ? Outcome.ERROR : HttpShapes.classifyBody(bodyPrefix));
            }
        }
    }
}
