package dev.effectcert.proxy;

import dev.effectcert.transport.Address;

/** How this agent reaches a {@link LinkTarget}. */
public sealed interface Route {
    /** The target listens on {@code port} at 127.0.0.1. */
    record Local(int port) implements Route {}

    /** The target runs on the agent at {@code address}, behind its {@link TunnelServer}. */
    record Remote(Address address) implements Route {}
}
