package dev.effectcert.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.plan.Profiles;
import dev.effectcert.transport.Credentials;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ConnectionBudgetTest {
    /** It allows 4 connections. */
    private final ConnectionBudget budget = new ConnectionBudget(12);

    @Test
    void shouldEvictTheRunWithTheMostOpenConnectionsPerHost() {
        List<String> evictions = new ArrayList<>();
        ConnectionBudget.Account small = budget.openAccount(1, _ -> evictions.add("small"));
        ConnectionBudget.Account large = budget.openAccount(100, _ -> evictions.add("large"));
        small.addConnection();
        small.addConnection();
        small.removeConnection();
        IntStream.range(0, 3).forEach(_ -> large.addConnection());
        assertThat(evictions).isEmpty();

        large.addConnection();
        small.addConnection();

        assertThat(evictions).containsExactly("small");
    }

    @Test
    void shouldCloseOnlyTheConnectionsOfTheEvictedRunAndNameTheLimit() throws IOException {
        List<Socket> sockets = new ArrayList<>();
        try (LinkFixture evicted = new LinkFixture(
                        Profiles.load("quick"), false, Credentials.generateRandom(), budget, Duration.ZERO);
                LinkFixture other = new LinkFixture(
                        Profiles.load("quick"), false, Credentials.generateRandom(), budget, Duration.ZERO);
                ServerSocket listener = new ServerSocket(0, 50, NetUtil.LOCALHOST4)) {
            evicted.routes.put(LinkFixture.STORE, new Route.Local(listener.getLocalPort()));
            other.routes.putAll(evicted.routes);
            HostLinks cellLinks =
                    evicted.proxy.openCellProxy(3, evicted.routes::get, evicted).openLinks(0);
            for (HostLinks links :
                    List.of(cellLinks, cellLinks, cellLinks, evicted.proxy.openLinks(0), other.proxy.openLinks(0))) {
                sockets.add(LinkFixture.connectLink(links, LinkFixture.SERVICE_PORT));
                sockets.add(listener.accept());
            }

            for (Socket socket : sockets.subList(0, 8)) {
                LinkFixture.assertClosedByProxy(socket);
            }
            sockets.get(8).getOutputStream().write(7);
            assertThat(sockets.get(9).getInputStream().read()).isEqualTo(7);
            assertThat(evicted.listEvents(HarnessFailed.class))
                    .singleElement()
                    .asString()
                    .contains("limit of 12 file descriptors");
            assertThat(other.listEvents(HarnessFailed.class)).isEmpty();
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }
}
