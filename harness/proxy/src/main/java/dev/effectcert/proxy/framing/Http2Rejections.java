package dev.effectcert.proxy.framing;

import dev.effectcert.proxy.framing.Rejection.Turn;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rejected streams of one HTTP/2 connection. The server gets none of their frames, and so sees only a gap in the
 * stream ids. Intercepted headers use no HPACK table, and the client regains its window for each discarded byte.
 */
final class Http2Rejections {
    private static final int GRPC_UNAVAILABLE = 14;

    private final Set<Integer> streamIds = new HashSet<>();

    /** The server's settings must be the first frame that the client reads. */
    private boolean hasServerPreface;

    void noteServerPreface() {
        hasServerPreface = true;
    }

    /** Returns the rejection of the frame that completes the first message of a stream. */
    Rejection createRejection(int streamId, boolean isGrpc) {
        return new FrameRejection(Unpooled.buffer(0)) {
            @Override
            public void selectRequest() {
                super.selectRequest();
                streamIds.add(streamId);
                writeResponse(reply, streamId, isGrpc);
            }
        };
    }

    /** Returns a rejection that discards {@code frames} if they belong to a rejected stream, and otherwise null. */
    @Nullable
    Rejection findDiscard(ByteBuf frames) {
        return frames.isReadable(Http2CodecUtil.FRAME_HEADER_LENGTH)
                        && streamIds.contains(frames.getInt(frames.readerIndex() + 5) & Integer.MAX_VALUE)
                ? new FrameRejection(Unpooled.buffer(0))
                : null;
    }

    private static void writeResponse(ByteBuf output, int streamId, boolean isGrpc) {
        Http2Headers headers = isGrpc
                ? new DefaultHttp2Headers()
                        .status("200")
                        .add("content-type", "application/grpc")
                        .addInt("grpc-status", GRPC_UNAVAILABLE)
                        .add("grpc-message", "unavailable")
                : new DefaultHttp2Headers().status("503");
        ByteBuf block = Unpooled.buffer();
        // A sensitive field is never added to the table, which the framer's decoder shares with the server.
        try (DefaultHttp2HeadersEncoder encoder =
                new DefaultHttp2HeadersEncoder(Http2HeadersEncoder.ALWAYS_SENSITIVE)) {
            encoder.encodeHeaders(streamId, headers, block);
        } catch (Http2Exception e) {
            throw new FramingException(e);
        }
        Http2CodecUtil.writeFrameHeader(
                output,
                block.readableBytes(),
                Http2FrameTypes.HEADERS,
                new Http2Flags().endOfStream(true).endOfHeaders(true),
                streamId);
        output.writeBytes(block);
    }

    private class FrameRejection extends LocalRejection {
        final ByteBuf reply;

        FrameRejection(ByteBuf reply) {
            super(() -> hasServerPreface ? Turn.NOW : Turn.LATER, () -> reply);
            this.reply = reply;
        }

        @Override
        public ByteBuf createSubstitute(ByteBuf frames) {
            int length = frames.getUnsignedMedium(frames.readerIndex());
            if (frames.getByte(frames.readerIndex() + 3) == Http2FrameTypes.DATA && length > 0) {
                Http2CodecUtil.writeFrameHeader(
                        reply, Integer.BYTES, Http2FrameTypes.WINDOW_UPDATE, new Http2Flags(), 0);
                reply.writeInt(length);
            }
            return super.createSubstitute(frames);
        }
    }
}
