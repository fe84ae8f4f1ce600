package dev.effectcert.proxy.framing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.proxy.message.Message.Outcome;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs each test with whole messages, and with one byte in each read. */
@ParameterizedClass(name = "maxReadBytes={0}")
@ValueSource(ints = {1, Integer.MAX_VALUE})
abstract class FramerFixture {
    @Parameter
    int maxReadBytes;

    final PendingShapes requests = new PendingShapes();
    private final MessageSplitter splitter = new MessageSplitter();
    final Framer framer = new DetectingFramer(requests, splitter);
    final List<Segment> segments = new ArrayList<>();
    private final PendingShapes uninterceptedRequests = new PendingShapes();
    private final Framer uninterceptedFramer = new DetectingFramer(uninterceptedRequests);

    /** Also checks that the pending requests are the same without interception. */
    List<String> listPendingShapes() {
        assertThat(uninterceptedRequests.listShapes()).isEqualTo(requests.listShapes());
        return requests.listShapes();
    }

    /** Returns the kind, the shape and any known outcome of each message. */
    List<String> listMessages() {
        return listLabels().stream()
                .map(label -> label.kind() + " " + label.exchange().shape()
                        + (label.outcome() == Outcome.UNKNOWN ? "" : ": " + label.outcome()))
                .toList();
    }

    List<Segment.Label> listLabels() {
        return segments.stream().map(Segment::label).filter(Objects::nonNull).toList();
    }

    /** Returns whether the last read held part of a request. */
    boolean sendFromClient(ByteBuf... parts) {
        return sendData(/* fromClient= */ true, parts);
    }

    boolean sendFromServer(ByteBuf... parts) {
        return sendData(/* fromClient= */ false, parts);
    }

    void sendFromClient(String text) {
        sendFromClient(encodeText(text));
    }

    void sendFromServer(String text) {
        sendFromServer(encodeText(text));
    }

    static ByteBuf encodeText(String text) {
        return Unpooled.wrappedBuffer(text.getBytes(StandardCharsets.ISO_8859_1));
    }

    private boolean sendData(boolean fromClient, ByteBuf... parts) {
        ByteBuf data = Unpooled.copiedBuffer(parts);
        boolean isMessage = false;
        while (data.isReadable()) {
            ByteBuf read = data.readSlice(Math.min(maxReadBytes, data.readableBytes()));
            Predicate<Framer> reader = each -> fromClient ? each.readClientData(read) : each.readServerData(read);
            isMessage = reader.test(framer);
            assertThat(reader.test(uninterceptedFramer)).isEqualTo(isMessage);
        }
        Stream.generate(splitter.getSegmenter(fromClient)::pollSegment)
                .takeWhile(Objects::nonNull)
                .forEach(segments::add);
        return isMessage;
    }
}
