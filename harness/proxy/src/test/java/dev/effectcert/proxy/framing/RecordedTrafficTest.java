package dev.effectcert.proxy.framing;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Frames one recorded connection of each real driver. A line of a recording is a read from the client ({@code >}) or
 * from the server ({@code <}), with Java's escapes, or tells whether the program was then {@code idle} or {@code
 * waiting} for a call of the driver.
 */
class RecordedTrafficTest extends FramerFixture {
    private static final String WORKFLOW_ID = "wf-7";

    @ParameterizedTest
    @CsvSource({
        "pgjdbc, true",
        "connector-j, true",
        "mysql2, true",
        "mariadb, true",
        "mongodb, false",
        "mongodb-monitor, false",
        "node-pg, true",
        "ioredis-resp2, true",
        "ioredis-resp3, true",
        "amqplib, true",
        "grpc-js, false",
        "ws, true"
    })
    void shouldFindTheWaitsAndMessagesOfARealDriver(String driver, boolean isCloseAnnounced) throws IOException {
        List<String> lines = readLines(driver + ".traffic");
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index);
            switch (line.charAt(0)) {
                case '#' -> {}
                case '>' -> sendFromClient(line.substring(2).translateEscapes());
                case '<' -> sendFromServer(line.substring(2).translateEscapes());
                default ->
                    assertThat(listPendingShapes().isEmpty() ? "idle" : "waiting")
                            .as("line %d, with %s pending", index + 1, listPendingShapes())
                            .isEqualTo(line);
            }
        }

        // A held segment suspends the waits of its requests.
        assertThat(segments.stream()
                        .filter(segment -> segment.label() != null)
                        .flatMap(segment -> segment.requests().stream()
                                .filter(request -> request.getExchange() != null)
                                .map(request -> request.getExchange()
                                        .equals(segment.label().exchange()))))
                .doesNotContain(false);
        assertThat(segments.stream().flatMap(segment -> segment.requests().stream()))
                .containsExactlyElementsOf(requests.listStarted());
        assertThat(framer.getCloseNotice() == CloseNotice.BY_CLIENT).isEqualTo(isCloseAnnounced);
        assertThat(describeMessages()).containsExactlyElementsOf(readLines(driver + ".messages"));
    }

    /** HTTP/2 is left out, because its headers are encoded again. */
    @ParameterizedTest
    @ValueSource(strings = {"pgjdbc", "node-pg", "connector-j", "mongodb", "ioredis-resp3", "amqplib", "ws"})
    void shouldForwardEveryByteOfCorruptedTraffic(String driver) throws IOException {
        List<String> reads = readLines(driver + ".traffic").stream()
                .filter(line -> line.matches("[<>].*"))
                .toList();
        Random random = new Random(maxReadBytes);
        for (int trial = 0; trial < 200; trial++) {
            MessageSplitter splitter = new MessageSplitter();
            Framer connection = new DetectingFramer(requests, splitter);
            for (String read : reads) {
                boolean fromClient = read.startsWith(">");
                ByteBuf data = encodeText(read.substring(2).translateEscapes());
                if (random.nextInt(8) == 0) {
                    data.setByte(random.nextInt(data.readableBytes()), random.nextInt());
                }
                var _ = fromClient ? connection.readClientData(data) : connection.readServerData(data);
                Segmenter segmenter = splitter.getSegmenter(fromClient);
                segmenter.endPart(0);
                ByteBuf[] forwarded = Stream.generate(segmenter::pollSegment)
                        .takeWhile(Objects::nonNull)
                        .map(Segment::data)
                        .toArray(ByteBuf[]::new);
                assertThat(Unpooled.wrappedBuffer(forwarded)).isEqualTo(data);
            }
            connection.endRequests();
            assertThat(requests.listShapes()).isEmpty();
        }
    }

    /** Puts the index of its transaction before each message, and an asterisk if it names the workflow. */
    private List<String> describeMessages() {
        List<Segment.Label> labels = listLabels();
        List<String> messages = listMessages();
        return IntStream.range(0, labels.size())
                .mapToObj(index -> labels.get(index).exchange().transactionIndex()
                        + (labels.get(index).content().contains(WORKFLOW_ID) ? "* " : " ")
                        + messages.get(index))
                .toList();
    }

    private static List<String> readLines(String name) throws IOException {
        try (InputStream input = RecordedTrafficTest.class.getResourceAsStream("/traffic/" + name)) {
            return new String(input.readAllBytes(), StandardCharsets.US_ASCII)
                    .lines()
                    .toList();
        }
    }
}
