package dev.effectcert.proxy;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Profiles;
import dev.effectcert.proxy.monitor.LinkMonitor;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the links of a host report about real connections to its service. */
@Timeout(60)
class HostLinksTest {
    private static final Sender HOST = new Sender(0, 1);

    private final LinkFixture fixture = new LinkFixture(Profiles.load("quick"), false);
    private final HostLinks links = fixture.proxy.openLinks(0);
    private final LinkMonitor monitor = fixture.monitorLinks(links, HOST);
    private ServerSocket listener;
    private Socket client;
    private Socket server;

    @BeforeEach
    void openConnection() throws IOException {
        listener = new ServerSocket(0, 50, NetUtil.LOCALHOST4);
        fixture.routes.put(LinkFixture.STORE, new Route.Local(listener.getLocalPort()));
        client = LinkFixture.connectLink(links, LinkFixture.SERVICE_PORT);
        server = listener.accept();
    }

    @AfterEach
    void closeConnection() throws IOException {
        client.close();
        server.close();
        listener.close();
        fixture.close();
    }

    @Test
    void shouldRecordTheWaitOfAHalfClosedClientUntilTheServerCloses() throws IOException {
        forwardText(client, server, "renew 12\n");
        client.shutdownOutput();
        await().until(() -> {
            monitor.recordDueWaits();
            return !fixture.listEvents(ServiceDelayed.class).isEmpty();
        });

        server.shutdownOutput();
        assertThat(client.getInputStream().read()).isEqualTo(-1);
        List<ServiceDelayed> delays = fixture.listEvents(ServiceDelayed.class);
        monitor.recordOpenWaits();

        assertThat(fixture.listEvents(ServiceDelayed.class))
                .isEqualTo(delays)
                .allMatch(
                        delay -> delay.sender().equals(HOST) && delay.request().equals("bytes renew"));
    }

    @Test
    void shouldNotRecordTheWaitsOfAClaimLink() throws IOException {
        try (LinkFixture claiming = new LinkFixture(Profiles.load("quick"), true)) {
            claiming.routes.put(LinkFixture.STORE, new Route.Local(listener.getLocalPort()));
            HostLinks claimingLinks = claiming.proxy.openLinks(0);
            LinkMonitor claimingMonitor = claiming.monitorLinks(claimingLinks, HOST);
            try (Socket claimClient = LinkFixture.connectLink(claimingLinks, LinkFixture.CLAIM_PORT);
                    Socket claimServer = listener.accept();
                    Socket renewalClient = LinkFixture.connectLink(claimingLinks, LinkFixture.SERVICE_PORT);
                    Socket renewalServer = listener.accept()) {
                forwardText(claimClient, claimServer, "claim 12\n");
                forwardText(renewalClient, renewalServer, "renew 12\n");
                await().until(() -> {
                    claimingMonitor.recordDueWaits();
                    return claiming.listEvents(ServiceDelayed.class).size() >= 2;
                });

                assertThat(claiming.listEvents(ServiceDelayed.class))
                        .allMatch(delay -> delay.request().equals("bytes renew"));
            }
        }
    }

    @Test
    void shouldReportOnlyTrafficThatThePartitionHolds() throws IOException {
        AtomicInteger heldCount = new AtomicInteger();
        links.startPartition(Set.of(Flow.FROM_SERVICES), heldCount::incrementAndGet)
                .join();

        forwardText(client, server, "request");
        assertThat(heldCount).hasValue(0);

        server.getOutputStream().write(1);
        await().until(() -> heldCount.get() == 1);
        server.shutdownOutput();
        await().until(() -> heldCount.get() == 2);
    }

    private static void forwardText(Socket source, Socket destination, String text) throws IOException {
        source.getOutputStream().write(text.getBytes(US_ASCII));
        assertThat(destination.getInputStream().readNBytes(text.length()))
                .asString()
                .isEqualTo(text);
    }
}
