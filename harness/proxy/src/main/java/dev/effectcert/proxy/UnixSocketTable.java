package dev.effectcert.proxy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A snapshot of the Unix sockets of one network namespace. A process is given by its directory in /proc. */
public final class UnixSocketTable {
    /** Five fields, the state, the inode and the address, which an accepted socket shares with its listener. */
    private static final Pattern ROW = Pattern.compile("(?:\\S+ +){5}(\\d\\d) +(\\d+)(?: (.+))?");

    private static final String CONNECTED_STATE = "03";

    private final Map<String, String> addressesBySocket = new HashMap<>();
    private final Map<String, Boolean> connectedSockets = new HashMap<>();

    private UnixSocketTable() {}

    /** Reads the table of the namespace of {@code processDirectory}. It is empty if that process has exited. */
    public static UnixSocketTable readNamespace(Path processDirectory) {
        UnixSocketTable table = new UnixSocketTable();
        try {
            Files.readAllLines(processDirectory.resolve("net/unix"), StandardCharsets.ISO_8859_1)
                    .forEach(table::addRow);
        } catch (IOException _) {
            // The process has exited.
        }
        return table;
    }

    /** Returns the local addresses of the sockets of the processes. An abstract one begins with "@". */
    public Set<String> findAddresses(List<Path> processDirectories) {
        return Set.copyOf(SocketTable.mapDescriptors(addressesBySocket, processDirectories)
                .values());
    }

    /** Identifies the listeners on {@code addresses}, and the connections that they have accepted. */
    public Set<String> findSockets(Set<String> addresses) {
        return addressesBySocket.entrySet().stream()
                .filter(socket -> addresses.contains(socket.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /** Returns a path such as /proc/7/fd/3 for each connected socket of the processes. */
    public Set<Path> findConnectedDescriptors(List<Path> processDirectories) {
        return SocketTable.mapDescriptors(connectedSockets, processDirectories).keySet();
    }

    private void addRow(String line) {
        Matcher row = ROW.matcher(line);
        if (row.matches()) {
            String socket = "socket:[" + row.group(2) + "]";
            if (row.group(3) != null) {
                addressesBySocket.put(socket, row.group(3));
            }
            if (row.group(1).equals(CONNECTED_STATE)) {
                connectedSockets.put(socket, true);
            }
        }
    }
}
