package dev.effectcert.supervisor.namespace;

import dev.effectcert.supervisor.task.SessionWeight;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.net.Inet4Address;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.StringJoiner;

/**
 * The process that creates and holds the namespaces of nodes, and creates sockets in them. The agent cannot, since a multithreaded
 * process cannot enter a user namespace. It is a {@link HelperProcess} with these requests:
 *
 * <pre>
 * create ADDRESS PREFIX_LENGTH PROXY_PORT RESERVED_PORTS
 * mount BASE_NAMESPACE_FILE BIND_MOUNT...
 * fuse|plant|verify MOUNT_NAMESPACE_DESCRIPTOR PATH
 * open NAMESPACE_DESCRIPTOR SOCKET_COUNT
 * close DESCRIPTOR...
 * </pre>
 */
public final class NamespaceBroker {
    static final int AF_INET = 2;

    private static final int CLONE_NEWNET = 0x4000_0000;
    private static final int SOCK_STREAM = 1;
    private static final int SOCK_NONBLOCK = 0x800;
    private static final int SOL_SOCKET = 1;
    private static final int SO_REUSEADDR = 2;
    private static final int SOL_IP = 0;
    private static final int IP_TRANSPARENT = 19;
    private static final int IP_BIND_ADDRESS_NO_PORT = 24;
    private static final Path SETTINGS_DIRECTORY = Path.of("/proc/sys/net/ipv4");

    private NamespaceBroker() {}

    public static void main(String[] arguments) throws IOException {
        // A thread in a sandbox's mount namespace could not find this class.
        var _ = Libc.CallException.class.getName();
        SessionWeight.raiseWeight(SessionWeight.SERVER_WEIGHT);
        HelperProcess.serveRequests(NamespaceBroker::handleRequest);
    }

    private static String handleRequest(String[] words) throws IOException {
        return switch (words[0]) {
            case "create" ->
                Integer.toString(createNamespace(
                        Inet4Address.ofLiteral(words[1]),
                        Integer.parseInt(words[2]) / Byte.SIZE,
                        Integer.parseInt(words[3]),
                        words[4]));
            case "mount" ->
                Integer.toString(
                        MountNamespaces.createNamespace(words[1], List.of(words).subList(2, words.length)));
            case "fuse" -> FuseMounts.mountFileSystem(Integer.parseInt(words[1]), decodePath(words[2]));
            case "plant" -> FuseMounts.plantFile(Integer.parseInt(words[1]), decodePath(words[2]));
            case "verify" -> FuseMounts.verifyFile(Integer.parseInt(words[1]), decodePath(words[2]));
            case "open" -> openSockets(Integer.parseInt(words[1]), Integer.parseInt(words[2]));
            case "close" -> {
                for (int index = 1; index < words.length; index++) {
                    Libc.callFunction("close", Integer.parseInt(words[index]));
                }
                yield "";
            }
            default -> throw new IllegalArgumentException("unknown request " + words[0]);
        };
    }

    private static Path decodePath(String word) {
        return Path.of(HelperProcess.decodeWord(word));
    }

    private static int createNamespace(Inet4Address address, int prefixBytes, int proxyPort, String reservedPorts)
            throws IOException {
        Libc.callFunction("unshare", CLONE_NEWNET);
        int socket = openSocket();
        try {
            LoopbackInterface.enableInterface(socket);
            LoopbackInterface.addAddress(socket, address, prefixBytes);
        } finally {
            Libc.callFunction("close", socket);
        }
        TransparentProxyRule.installRule(address, prefixBytes, proxyPort);
        // No outgoing connection may take the port of a server that is restarting.
        Files.writeString(SETTINGS_DIRECTORY.resolve("ip_local_reserved_ports"), reservedPorts);
        Files.writeString(SETTINGS_DIRECTORY.resolve("ip_unprivileged_port_start"), "0");
        try (Arena arena = Arena.ofConfined()) {
            return Libc.callFunction(
                    "open", arena.allocateFrom("/proc/thread-self/ns/net").address());
        }
    }

    private static String openSockets(int namespace, int count) throws IOException {
        Libc.callFunction("setns", namespace, CLONE_NEWNET);
        StringJoiner descriptors = new StringJoiner(" ");
        try (Arena arena = Arena.ofConfined()) {
            long enabled = arena.allocateFrom(ValueLayout.JAVA_INT, 1).address();
            for (int index = 0; index < count; index++) {
                int socket = openSocket();
                // The rule delivers only to a transparent listener.
                Libc.callFunction("setsockopt", socket, SOL_IP, IP_TRANSPARENT, enabled, Integer.BYTES);
                // An accepted socket has the port that was dialed, on which the node's own server may listen at
                // 0.0.0.0.
                Libc.callFunction("setsockopt", socket, SOL_SOCKET, SO_REUSEADDR, enabled, Integer.BYTES);
                // Otherwise binding a client's address would take a port for all destinations, and for all of
                // TIME_WAIT.
                Libc.callFunction("setsockopt", socket, SOL_IP, IP_BIND_ADDRESS_NO_PORT, enabled, Integer.BYTES);
                descriptors.add(Integer.toString(socket));
            }
        }
        return descriptors.toString();
    }

    private static int openSocket() throws IOException {
        return Libc.callFunction("socket", AF_INET, SOCK_STREAM | SOCK_NONBLOCK);
    }
}
