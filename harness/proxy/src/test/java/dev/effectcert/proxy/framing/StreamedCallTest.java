package dev.effectcert.proxy.framing;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An HTTP/2 call to a host in which both sides keep sending, as Restate's invocations do. */
class StreamedCallTest {
    private final MessageSplitter splitter = new MessageSplitter(ShapeRedactor.NONE, /* splitsStreams= */ true);
    private final AtomicInteger cancellationCount = new AtomicInteger();
    private final Framer framer = new DetectingFramer(
            ShapeRedactor.NONE.wrapListener(new RequestListener() {
                @Override
                public void onCallCancelled() {
                    cancellationCount.incrementAndGet();
                }
            }),
            splitter);

    @BeforeEach
    void startCall() throws Http2Exception {
        var _ = framer.readClientData(Http2CodecUtil.connectionPrefaceBuf());
        ByteBuf block = Unpooled.buffer();
        new DefaultHttp2HeadersEncoder()
                .encodeHeaders(1, new DefaultHttp2Headers().method("POST").path("/invoke"), block);
        var _ = framer.readClientData(createFrame(Http2FrameTypes.HEADERS, new Http2Flags().endOfHeaders(true), block));
    }

    @Test
    void shouldReportTheResetOfAnOpenCall() {
        resetStream();

        assertThat(cancellationCount).hasValue(1);
        assertThat(framer.hasOpenCall()).isFalse();
    }

    @Test
    void shouldNotReportAResetThatFollowsTheResponse() {
        var _ = sendData(/* fromClient= */ false, "end", /* endsStream= */ true);

        resetStream();

        assertThat(cancellationCount).hasValue(0);
    }

    @Test
    void shouldTakeEachFrameForAMessageOfOneOpenCall() {
        List<Segment.Label> labels = List.of(
                sendData(/* fromClient= */ true, "start", /* endsStream= */ false),
                sendData(/* fromClient= */ false, "result", /* endsStream= */ false),
                sendData(/* fromClient= */ true, "stored", /* endsStream= */ false));
        assertThat(framer.hasOpenCall()).isTrue();
        var _ = sendData(/* fromClient= */ false, "end", /* endsStream= */ true);

        assertThat(framer.hasOpenCall()).isFalse();
        assertThat(labels).extracting(Segment.Label::content).containsExactly("start", "result", "stored");
        assertThat(labels)
                .extracting(label -> label.exchange().transactionIndex())
                .containsOnly(labels.getFirst().exchange().index());
    }

    private void resetStream() {
        var _ = framer.readClientData(createFrame(
                Http2FrameTypes.RST_STREAM, new Http2Flags(), Unpooled.copyInt((int) Http2Error.CANCEL.code())));
    }

    private Segment.Label sendData(boolean fromClient, String text, boolean endsStream) {
        ByteBuf frame = createFrame(
                Http2FrameTypes.DATA,
                new Http2Flags().endOfStream(endsStream),
                Unpooled.copiedBuffer(text, StandardCharsets.US_ASCII));
        var _ = fromClient ? framer.readClientData(frame) : framer.readServerData(frame);
        return Stream.generate(splitter.getSegmenter(fromClient)::pollSegment)
                .takeWhile(Objects::nonNull)
                .flatMap(segment -> Stream.ofNullable(segment.label()))
                .findFirst()
                .orElseThrow();
    }

    private static ByteBuf createFrame(byte type, Http2Flags flags, ByteBuf body) {
        ByteBuf frame = Unpooled.buffer();
        Http2CodecUtil.writeFrameHeader(frame, body.readableBytes(), type, flags, 1);
        return frame.writeBytes(body);
    }
}
