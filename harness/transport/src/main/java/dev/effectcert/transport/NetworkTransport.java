package dev.effectcert.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.util.NetUtil;
import io.vertx.core.impl.transports.EpollTransport;
import io.vertx.core.net.SocketAddress;
import io.vertx.core.transport.Transport;
import java.net.InetSocketAddress;
import java.util.Objects;

/** Vert.x's epoll transport, with the outgoing TCP connections to a {@link NetworkAlias} in its network. */
final class NetworkTransport extends EpollTransport implements Transport {
    /** Vert.x does not tell the channel factory the address, but converts that just before it calls the factory. */
    private static final ThreadLocal<Network> NETWORK_OF_ADDRESS = new ThreadLocal<>();

    @Override
    public ChannelFactory<? extends Channel> channelFactory(boolean domainSocket) {
        return domainSocket ? super.channelFactory(true) : this::openChannel;
    }

    @Override
    public java.net.SocketAddress convert(SocketAddress address) {
        Network aliasedNetwork = NetworkAlias.findNetwork(address);
        NETWORK_OF_ADDRESS.set(Objects.requireNonNullElse(aliasedNetwork, Network.MACHINE));
        return aliasedNetwork == null
                ? super.convert(address)
                : new InetSocketAddress(NetUtil.LOCALHOST4, address.port());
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

    private Channel openChannel() {
        Network selectedNetwork = Objects.requireNonNullElse(NETWORK_OF_ADDRESS.get(), Network.MACHINE);
        NETWORK_OF_ADDRESS.remove();
        return selectedNetwork.openEpollChannel();
    }
}
