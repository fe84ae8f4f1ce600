package dev.effectcert.proxy.framing;

import dev.effectcert.proxy.message.Message.Kind;
import dev.effectcert.proxy.message.Message.Outcome;
import dev.effectcert.proxy.message.Protocol;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the messages of one intercepted HTTP/2 stream: each gRPC message, each frame of a streamed call, or else each whole body. */
final class Http2Messages {
    /** A compression flag and a 32-bit length. */
    private static final int GRPC_HEADER_BYTES = 5;

    private final MessageSplitter splitter;
    private final int streamId;
    private final Request request;
    private final boolean isGrpc;
    private final boolean isStreamed;
    private final Body clientBody = new Body();
    private final Body serverBody = new Body();
    private @Nullable Exchange unanswered;
    private @Nullable Exchange firstExchange;
    private boolean hasRequest;
    private boolean isError;

    Http2Messages(MessageSplitter splitter, int streamId, Request request, Http2Headers headers) {
        splitter.getSegmenter(/* fromClient= */ true).addIncompleteStream(streamId);
        this.streamId = streamId;
        this.splitter = splitter;
        this.request = request;
        isGrpc = headers.get("content-type", "").toString().startsWith("application/grpc");
        isStreamed = splitter.splitsStreams() && !isGrpc && !headers.contains("content-length");
    }

    Request getRequest() {
        return request;
    }

    void readStatus(Http2Headers headers) {
        isError |= headers.getInt(":status", 0) >= HttpResponseStatus.BAD_REQUEST.code()
                || headers.getInt("grpc-status", 0) != 0;
    }

    /** Returns the message that {@code payload} completes. Several in one frame count as one. */
    Segment.@Nullable Label readPayload(boolean fromClient, ByteBuf payload, boolean endsStream) {
        Body body = fromClient ? clientBody : serverBody;
        Segmenter.appendText(body.content, payload, Segmenter.MAX_CONTENT_BYTES);
        body.hasGrpcMessage = false;
        if (isGrpc) {
            body.readData(payload);
        }
        boolean isMessageDue = fromClient ? !hasRequest : unanswered != null;
        if (!body.hasGrpcMessage && !(isStreamed && payload.isReadable()) && !(endsStream && isMessageDue)) {
            return null;
        }
        String content = body.content.toString();
        body.content.setLength(0);
        return fromClient ? labelRequest(content) : labelResponse(content);
    }

    private Segment.Label labelRequest(String content) {
        unanswered = createExchange(HttpShapes.computeShape(request, isGrpc || isStreamed ? "" : content));
        // The server has acted on the earlier messages of a stream, so only the first can be rejected.
        if (hasRequest) {
            return new Segment.Label(Kind.REQUEST, unanswered, Outcome.UNKNOWN, content);
        }
        hasRequest = true;
        Rejection rejection = splitter.getHttp2Rejections().createRejection(streamId, isGrpc);
        request.setRejection(rejection);
        boolean isWithheld = splitter.getSegmenter(/* fromClient= */ true).removeIncompleteStream(streamId);
        return new Segment.Label(Kind.REQUEST, unanswered, Outcome.UNKNOWN, content, rejection, !isWithheld);
    }

    private Segment.Label labelResponse(String content) {
        Exchange exchange = unanswered;
        unanswered = null;
        if (exchange == null) {
            return new Segment.Label(Kind.PUSH, createExchange(request.computeShape()), Outcome.UNKNOWN, content);
        }
        return new Segment.Label(Kind.REPLY, exchange, isError ? Outcome.ERROR : classifyBody(content), content);
    }

    /** Only the first message of a call to a host need name its workflow, so all of them form one transaction. */
    private Exchange createExchange(String shape) {
        Exchange exchange = splitter.createExchange(Protocol.HTTP2, shape);
        firstExchange = Objects.requireNonNullElse(firstExchange, exchange);
        return splitter.splitsStreams() ? exchange.joinTransaction(firstExchange) : exchange;
    }

    private Outcome classifyBody(String content) {
        if (isGrpc) {
            return content.length() > GRPC_HEADER_BYTES ? Outcome.ROWS : Outcome.NONE;
        }
        return HttpShapes.classifyBody(content);
    }

    private static final class Body extends FrameReader {
        final StringBuilder content = new StringBuilder();
        boolean hasGrpcMessage;

        Body() {
            super(GRPC_HEADER_BYTES);
        }

        @Override
        int readHeader(ByteBuf header) {
            return header.getInt(1) & Integer.MAX_VALUE;
        }

        @Override
        int getCopyLimit(ByteBuf header) {
            return 0;
        }

        @Override
        void readFrame(ByteBuf header, ByteBuf bodyPrefix) {
            hasGrpcMessage = true;
        }
    }
}
