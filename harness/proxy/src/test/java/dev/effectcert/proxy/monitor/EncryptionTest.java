package dev.effectcert.proxy.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.FakeRecorder;
import dev.effectcert.evidence.event.LinkEvent.FramingLost;
import dev.effectcert.evidence.event.LinkEvent.TrafficEncrypted;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.proxy.LinkFixture;
import dev.effectcert.proxy.LinkKind;
import dev.effectcert.proxy.framing.DetectingFramer;
import dev.effectcert.proxy.framing.Framer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class EncryptionTest {
    private static final Sender HOST = new Sender(0, 1);
    private static final String POSTGRES_TLS_REQUEST = "\0\0\0\10\4\322\26\57";

    private final FakeRecorder recorder = new FakeRecorder();
    private final LinkMonitor monitor = new LinkMonitor(
            HOST,
            recorder,
            Duration.ofSeconds(1),
            Duration.ofSeconds(5),
            /* hasConnectionOwnership= */ false,
            () -> {});

    /** Direct TLS, PostgreSQL's TLS and GSSAPI, MySQL's TLS, and STARTTLS in an unknown protocol. */
    static Stream<List<String>> streamEncryptedConversations() throws GeneralSecurityException, SSLException {
        String hello = createClientHello();
        return Stream.of(
                List.of(hello),
                List.of(POSTGRES_TLS_REQUEST, "S", hello),
                List.of("\0\0\0\10\4\322\26\60", "G"),
                List.of("", "\6\0\0\0\n8.0.0", "\40\0\0\1\0\12" + "\0".repeat(30) + hello),
                List.of("hello store\n", "ok\n", "starttls\n", "ok\n", hello));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("streamEncryptedConversations")
    void shouldRecordEachEncryptedTargetOnce(List<String> conversation) {
        sendConversation(conversation);
        sendConversation(conversation);

        assertThat(recorder.events).containsExactly(new TrafficEncrypted(HOST, NodeId.ofMember("store", 0)));
    }

    @Test
    void shouldNotRecordADeclinedRequestForTlsOrPlainBinaryData() {
        sendConversation(List.of(POSTGRES_TLS_REQUEST, "N", "\0\0\0\20\0\3\0\0user\0u\0\0"));
        sendConversation(List.of("\26\3\1\0\4\377\376\375\374", "\27\3\3\0\1\200"));

        assertThat(recorder.events).isEmpty();
    }

    @Test
    void shouldRecordEachCauseOfALossOfFramingOnce() {
        for (int index = 0; index < 2; index++) {
            sendConversation(List.of("", "\6\0\0\0\n8.0.0", "\40\0\0\1\40\2" + "\0".repeat(30)));
            sendConversation(List.of("*1\r\n$4\r\nPING\r\n", "+PONG\r\n", "+no command\r\n"));
        }

        assertThat(recorder.events)
                .containsExactly(
                        new FramingLost(HOST, NodeId.ofMember("store", 0), "MySQL's compression"),
                        new FramingLost(HOST, NodeId.ofMember("store", 0), null));
    }

    @Test
    void shouldNotRecordAnUnknownProtocolWithTheSignatureOfAKnownOne() {
        sendConversation(List.of("\40\0\0\0" + "\1".repeat(28), "reply"));

        assertThat(recorder.events).isEmpty();
    }

    /** The client and the server take turns, and the client begins. */
    private void sendConversation(List<String> reads) {
        Framer framer = new DetectingFramer(monitor.observeConnection(LinkKind.SERVICE, LinkFixture.STORE));
        for (int index = 0; index < reads.size(); index++) {
            ByteBuf data = Unpooled.copiedBuffer(reads.get(index), StandardCharsets.ISO_8859_1);
            var _ = index % 2 == 0 ? framer.readClientData(data) : framer.readServerData(data);
        }
    }

    private static String createClientHello() throws GeneralSecurityException, SSLException {
        SSLEngine engine = SSLContext.getDefault().createSSLEngine();
        engine.setUseClientMode(true);
        ByteBuffer record = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
        engine.wrap(ByteBuffer.allocate(0), record);
        return StandardCharsets.ISO_8859_1.decode(record.flip()).toString();
    }
}
