package dev.effectcert.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
    void shouldSkipThePortsThatTheMachineReserves(@TempDir Path directory) throws IOException {
        assertThat(PortReservation.listCandidatePorts(
                        Files.writeString(directory.resolve("range"), "10006\t65534\n"),
                        Files.writeString(directory.resolve("reserved"), "80,10001-10003,10005\n")))
                .containsExactly(10_000, 10_004, 65_535);
    }

    @Test
    void shouldSkipAPortWithAListener() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, NetUtil.LOCALHOST4)) {
            assertThat(PortReservation.tryReserve(listener.getLocalPort())).isNull();
        }
    }
}
