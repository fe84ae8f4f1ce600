package dev.effectcert.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SocketTableTest {
    private static final Path OWN_PROCESS = Path.of("/proc/self");

    /** A host whose direct connections to a service are all short escapes the check for a bypass. */
    @Test
    void knownIssueClosedConnectionIsNotFound() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, NetUtil.LOCALHOST4)) {
            new Socket(NetUtil.LOCALHOST4, listener.getLocalPort()).close();
            Set<Integer> ports = SocketTable.readNamespace(OWN_PROCESS).findRemotePorts(List.of(OWN_PROCESS));

            assertThatThrownBy(() -> assertThat(ports).as("direct connections").contains(listener.getLocalPort()))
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
