package dev.effectcert.proxy.framing;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JsonLineSplittingTest {
    @Test
    void shouldJoinLineThatArrivesInSeveralReads() {
        assertThat(listShapes("{\"op\":\"poll\"}\n", "{\"op\":\"com", "mit\"}", "\n{\"op\":\"poll\"}\n"))
                .containsExactly("bytes op poll", "bytes op commit", "bytes op poll");
    }

    @Test
    void shouldAwaitNoNewlineOfProtocolWithoutLines() {
        assertThat(listShapes("{\"op\":\"poll\"}", "{\"op\":\"commit\"}"))
                .containsExactly("bytes op poll", "bytes op commit");
    }

    private static List<String> listShapes(String... reads) {
        MessageSplitter splitter = new MessageSplitter();
        Segmenter segmenter = splitter.getSegmenter(/* fromClient= */ true);
        Framer framer = new DetectingFramer(new PendingShapes(), splitter);
        for (String read : reads) {
            ByteBuf data = FramerFixture.encodeText(read);
            framer.readClientData(data);
        }
        return Stream.generate(segmenter::pollSegment)
                .takeWhile(Objects::nonNull)
                .flatMap(segment -> Stream.ofNullable(segment.label()))
                .map(label -> label.exchange().shape())
                .toList();
    }
}
