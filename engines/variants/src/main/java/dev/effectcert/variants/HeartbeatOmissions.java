package dev.effectcert.variants;

import dev.effectcert.reference.host.Heartbeats;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.PeriodicTask;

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

    /** Kind C: an error reply of the store ends the heartbeats. */
    static HostExtension omitAfterError(HostContext context) {
        return host -> {
            var _ = new PeriodicTask(Heartbeats.INTERVAL, 1, () -> {
                if (context.store().getErrorReplyCount() > 0) {
                    context.heartbeats().close();
                }
            });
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
