package dev.effectcert.proxy;

import dev.effectcert.transport.Network;
import org.jspecify.annotations.Nullable;

/** Locates the services and hosts of one run. It is called on event loops, once for each connection. */
@FunctionalInterface
public interface LinkRoutes {
    /** Returns null if {@code target} is not part of the run. */
    @Nullable
    Route findRoute(LinkTarget target);

    /** Returns the network of the engine's processes, which holds the hosts' links and every {@link Route.Local} port. */
    default Network getNetwork() {
        return Network.MACHINE;
    }
}
