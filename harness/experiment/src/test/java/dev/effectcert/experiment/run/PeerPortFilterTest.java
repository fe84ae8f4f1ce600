package dev.effectcert.experiment.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.StandardProtocolFamily;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerPortFilterTest {
    private static final List<Path> OWN_PROCESS =
            List.of(Path.of("/proc/" + ProcessHandle.current().pid()));

    /** Java's default is a dual-stack IPv6 socket. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldRuleOutAConnectionOnlyWhileNoneIsOpen(boolean isIpv4) throws IOException {
        PeerPortFilter filter = new PeerPortFilter();
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            Set<Integer> ports = Set.of(listener.getLocalPort());
            try (SocketChannel client =
                    isIpv4 ? SocketChannel.open(StandardProtocolFamily.INET) : SocketChannel.open()) {
                assertThat(filter.mayBeConnected(OWN_PROCESS, ports)).isFalse();

                client.connect(listener.getLocalSocketAddress());

                assertThat(filter.mayBeConnected(OWN_PROCESS, Set.of(1))).isFalse();
                assertThat(filter.mayBeConnected(OWN_PROCESS, ports)).isTrue();
            }
            assertThat(filter.mayBeConnected(OWN_PROCESS, ports)).isFalse();
        }
    }
}
