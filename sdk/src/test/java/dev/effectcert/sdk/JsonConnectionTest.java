package dev.effectcert.sdk;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class JsonConnectionTest {
    @Test
    @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void shouldTimeOutAWriteThatThePeerDoesNotRead() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                JsonConnection connection = new JsonConnection(
                        new Socket(), (InetSocketAddress) listener.getLocalSocketAddress(), Duration.ofSeconds(10))) {
            assertThatIOException()
                    .isThrownBy(() -> connection.postJson("/", Map.of(), new byte[32 << 20], Duration.ofMillis(100)));
        }
    }
}
