package dev.effectcert.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Profiles;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.MessageInterceptor.Decision;
import dev.effectcert.proxy.monitor.LinkMonitor;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The time for which an experiment holds a request is no wait for the service. */
@Timeout(60)
class HeldRequestTest {
    private static final String HELD_COMMAND = "*2\r\n$4\r\nHSET\r\n$4\r\nwf-7\r\n";
    private static final Duration INTERVAL = Duration.ofHours(1);

    private final LinkFixture fixture = new LinkFixture(Profiles.load("quick"), false);
    private final CellProxy cell = fixture.proxy.openCellProxy(3, fixture.routes::get, fixture);
    private final HostLinks links = cell.openLinks(2);
    private final LinkMonitor monitor = fixture.monitorLinks(links, new Sender(2, 1));
    private final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
    private ServerSocket listener;
    private Socket client;

    @BeforeEach
    void openConnection() throws IOException {
        listener = new ServerSocket(0, 50, NetUtil.LOCALHOST4);
        fixture.routes.put(LinkFixture.STORE, new Route.Local(listener.getLocalPort()));
        cell.getInterception().setInterceptor(message -> {
            messages.add(message);
            return message.containsText("wf-7") ? Decision.HOLD : Decision.PASS;
        });
        client = LinkFixture.connectLink(links, LinkFixture.SERVICE_PORT);
    }

    @AfterEach
    void closeConnection() throws IOException {
        client.close();
        listener.close();
        fixture.close();
        cell.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                HELD_COMMAND,
                "POST /rpc HTTP/1.1\r\nContent-Length: 29\r\n\r\n{\"op\":\"complete\",\"id\":\"wf-7\"}",
                "{\"method\":\"complete\",\"workflow\":\"wf-7\"}\n"
            })
    void shouldMeasureAHeldRequestOnlyFromItsRelease(String request) throws Exception {
        sendRequests(request, 1);
        assertThat(advanceClock()).isEmpty();

        cell.getInterception().releaseAllMessages().join();
        assertThat(advanceClock())
                .singleElement()
                .matches(wait -> wait.longestWaitNs() < INTERVAL.multipliedBy(2).toNanos());
    }

    @Test
    void shouldMeasureTheRequestAheadOfAHeldOneButNotThoseBehindIt() throws Exception {
        sendRequests("*1\r\n$5\r\nBLPOP\r\n" + HELD_COMMAND + "*1\r\n$5\r\nMULTI\r\n*1\r\n$4\r\nEXEC\r\n", 3);
        assertThat(advanceClock()).extracting(ServiceDelayed::request).containsExactly("BLPOP");

        cell.getInterception().releaseAllMessages().join();
        assertThat(advanceClock())
                .extracting(ServiceDelayed::request)
                .containsExactlyInAnyOrder("BLPOP", "HSET", "MULTI", "EXEC");
    }

    private void sendRequests(String text, int messageCount) throws Exception {
        client.getOutputStream().write(text.getBytes(StandardCharsets.US_ASCII));
        for (int index = 0; index < messageCount; index++) {
            messages.take();
        }
        // This completes on the event loop, after the read.
        cell.getInterception().releaseMessages(List.of()).join();
    }

    /** Returns the waits that span the next {@link #INTERVAL}. */
    private List<ServiceDelayed> advanceClock() {
        fixture.clockOffsetNs.addAndGet(INTERVAL.toNanos());
        fixture.events.clear();
        monitor.recordOpenWaits();
        return fixture.listEvents(ServiceDelayed.class);
    }
}
