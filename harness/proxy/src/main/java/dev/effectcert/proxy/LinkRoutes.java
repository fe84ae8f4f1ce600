package dev.effectcert.proxy;

import org.jspecify.annotations.Nullable;

/** Locates the services and hosts of one run. It is called on event loops, once for each connection. */
@FunctionalInterface
public interface LinkRoutes {
    /** Returns null if {@code target} is not part of the run. */
    @Nullable
    Route findRoute(LinkTarget target);
}
