package dev.effectcert.supervisor.namespace;

import dev.effectcert.transport.Network;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.SocketProtocolFamily;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.UnixChannel;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardProtocolFamily;
import java.nio.channels.SelectableChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.function.Consumer;
import org.apache.commons.io.function.Uncheck;

/**
 * The network of a node, which has only a loopback interface. Neither the JDK nor Netty adopts an unconnected socket,
 * so each channel is created as usual and its socket is replaced before the first use. Thread-safe.
 */
final class NamespaceNetwork implements Network, AutoCloseable {
    private static final int O_CLOEXEC = 0x80000;

    private final SocketSource sockets;
    private final Consumer<RuntimeException> failureHandler;
    private volatile boolean isClosed;

    /** {@code failureHandler} is told of each socket that cannot be opened, which callers take for a refused connection. */
    NamespaceNetwork(SocketSource sockets, Consumer<RuntimeException> failureHandler) {
        this.sockets = sockets;
        this.failureHandler = failureHandler;
    }

    @Override
    public SocketChannel openSocket() throws IOException {
        SocketChannel channel = moveChannel(SocketChannel.open(StandardProtocolFamily.INET));
        channel.configureBlocking(true);
        return channel;
    }

    @Override
    public NioSocketChannel openNioChannel() {
        return new NioSocketChannel(Uncheck.get(this::openSocket));
    }

    @Override
    public NioServerSocketChannel openNioListener() {
        ServerSocketChannel channel =
                Uncheck.get(() -> moveChannel(ServerSocketChannel.open(StandardProtocolFamily.INET)));
        return new NioServerSocketChannel(channel);
    }

    @Override
    public EpollSocketChannel openEpollChannel() {
        EpollSocketChannel channel = moveEpollChannel(new EpollSocketChannel(SocketProtocolFamily.INET));
        // Netty had set this default on the replaced socket.
        channel.config().setTcpNoDelay(true);
        return channel;
    }

    @Override
    public EpollServerSocketChannel openEpollListener() {
        return moveEpollChannel(new EpollServerSocketChannel(SocketProtocolFamily.INET));
    }

    /** Open channels keep working. Idempotent. */
    @Override
    public void close() {
        isClosed = true;
        Uncheck.run(sockets::close);
    }

    private <C extends UnixChannel> C moveEpollChannel(C channel) {
        Uncheck.run(() -> replaceSocket(channel.fd().intValue(), channel.fd()::close));
        return channel;
    }

    private <C extends SelectableChannel> C moveChannel(C channel) throws IOException {
        channel.configureBlocking(false);
        try {
            replaceSocket(
                    (int) Class.forName("sun.nio.ch.SelChImpl")
                            .getMethod("getFDVal")
                            .invoke(channel),
                    channel);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the JVM needs --add-exports=java.base/sun.nio.ch=ALL-UNNAMED", e);
        }
        return channel;
    }

    private void replaceSocket(int descriptor, Closeable channel) throws IOException {
        try {
            int socket = sockets.takeSocket();
            try {
                Libc.callFunction("dup3", socket, descriptor, O_CLOEXEC);
            } finally {
                Libc.callFunction("close", socket);
            }
        } catch (IOException e) {
            if (!isClosed) {
                failureHandler.accept(new UncheckedIOException(
                        "cannot open a socket in a node's network namespace: " + e.getMessage(), e));
            }
            channel.close();
            throw e;
        }
    }
}
