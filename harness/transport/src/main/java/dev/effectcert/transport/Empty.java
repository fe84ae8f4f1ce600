package dev.effectcert.transport;

/** The body of a request or response that carries no data. */
public record Empty() {
    public static final Empty INSTANCE = new Empty();
}
