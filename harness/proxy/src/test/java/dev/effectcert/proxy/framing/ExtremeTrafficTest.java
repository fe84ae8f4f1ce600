package dev.effectcert.proxy.framing;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Long repetitions and deep nesting can overflow the stack, which no fallback to bursts would catch. */
class ExtremeTrafficTest {
    private static final int LENGTH = 60_000;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a", "1", "1,", "1-", "aB1", "abc-", "key-1-", "'", "/", "%s", "$1\\", "[", "{\"a\":", "*1\r\n", " ",
                "/*", "(", ";"
            })
    void shouldForwardARepeatedTextInEveryPosition(String unit) {
        String text = unit.repeat(LENGTH / unit.length());
        String shortText = text.substring(0, 3000);
        String startup = "\0\0\0\20\0\3\0\0user\0u\0\0";
        String post =
                "POST /x HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: " + text.length() + "\r\n\r\n";

        exchangeData(text, text);
        exchangeData(post + text, "HTTP/1.1 200 OK\r\nContent-Length: " + text.length() + "\r\n\r\n" + text);
        exchangeData("GET /" + shortText + " HTTP/1.1\r\n\r\n", text);
        exchangeData("*2\r\n" + encodeBulkString(text) + encodeBulkString(text), text);
        exchangeData(
                "*4\r\n" + encodeBulkString("EVAL") + encodeBulkString(text) + encodeBulkString("1")
                        + encodeBulkString(text),
                text);
        exchangeData(
                startup + "Q" + encodeInteger(text.length() + 5) + text + "\0",
                "C" + encodeInteger(text.length() + 5) + text + "\0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2147483647", "2147483648", "-2", "9223372036854775807", "99999999999999999999"})
    void shouldForwardAnExtremeLength(String length) {
        exchangeData("*1\r\n$" + length + "\r\nx", "*" + length + "\r\n$" + length + "\r\nx");
        exchangeData("*" + length + "\r\n$1\r\nx\r\n", "%" + length + "\r\n");
        exchangeData(
                "POST /x HTTP/1.1\r\nContent-Length: " + length + "\r\n\r\nx", "HTTP/1.1 " + length + " OK\r\n\r\n");
        exchangeData("\0\0\0\20\0\3\0\0user\0u\0\0Q" + encodeInteger(new BigInteger(length).intValue()) + "x", "x");
    }

    private static void exchangeData(String request, String reply) {
        PendingShapes requests = new PendingShapes();
        MessageSplitter splitter = new MessageSplitter();
        Framer framer = new DetectingFramer(requests, splitter);
        for (boolean fromClient : List.of(true, false)) {
            ByteBuf data = FramerFixture.encodeText(fromClient ? request : reply);
            var _ = fromClient ? framer.readClientData(data) : framer.readServerData(data);
            Segmenter segmenter = splitter.getSegmenter(fromClient);
            segmenter.endPart(0);
            List<Segment> segments = Stream.generate(segmenter::pollSegment)
                    .takeWhile(Objects::nonNull)
                    .toList();

            assertThat(Unpooled.wrappedBuffer(
                            segments.stream().map(Segment::data).toArray(ByteBuf[]::new)))
                    .isEqualTo(data);
            assertThat(requests.listShapes()).allMatch(shape -> shape.length() <= Shapes.MAX_LENGTH);
            assertThat(segments.stream().map(Segment::label).filter(Objects::nonNull))
                    .allMatch(label -> label.exchange().shape().length() <= Shapes.MAX_LENGTH);
        }
    }

    private static String encodeBulkString(String text) {
        return "$" + text.length() + "\r\n" + text + "\r\n";
    }

    private static String encodeInteger(int value) {
        return Unpooled.copyInt(value).toString(StandardCharsets.ISO_8859_1);
    }
}
