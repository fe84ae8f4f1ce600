package dev.effectcert.proxy.framing;

import dev.effectcert.proxy.message.Message.Kind;
import dev.effectcert.proxy.message.Message.Outcome;
import dev.effectcert.proxy.message.Protocol;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Headers;
import org.jspecify.annotations.Nullable;

/** Finds the messages of one intercepted HTTP/2 stream: each gRPC message, or else each whole body. */
final class Http2Messages {
    /** A compression flag and a 32-bit length. */
    private static final int GRPC_HEADER_BYTES = 5;

    private final MessageSplitter splitter;
    private final int streamId;
    private final Request request;
    private final boolean isGrpc;
    private final Body clientBody = new Body();
    private final Body serverBody = new Body();
    private @Nullable Exchange unanswered;
    private boolean hasRequest;
    private boolean isError;

    Http2Messages(MessageSplitter splitter, int streamId, Request request, Http2Headers headers) {
        splitter.getSegmenter(/* fromClient= */ true).addIncompleteStream(streamId);
        this.streamId = streamId;
        this.splitter = splitter;
        this.request = request;
        isGrpc = headers.get("content-type", "").toString().startsWith("application/grpc");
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
        if (!body.hasGrpcMessage && !(endsStream && isMessageDue)) {
            return null;
        }
        String content = body.content.toString();
        body.content.setLength(0);
        return fromClient ? labelRequest(content) : labelResponse(content);
    }

    private Segment.Label labelRequest(String content) {
        unanswered = splitter.createExchange(Protocol.HTTP2, HttpShapes.computeShape(request, isGrpc ? "" : content));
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
            return new Segment.Label(
                    Kind.PUSH,
                    splitter.createExchange(Protocol.HTTP2, request.computeShape()),
                    Outcome.UNKNOWN,
                    content);
        }
        return new Segment.Label(Kind.REPLY, exchange, isError ? Outcome.ERROR : classifyBody(content), content);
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
