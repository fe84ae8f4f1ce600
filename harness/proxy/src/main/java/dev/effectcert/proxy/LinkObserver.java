package dev.effectcert.proxy;

/** Observes the connections of one host. */
@FunctionalInterface
public interface LinkObserver {
    LinkObserver NONE = (_, _) -> ConnectionObserver.NONE;

    /** Called on the host's event loop for each new connection. */
    ConnectionObserver observeConnection(LinkKind kind, LinkTarget target);
}
