package dev.effectcert.proxy.framing;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class BurstFramerTest extends FramerFixture {
    private final Random random = new Random(1);

    @Test
    void shouldWaitFromTheFirstClientByteAfterTheLastServerByte() {
        sendFromServer("welcome\n");
        assertThat(sendFromClient(encodeText("renew 1\nrelease 2\n"))).isTrue();
        assertThat(listPendingShapes()).containsExactly("bytes renew");

        assertThat(sendFromServer(encodeText("o"))).isTrue();
        assertThat(listPendingShapes()).isEmpty();
    }

    @Test
    void shouldGiveEachKindOfJsonLineOneShape() {
        for (String operation : List.of("poll", "heartbeat")) {
            Set<String> shapes = collectShapes(() ->
                    encodeText("{\"id\":%d,\"owner\":\"%s\",\"token\":\"%016x\",\"op\":\"%s\",\"time\":%s}\n"
                            .formatted(
                                    random.nextInt(),
                                    new UUID(random.nextLong(), random.nextLong()),
                                    random.nextLong(),
                                    operation,
                                    random.nextInt(1000) / 8.0)));
            assertThat(shapes).containsExactly("bytes id owner token op " + operation + " time");
        }
    }

    @Test
    void shouldRemoveBinaryCounters() {
        assertThat(collectShapes(() -> Unpooled.buffer()
                        .writeInt(20)
                        .writeLong(random.nextInt(1 << 24))
                        .writeInt(4)
                        .writeBytes(encodeText("poll"))))
                .containsExactly("bytes poll");
    }

    @Test
    void shouldGiveNoiseAndTlsOneShape() {
        assertThat(collectShapes(() -> createNoise(300))).containsExactly("bytes");
        assertThat(collectShapes(() -> Unpooled.copiedBuffer(encodeText("\u0017\3\3\0\30"), createNoise(24))))
                .containsExactly("bytes");
    }

    @Test
    void shouldNeitherThrowNorChangeDataThatBreaksADetectedProtocol() {
        List<String> prefixes = List.of(
                "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
                "GET / HTTP/1.1\r\n",
                "*1\r\n$4\r\n",
                "\0\0\0\20\0\3\0\0user\0u\0\0");
        for (int index = 0; index < 400; index++) {
            Framer connection = new DetectingFramer(requests);
            connection.readClientData(encodeText(prefixes.get(index % prefixes.size())));
            for (int readCount = 0; readCount < 20; readCount++) {
                // Leading zeros make a length field small.
                ByteBuf data =
                        Unpooled.buffer().writeZero(random.nextInt(5)).writeBytes(createNoise(random.nextInt(40)));
                byte[] expected = ByteBufUtil.getBytes(data);
                var _ = random.nextBoolean() ? connection.readClientData(data) : connection.readServerData(data);
                assertThat(ByteBufUtil.getBytes(data)).isEqualTo(expected);
            }
            connection.endRequests();
            assertThat(requests.listShapes()).isEmpty();
        }
    }

    /** Sends each request in one read, since a shape comes from the first read of a burst. */
    private Set<String> collectShapes(Supplier<ByteBuf> requestFactory) {
        Set<String> shapes = new HashSet<>();
        for (int index = 0; index < 200; index++) {
            framer.readClientData(requestFactory.get());
            shapes.addAll(requests.listShapes());
            sendFromServer("ok");
        }
        return shapes;
    }

    private ByteBuf createNoise(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return Unpooled.wrappedBuffer(bytes);
    }
}
