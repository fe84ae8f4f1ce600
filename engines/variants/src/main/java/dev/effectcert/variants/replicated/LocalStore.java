package dev.effectcert.variants.replicated;

import dev.effectcert.reference.store.MessageChannel;
import dev.effectcert.reference.store.MessageChannel.Message;
import dev.effectcert.reference.store.StorePolicy;
import dev.effectcert.reference.store.StoreServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import org.rocksdb.RocksDBException;

/** A member's own copy of the reference store. One thread uses it at a time. */
final class LocalStore implements AutoCloseable {
    private final StoreServer server;
    private final MessageChannel channel;

    LocalStore(Path dataDirectory, StorePolicy policy) throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try {
            server = new StoreServer(new InetSocketAddress(loopback, 0), dataDirectory, policy);
        } catch (RocksDBException e) {
            throw new IOException("cannot open the database in " + dataDirectory, e);
        }
        channel = new MessageChannel(new Socket(loopback, server.getPort()));
    }

    Message applyRequest(Message request) throws IOException {
        channel.sendMessage(request);
        return channel.receiveMessage();
    }

    @Override
    public void close() throws IOException {
        channel.close();
        server.close();
    }
}
