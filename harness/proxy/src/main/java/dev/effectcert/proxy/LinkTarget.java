package dev.effectcert.proxy;

/** The destination of a proxied connection. */
public sealed interface LinkTarget {
    record Service(String name) implements LinkTarget {}

    record Host(int host) implements LinkTarget {}
}
