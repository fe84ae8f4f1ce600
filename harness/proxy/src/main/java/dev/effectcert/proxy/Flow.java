package dev.effectcert.proxy;

/** One direction of a host's proxied traffic, whichever side opened the connection. */
public enum Flow {
    TO_SERVICES,
    FROM_SERVICES,
    TO_PEERS,
    FROM_PEERS
}
