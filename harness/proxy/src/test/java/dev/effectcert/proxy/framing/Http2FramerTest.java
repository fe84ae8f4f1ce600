package dev.effectcert.proxy.framing;

import static io.netty.handler.codec.http2.Http2FrameTypes.CONTINUATION;
import static io.netty.handler.codec.http2.Http2FrameTypes.DATA;
import static io.netty.handler.codec.http2.Http2FrameTypes.GO_AWAY;
import static io.netty.handler.codec.http2.Http2FrameTypes.HEADERS;
import static io.netty.handler.codec.http2.Http2FrameTypes.PING;
import static io.netty.handler.codec.http2.Http2FrameTypes.RST_STREAM;
import static io.netty.handler.codec.http2.Http2FrameTypes.SETTINGS;
import static io.netty.handler.codec.http2.Http2FrameTypes.WINDOW_UPDATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class Http2FramerTest extends FramerFixture {
    private final DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder();

    @BeforeEach
    void exchangePrefaces() {
        ByteBuf settings = createFrame(SETTINGS, 0, 0, 6);
        sendFromServer(settings.readSlice(11));
        assertThat(sendFromClient(Http2CodecUtil.connectionPrefaceBuf())).isFalse();
        sendFromServer(settings);
    }

    @Test
    void shouldNotCountControlFramesAsMessages() throws Http2Exception {
        assertThat(sendRequest(1, "/Poll")).isTrue();

        assertThat(sendFromServer(createFrame(WINDOW_UPDATE, 0, 1, 4), createFrame(PING, 0, 0, 8)))
                .isFalse();
        assertThat(sendFromClient(createFrame(PING, 0, 0, 8))).isFalse();
        assertThat(listPendingShapes()).containsExactly("POST /Poll");

        ByteBuf data = createFrame(DATA, 0, 1, 100);
        assertThat(sendFromServer(data.readSlice(50))).isTrue();
        assertThat(sendFromServer(data)).isTrue();
    }

    @Test
    void shouldTrackEachStreamUntilItsMessage() throws Http2Exception {
        sendRequest(1, "/Poll");
        sendRequest(3, "/Heartbeat");
        // The encoder now sends the path as an index into its table.
        sendRequest(5, "/Heartbeat");

        sendFromServer(createFrame(HEADERS, Http2Flags.END_HEADERS, 3, 0), createFrame(DATA, 0, 5, 5));
        assertThat(listPendingShapes()).containsExactly("POST /Poll", "POST /Heartbeat");

        sendFromServer(createFrame(HEADERS, Http2Flags.END_HEADERS | Http2Flags.END_STREAM, 3, 0));
        assertThat(listPendingShapes()).containsExactly("POST /Poll");
    }

    @Test
    void shouldWaitOnAnOpenStreamOnlyAfterTheServerHasAnswered() throws Http2Exception {
        sendFromClient(createFrame(HEADERS, Http2Flags.END_HEADERS, 1, encodeHeaders("/Session")));
        sendFromClient(createFrame(DATA, 0, 1, 5), createFrame(DATA, 0, 1, 5));
        assertThat(listPendingShapes()).isEmpty();

        sendFromServer(createFrame(DATA, 0, 1, 5));
        sendFromClient(createFrame(DATA, 0, 1, 5));
        assertThat(listPendingShapes()).containsExactly("bytes POST /Session");

        sendFromServer(createFrame(DATA, 0, 1, 5));
        sendFromClient(createFrame(DATA, Http2Flags.END_STREAM, 1, 0));
        assertThat(listPendingShapes()).isEmpty();
    }

    @Test
    void shouldEndStreamsThatAreResetOrRefused() throws Http2Exception {
        sendRequest(1, "/Accepted");
        sendRequest(3, "/Cancelled");
        sendRequest(5, "/Reset");
        sendRequest(7, "/Refused");

        sendFromClient(createFrame(RST_STREAM, 0, 3, 4));
        sendFromServer(createFrame(RST_STREAM, 0, 5, 4), createFrame(GO_AWAY, 0, 0, Unpooled.copyInt(5, 0)));

        assertThat(listPendingShapes()).containsExactly("POST /Accepted");
    }

    @Test
    void shouldReadPaddedAndContinuedHeaders() throws Http2Exception {
        ByteBuf block = encodeHeaders("/Poll");
        ByteBuf first =
                Unpooled.buffer().writeByte(3).writeZero(5).writeBytes(block, 2).writeZero(3);

        sendFromClient(
                createFrame(HEADERS, Http2Flags.PADDED | Http2Flags.PRIORITY | Http2Flags.END_STREAM, 1, first),
                createFrame(CONTINUATION, Http2Flags.END_HEADERS, 1, block));

        assertThat(listPendingShapes()).containsExactly("POST /Poll");
    }

    private boolean sendRequest(int streamId, String path) throws Http2Exception {
        return sendFromClient(
                createFrame(HEADERS, Http2Flags.END_HEADERS, streamId, encodeHeaders(path)),
                createFrame(DATA, Http2Flags.END_STREAM, streamId, 5));
    }

    private ByteBuf encodeHeaders(String path) throws Http2Exception {
        ByteBuf block = Unpooled.buffer();
        encoder.encodeHeaders(1, new DefaultHttp2Headers().method("POST").path(path), block);
        return block;
    }

    private static ByteBuf createFrame(byte type, int flags, int streamId, int bodyBytes) {
        return createFrame(type, flags, streamId, Unpooled.buffer().writeZero(bodyBytes));
    }

    private static ByteBuf createFrame(byte type, int flags, int streamId, ByteBuf body) {
        ByteBuf frame = Unpooled.buffer();
        Http2CodecUtil.writeFrameHeader(frame, body.readableBytes(), type, new Http2Flags((short) flags), streamId);
        return frame.writeBytes(body);
    }
}
