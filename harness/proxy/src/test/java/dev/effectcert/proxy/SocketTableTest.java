package dev.effectcert.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SocketTableTest {
    private static final Path OWN_PROCESS = Path.of("/proc/self");

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldFindAClosedConnectionWhicheverEndClosedFirst(boolean clientClosesFirst) throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, NetUtil.LOCALHOST4)) {
            Socket client = new Socket(NetUtil.LOCALHOST4, listener.getLocalPort());
            List<Socket> ends = List.of(client, listener.accept());
            for (Socket end : clientClosesFirst ? ends : ends.reversed()) {
                end.close();
            }

            await().untilAsserted(() -> assertThat(SocketTable.readNamespace(OWN_PROCESS)
                            .findClosedClientPorts(Set.of(listener.getLocalPort())))
                    .contains(client.getLocalPort()));
        }
    }

    /** The kernel keeps no socket after a reset, so a direct connection that no snapshot sees open escapes the check for a bypass. */
    @Test
    void knownIssueRareShortConnectionIsNotFound() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, NetUtil.LOCALHOST4)) {
            Socket client = new Socket(NetUtil.LOCALHOST4, listener.getLocalPort());
            client.setSoLinger(true, 0);
            client.close();
            Set<Integer> ports =
                    SocketTable.readNamespace(OWN_PROCESS).findClosedClientPorts(Set.of(listener.getLocalPort()));

            assertThatThrownBy(() -> assertThat(ports).as("direct connections").contains(client.getLocalPort()))
                    .isInstanceOf(AssertionError.class)
                    .hasMessageContaining("direct connections");
        }
    }

    @Test
    void shouldFindThePortsOfOnlyTheGivenProcesses() throws IOException {
        Process other = new ProcessBuilder("sleep", "60").start();
        try (ServerSocket listener = new ServerSocket(0, 1, NetUtil.LOCALHOST4);
                ServerSocket unused = new ServerSocket(0, 1, NetUtil.LOCALHOST4);
                Socket client = new Socket(NetUtil.LOCALHOST4, listener.getLocalPort())) {
            SocketTable table = SocketTable.readNamespace(OWN_PROCESS);

            assertThat(table.findListeningPorts(List.of(OWN_PROCESS)))
                    .contains(listener.getLocalPort(), unused.getLocalPort())
                    .doesNotContain(client.getLocalPort());
            assertThat(table.findRemotePorts(List.of(OWN_PROCESS)))
                    .contains(listener.getLocalPort())
                    .doesNotContain(unused.getLocalPort());
            assertThat(table.findRemotePorts(List.of(Path.of("/proc/" + other.pid()))))
                    .isEmpty();
        } finally {
            other.destroy();
        }
    }
}
