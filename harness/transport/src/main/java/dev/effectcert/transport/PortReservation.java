package dev.effectcert.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A TCP port that stays available to its owner while no process listens on it, as during a host's restart.
 *
 * <p>The port lies outside the ephemeral range, so the kernel gives it to no outgoing connection. A UDP socket on the
 * same number excludes the reservations of all other processes, and disappears with its owner.
 */
public final class PortReservation implements AutoCloseable {
    private static final int MIN_PORT = 10_000;
    private static final int MAX_PORT = 65_535;
    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    /** The only record that a port belongs to a daemon which is restarting. */
    private static final Path RESERVED_PORTS_FILE = Path.of("/proc/sys/net/ipv4/ip_local_reserved_ports");

    private static final Pattern PORT_RANGE = Pattern.compile("(\\d+)(?:[-\\s]+(\\d+))?");
    private static final int[] CANDIDATE_PORTS = listCandidatePorts();

    private final int port;
    private final DatagramChannel lock;

    private PortReservation(int port, DatagramChannel lock) {
        this.port = port;
        this.lock = lock;
    }

    /**
     * Reserves a free port.
     *
     * @throws UncheckedIOException if there is none
     */
    public static PortReservation reserve() {
        int offset = ThreadLocalRandom.current().nextInt(MAX_PORT);
        try {
            for (int index = 0; index < CANDIDATE_PORTS.length; index++) {
                PortReservation reservation = tryReserve(CANDIDATE_PORTS[(offset + index) % CANDIDATE_PORTS.length]);
                if (reservation != null) {
                    return reservation;
                }
            }
            throw new BindException(
                    "no port from %d is free outside the range in %s".formatted(MIN_PORT, EPHEMERAL_RANGE_FILE));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static @Nullable PortReservation tryReserve(int port) throws IOException {
        InetSocketAddress address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port);
        DatagramChannel lock = DatagramChannel.open(StandardProtocolFamily.INET);
        // The probe only binds. A child that is being spawned shares the descriptor until it executes its command, and
        // a listening copy would make the owner's own bind fail.
        try (SocketChannel probe = SocketChannel.open(StandardProtocolFamily.INET)) {
            lock.bind(address);
            probe.setOption(StandardSocketOptions.SO_REUSEADDR, true).bind(address);
            return new PortReservation(port, lock);
        } catch (IOException e) {
            lock.close();
            if (e instanceof BindException) {
                return null;
            }
            throw e;
        }
    }

    public int getPort() {
        return port;
    }

    @Override
    public void close() {
        try {
            lock.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int[] listCandidatePorts() {
        try {
            return listCandidatePorts(EPHEMERAL_RANGE_FILE, RESERVED_PORTS_FILE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Each file lists ports and ranges to exclude, separated by commas. */
    static int[] listCandidatePorts(Path... exclusionFiles) throws IOException {
        BitSet ports = new BitSet();
        ports.set(MIN_PORT, MAX_PORT + 1);
        for (Path file : exclusionFiles) {
            PORT_RANGE
                    .matcher(String.join(",", Files.readAllLines(file)))
                    .results()
                    .forEach(range -> ports.clear(
                            Integer.parseInt(range.group(1)),
                            Integer.parseInt(Objects.requireNonNullElse(range.group(2), range.group(1))) + 1));
        }
        return ports.stream().toArray();
    }
}
