package dev.effectcert.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.vertx.core.impl.transports.EpollTransport;
import io.vertx.core.transport.Transport;

/** Vert.x's epoll transport, with the outgoing TCP connections in a given {@link Network}. */
final class NetworkTransport extends EpollTransport implements Transport {
    private final Network network;

    NetworkTransport(Network network) {
        this.network = network;
    }

    @Override
    public ChannelFactory<? extends Channel> channelFactory(boolean domainSocket) {
        return domainSocket ? super.channelFactory(true) : network::openEpollChannel;
    }

    @Override
    public String name() {
        return "epoll";
    }

    @Override
    public boolean available() {
        return isAvailable();
    }

    @Override
    public EpollTransport implementation() {
        return this;
    }
}
