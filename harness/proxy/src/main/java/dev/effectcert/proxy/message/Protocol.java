package dev.effectcert.proxy.message;

/** The protocol that was detected on a connection. */
public enum Protocol {
    POSTGRES,
    MYSQL,
    MONGODB,
    RESP,
    HTTP1,
    HTTP2,
    AMQP,
    /** The boundaries of messages are known, but not which of them is the reply to which. */
    WEBSOCKET,
    /** Any other protocol, TLS included. A message is a line of JSON, or else one read. */
    UNKNOWN;

    /** Returns whether the protocol itself matches replies to requests. Otherwise only their order suggests it. */
    public boolean isFramed() {
        return this != WEBSOCKET && this != UNKNOWN;
    }
}
