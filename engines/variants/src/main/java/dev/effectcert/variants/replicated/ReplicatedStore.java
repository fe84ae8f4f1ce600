package dev.effectcert.variants.replicated;

import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.store.MessageChannel;
import dev.effectcert.reference.store.MessageChannel.Message;
import dev.effectcert.reference.store.Request;
import dev.effectcert.sdk.HostEnvironment;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** One of two members, each with a copy of the reference store. The argument names their {@link Replication}. */
public final class ReplicatedStore {
    static final String CLIENT_PORT_NAME = "client";

    /** A member that serves hosts answers this with a list, and any other with nothing. */
    static final Request ROLE_PROBE = new Request.PollExpired(0);

    private ReplicatedStore() {}

    public static void main(String[] arguments) throws IOException {
        Replication replication =
                Replication.valueOf(arguments[0].toUpperCase(Locale.ROOT).replace('-', '_'));
        int index = Integer.parseInt(Objects.requireNonNull(System.getenv(EnvironmentVariables.MEMBER_INDEX)));
        Path dataDirectory = HostEnvironment.readProcessEnvironment().getDataDirectory();
        InetSocketAddress clientAddress = listAddresses(CLIENT_PORT_NAME, false).get(index);
        List<InetSocketAddress> peerAddresses = listAddresses("peer", false);
        if (index == 0) {
            Primary primary = new Primary(replication, dataDirectory, peerAddresses.get(1));
            serveMessages(clientAddress, primary);
            serveMessages(peerAddresses.get(index), _ -> Optional.empty());
        } else {
            Backup backup = new Backup(replication, dataDirectory);
            serveMessages(clientAddress, backup);
            serveMessages(peerAddresses.get(index), backup::applyWrite);
        }
    }

    static List<InetSocketAddress> listAddresses(String portName, boolean isClaimLink) {
        String name = EnvironmentVariables.getAddressesName(HostContext.STORE_SERVICE, portName, isClaimLink);
        return Stream.ofNullable(System.getenv(name))
                .flatMap(text -> Stream.of(text.split(",")))
                .map(address -> address.split(":"))
                .map(parts -> new InetSocketAddress(parts[0], Integer.parseInt(parts[1])))
                .toList();
    }

    private static void serveMessages(InetSocketAddress address, Member member) throws IOException {
        ServerSocket listener = new ServerSocket();
        listener.bind(address);
        Sockets.acceptConnections(listener, socket -> serveConnection(socket, member));
    }

    private static void serveConnection(Socket socket, Member member) throws IOException {
        try (MessageChannel channel = new MessageChannel(socket)) {
            while (true) {
                Message request = channel.receiveMessage();
                Optional<Message> reply = member.serveRequest(request);
                if (reply.isEmpty() && !ROLE_PROBE.equals(request.body())) {
                    return;
                }
                channel.sendMessage(reply.orElse(new Message(request.id(), null)));
            }
        }
    }
}
