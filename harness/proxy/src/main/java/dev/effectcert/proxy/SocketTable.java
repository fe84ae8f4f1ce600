package dev.effectcert.proxy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A snapshot of the TCP sockets of one network namespace, which shows connections that do not pass through the proxy.
 * A process is given by its directory in /proc.
 */
public final class SocketTable {
    /** The local address, the remote address, the state, five other fields and the inode. */
    private static final Pattern ROW =
            Pattern.compile("\\s*\\d+: \\w+:(\\w+) \\w+:(\\w+) (\\w\\w)(?:\\s+\\S+){5}\\s+(\\d+)");

    private static final String ESTABLISHED_STATE = "01";
    private static final String TIME_WAIT_STATE = "06";
    private static final String LISTENING_STATE = "0A";

    private record ClosedSocket(int localPort, int remotePort) {}

    private final List<ClosedSocket> closedSockets = new ArrayList<>();
    private final Map<String, Integer> listeningPortsBySocket = new HashMap<>();
    private final Map<String, Integer> remotePortsBySocket = new HashMap<>();
    private final Map<String, Integer> localPortsBySocket = new HashMap<>();

    private SocketTable() {}

    /** Reads the table of the namespace of {@code processDirectory}. It is empty if that process has exited. */
    public static SocketTable readNamespace(Path processDirectory) {
        SocketTable table = new SocketTable();
        for (String name : List.of("net/tcp", "net/tcp6")) {
            try {
                Files.readAllLines(processDirectory.resolve(name)).forEach(table::addRow);
            } catch (IOException _) {
                // The process has exited, or the kernel has no IPv6.
            }
        }
        return table;
    }

    public Set<Integer> findListeningPorts(List<Path> processDirectories) {
        return findPorts(listeningPortsBySocket, processDirectories);
    }

    /** Returns the ports at the other ends of the established connections of the processes. */
    public Set<Integer> findRemotePorts(List<Path> processDirectories) {
        return findPorts(remotePortsBySocket, processDirectories);
    }

    /** Returns the established sockets that a server on {@code port} has accepted. One in the backlog has no inode. */
    public Set<String> findAcceptedSockets(int port) {
        return localPortsBySocket.entrySet().stream()
                .filter(socket -> socket.getValue() == port && !socket.getKey().equals("socket:[0]"))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /** Returns the client ports of the established connections to {@code serverPorts}, except those of the given processes. */
    public Set<Integer> findOpenClientPorts(Set<Integer> serverPorts, List<Path> excludedProcessDirectories) {
        Set<Integer> excludedPorts = findPorts(localPortsBySocket, excludedProcessDirectories);
        return localPortsBySocket.entrySet().stream()
                .filter(socket -> serverPorts.contains(remotePortsBySocket.get(socket.getKey())))
                .map(Map.Entry::getValue)
                .filter(port -> !excludedPorts.contains(port))
                .collect(Collectors.toSet());
    }

    /** Returns the client ports of the connections to {@code serverPorts} that ended in the last minute, without a reset. */
    public Set<Integer> findClosedClientPorts(Set<Integer> serverPorts) {
        Set<Integer> ports = new TreeSet<>();
        // The kernel keeps the socket of whichever end closed first.
        for (ClosedSocket socket : closedSockets) {
            if (serverPorts.contains(socket.remotePort())) {
                ports.add(socket.localPort());
            } else if (serverPorts.contains(socket.localPort())) {
                ports.add(socket.remotePort());
            }
        }
        return ports;
    }

    private void addRow(String line) {
        Matcher row = ROW.matcher(line);
        if (row.lookingAt()) {
            String socket = "socket:[" + row.group(4) + "]";
            int localPort = HexFormat.fromHexDigits(row.group(1));
            int remotePort = HexFormat.fromHexDigits(row.group(2));
            switch (row.group(3)) {
                case LISTENING_STATE -> listeningPortsBySocket.put(socket, localPort);
                case ESTABLISHED_STATE -> {
                    remotePortsBySocket.put(socket, remotePort);
                    localPortsBySocket.put(socket, localPort);
                }
                case TIME_WAIT_STATE -> closedSockets.add(new ClosedSocket(localPort, remotePort));
                default -> {}
            }
        }
    }

    private static Set<Integer> findPorts(Map<String, Integer> portsBySocket, List<Path> processDirectories) {
        return new TreeSet<>(mapDescriptors(portsBySocket, processDirectories).values());
    }

    /** Returns the value in {@code valuesBySocket} for each descriptor of the processes that has one. */
    static <T> Map<Path, T> mapDescriptors(Map<String, T> valuesBySocket, List<Path> processDirectories) {
        Map<Path, T> values = new HashMap<>();
        listSockets(processDirectories)
                .forEach((descriptor, socket) -> Optional.ofNullable(valuesBySocket.get(socket))
                        .ifPresent(value -> values.put(descriptor, value)));
        return values;
    }

    /** Returns a name such as "socket:[7]" for each descriptor of the processes that is a socket. */
    public static Map<Path, String> listSockets(List<Path> processDirectories) {
        Map<Path, String> sockets = new HashMap<>();
        for (Path process : processDirectories) {
            try (Stream<Path> descriptors = Files.list(process.resolve("fd"))) {
                descriptors.forEach(descriptor -> sockets.put(descriptor, readTarget(descriptor)));
            } catch (IOException | UncheckedIOException _) {
                // The process has exited.
            }
        }
        sockets.values().removeIf(target -> !target.startsWith("socket:"));
        return sockets;
    }

    /** Returns an empty string if {@code descriptor} has been closed. */
    public static String readTarget(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString();
        } catch (IOException _) {
            return "";
        }
    }
}
