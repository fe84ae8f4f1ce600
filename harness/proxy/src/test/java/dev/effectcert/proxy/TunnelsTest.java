package dev.effectcert.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.plan.Profiles;
import io.netty.buffer.ByteBuf;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A host connects while the agent of its service is unreachable. */
@Timeout(60)
class TunnelsTest {
    private final LinkFixture local = new LinkFixture(
            Profiles.load("quick"), false, LinkFixture.CREDENTIALS, ConnectionBudget.PROCESS, Duration.ofMinutes(1));
    private final LinkFixture remote = new LinkFixture(Profiles.load("quick"), false);
    private Socket client;

    @BeforeEach
    void connectClient() throws Exception {
        HostLinks links = local.proxy.openLinks(0);
        CountDownLatch requestArrived = new CountDownLatch(1);
        links.setObserver((_, _) -> new ConnectionObserver() {
            @Override
            public void onData(boolean fromClient, ByteBuf data) {
                requestArrived.countDown();
            }
        });
        local.routes.put(LinkFixture.STORE, new Route.Remote(remote.getTunnelAddress()));
        client = LinkFixture.connectLink(links, LinkFixture.SERVICE_PORT);
        client.getOutputStream().write(7);
        requestArrived.await();
    }

    @AfterEach
    void closeFixtures() throws IOException {
        client.close();
        local.close();
        remote.close();
    }

    @Test
    void shouldWaitForAShortOutageAndRecordItAsAStall() throws IOException {
        long outageNs = Duration.ofSeconds(12).toNanos();
        local.clockOffsetNs.set(outageNs);
        client.setSoTimeout(600);
        assertThatThrownBy(client.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);

        try (ServerSocket listener = new ServerSocket(0, 1, NetUtil.LOCALHOST4)) {
            remote.routes.put(LinkFixture.STORE, new Route.Local(listener.getLocalPort()));
            remote.startTunnel();
            try (Socket server = listener.accept()) {
                assertThat(server.getInputStream().read()).isEqualTo(7);
            }
        }
        assertThat(local.listEvents(HarnessFailed.class)).isEmpty();
        assertThat(local.listEvents(AgentStalled.class)).anyMatch(stall -> stall.durationNs() >= outageNs);
    }

    @Test
    void shouldFailTheRunAtTheOutageTimeout() throws IOException {
        local.clockOffsetNs.set(Duration.ofMinutes(1).toNanos());

        assertThatThrownBy(client.getInputStream()::read).isInstanceOf(SocketException.class);
        assertThat(local.listEvents(HarnessFailed.class))
                .singleElement()
                .asString()
                .contains("cannot open a tunnel");
    }
}
