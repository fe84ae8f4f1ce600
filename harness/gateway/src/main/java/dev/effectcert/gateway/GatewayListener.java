package dev.effectcert.gateway;

import io.netty.channel.Channel;

/** One listening socket of the gateway. Closing it leaves the connections that it has accepted open. */
public final class GatewayListener implements AutoCloseable {
    private final String url;
    private final Channel channel;

    GatewayListener(String url, Channel channel) {
        this.url = url;
        this.channel = channel;
    }

    public String getUrl() {
        return url;
    }

    @Override
    public void close() {
        var _ = channel.close();
    }
}
