package dev.effectcert.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.FakeRecorder;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.proxy.framing.DetectingFramer;
import dev.effectcert.proxy.framing.Framer;
import dev.effectcert.proxy.monitor.LinkMonitor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The time to frame and monitor one request and its reply, without sockets. It runs only when named with {@code -Dtest}. */
class FramingBenchmark {
    private static final int EXCHANGE_COUNT = 500_000;

    @Test
    void measureExchanges() {
        String httpRequest = "POST /renew HTTP/1.1\r\nHost: store\r\nContent-Length: 2\r\n\r\n{}";
        String httpResponse = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}";
        for (int repetition = 0; repetition < 4; repetition++) {
            System.out.printf(
                    "ns/exchange: bursts %d, PostgreSQL %d, RESP %d, HTTP/1.1 %d, HTTP/1.1 on new connections %d%n",
                    measureExchange("x".repeat(64), "x".repeat(64), "x".repeat(64), EXCHANGE_COUNT),
                    measureExchange(
                            "\0\0\0\20\0\3\0\0user\0u\0\0",
                            "B\0\0\0\11\0S_1\0E\0\0\0\4S\0\0\0\4",
                            "2\0\0\0\4C\0\0\0\4Z\0\0\0\5I",
                            EXCHANGE_COUNT),
                    measureExchange("", "*2\r\n$3\r\nGET\r\n$3\r\nkey\r\n", "$2\r\nok\r\n", EXCHANGE_COUNT),
                    measureExchange("", httpRequest, httpResponse, EXCHANGE_COUNT),
                    measureExchange("", httpRequest, httpResponse, 1));
        }
    }

    private static long measureExchange(String startup, String request, String reply, int exchangesPerConnection) {
        FakeRecorder recorder = new FakeRecorder();
        LinkMonitor monitor = new LinkMonitor(
                new Sender(0, 0),
                recorder,
                Duration.ofSeconds(1),
                Duration.ofSeconds(5),
                /* hasConnectionOwnership= */ false,
                () -> {});
        ByteBuf requestData = encodeText(request);
        ByteBuf replyData = encodeText(reply);
        long startNs = System.nanoTime();
        for (int total = 0; total < EXCHANGE_COUNT; total += exchangesPerConnection) {
            Framer framer = new DetectingFramer(monitor.observeConnection(LinkKind.SERVICE, LinkFixture.STORE));
            if (!startup.isEmpty()) {
                framer.readClientData(encodeText(startup));
                framer.readServerData(replyData);
            }
            for (int index = 0; index < exchangesPerConnection; index++) {
                framer.readClientData(requestData);
                framer.readServerData(replyData);
            }
        }
        long elapsedNs = System.nanoTime() - startNs;
        // A request that was left pending would now be recorded.
        recorder.timeNs = Long.MAX_VALUE;
        monitor.recordOpenWaits();
        assertThat(recorder.events).isEmpty();
        return elapsedNs / EXCHANGE_COUNT;
    }

    private static ByteBuf encodeText(String text) {
        return Unpooled.copiedBuffer(text, StandardCharsets.ISO_8859_1);
    }
}
