package dev.effectcert.transport;

import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.nio.channels.SocketChannel;

/**
 * Opens unbound TCP sockets in one network namespace. A socket stays in that namespace whichever thread uses it, so no
 * traffic is relayed. The default methods use this process's own namespace. Thread-safe.
 */
public interface Network {
    Network MACHINE = new Network() {};

    default SocketChannel openSocket() throws IOException {
        return SocketChannel.open(StandardProtocolFamily.INET);
    }

    default NioSocketChannel openNioChannel() {
        return new NioSocketChannel();
    }

    default NioServerSocketChannel openNioListener() {
        return new NioServerSocketChannel();
    }

    default EpollSocketChannel openEpollChannel() {
        return new EpollSocketChannel();
    }

    default EpollServerSocketChannel openEpollListener() {
        return new EpollServerSocketChannel();
    }
}
