package dev.effectcert.proxy;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.proxy.message.Interception;
import io.netty.channel.EventLoop;

/** The proxy of one cell, which intercepts the messages of its hosts. Thread-safe. */
public final class CellProxy extends LinkProxy {
    private final MessageHolds holds;

    CellProxy(
            LinkSettings settings,
            LinkRoutes routes,
            ProxyResources resources,
            EventLoop eventLoop,
            Recorder recorder) {
        super(settings, routes, resources, eventLoop);
        holds = new MessageHolds(eventLoop, recorder);
    }

    public Interception getInterception() {
        return holds;
    }

    @Override
    HostLinks createHostLinks(int host, EventLoop eventLoop) {
        return new HostLinks(eventLoop, getSettings(), getSockets(), new HostLinks.Intercepted(host, holds));
    }
}
