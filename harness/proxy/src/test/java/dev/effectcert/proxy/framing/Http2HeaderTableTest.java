package dev.effectcert.proxy.framing;

import static io.netty.handler.codec.http2.Http2FrameTypes.HEADERS;
import static io.netty.handler.codec.http2.Http2FrameTypes.PUSH_PROMISE;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2Headers;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The receiver of an intercepted connection must decode the headers that the sender encoded with its table. */
class Http2HeaderTableTest {
    private final MessageSplitter splitter = new MessageSplitter();
    private final Framer framer = new DetectingFramer(RequestListener.NONE, splitter);
    private final DefaultHttp2HeadersEncoder sender = new DefaultHttp2HeadersEncoder();
    private final DefaultHttp2HeadersDecoder receiver = new DefaultHttp2HeadersDecoder(false);

    @BeforeEach
    void sendPreface() {
        forwardData(/* fromClient= */ true, Http2CodecUtil.connectionPrefaceBuf());
    }

    @Test
    void shouldKeepTheTableAcrossAPushPromise() throws Http2Exception {
        Http2Headers promise =
                new DefaultHttp2Headers().method("GET").path("/pushed").add("job", "second");
        assertForwarded(
                false, HEADERS, 1, new DefaultHttp2Headers().status("200").add("job", "first"));
        assertForwarded(false, PUSH_PROMISE, 1, promise);
        assertForwarded(
                false, HEADERS, 2, new DefaultHttp2Headers().status("200").add("job", "second"));
    }

    @Test
    void shouldKeepTheTableBeyondTheLimitOfOpenStreams() throws Http2Exception {
        for (int index = 0; index < 16 * 1024 + 2; index++) {
            assertForwarded(
                    true,
                    HEADERS,
                    2 * index + 1,
                    new DefaultHttp2Headers().method("POST").path("/poll"));
        }
    }

    private void assertForwarded(boolean fromClient, byte type, int streamId, Http2Headers headers)
            throws Http2Exception {
        ByteBuf body = type == PUSH_PROMISE ? Unpooled.buffer().writeInt(streamId + 1) : Unpooled.buffer();
        sender.encodeHeaders(streamId, headers, body);
        ByteBuf frame = Unpooled.buffer();
        Http2CodecUtil.writeFrameHeader(
                frame, body.readableBytes(), type, new Http2Flags().endOfHeaders(true), streamId);

        ByteBuf forwarded = forwardData(fromClient, frame.writeBytes(body));

        assertThat(forwarded.getByte(3)).isEqualTo(type);
        forwarded.skipBytes(Http2CodecUtil.FRAME_HEADER_LENGTH);
        if (type == PUSH_PROMISE) {
            assertThat(forwarded.readInt()).isEqualTo(streamId + 1);
        }
        assertThat(receiver.decodeHeaders(streamId, forwarded)).isEqualTo(headers);
    }

    private ByteBuf forwardData(boolean fromClient, ByteBuf data) {
        var _ = fromClient ? framer.readClientData(data) : framer.readServerData(data);
        ByteBuf output = Unpooled.buffer();
        Segmenter segmenter = splitter.getSegmenter(fromClient);
        segmenter.flushPart();
        for (Segment segment = segmenter.pollSegment(); segment != null; segment = segmenter.pollSegment()) {
            output.writeBytes(segment.data());
        }
        return output;
    }
}
