package dev.effectcert.variants;

import dev.effectcert.reference.host.HostContext;

/** Hosts that let the lease of a running step expire. */
final class HeartbeatOmissions {
    private HeartbeatOmissions() {}

    /** Only claims and commits renew a lease, which is kind C unless the manifest declares {@code stepTimeout}. */
    static HostExtension omitAlways(HostContext context) {
        return host -> {
            context.heartbeats().close();
            return host;
        };
    }

    /** Kind C: the heartbeats have a shutdown hook of their own, which does not wait for the drain. */
    static HostExtension omitDuringDrain(HostContext context) {
        return host -> {
            Runtime.getRuntime().addShutdownHook(new Thread(context.heartbeats()::close));
            return host;
        };
    }
}
