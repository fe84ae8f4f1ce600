package dev.effectcert.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class PortReservationTest {
    @Test
    void shouldExcludeOtherReservationsButNotTheOwnersListener() throws IOException {
        int port;
        try (PortReservation reservation = PortReservation.reserve()) {
            port = reservation.getPort();
            new ServerSocket(port, 1, NetUtil.LOCALHOST4).close();
            assertThat(PortReservation.tryReserve(port)).isNull();
        }
        try (PortReservation again = PortReservation.tryReserve(port)) {
            assertThat(again).isNotNull();
        }
    }

    @Test
    void shouldSkipAPortWithAListener() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, NetUtil.LOCALHOST4)) {
            assertThat(PortReservation.tryReserve(listener.getLocalPort())).isNull();
        }
    }
}
